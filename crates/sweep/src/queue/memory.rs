//! The queue of a sweep on one machine, whose one worker lives and dies with its submitter.

use std::collections::VecDeque;
use std::time::Duration;

use async_trait::async_trait;
use futures_util::stream::{self, BoxStream, StreamExt};
use tokio::sync::{broadcast, watch};

use super::{Claim, Job, Lease, News, Queue};
use crate::Result;

pub struct MemoryQueue {
    jobs: watch::Sender<Jobs>,
    news: broadcast::Sender<News>,
}

#[derive(Default)]
struct Jobs {
    waiting: VecDeque<Job>,
    taken: u64,
}

impl Default for MemoryQueue {
    fn default() -> Self {
        Self { jobs: watch::Sender::default(), news: broadcast::Sender::new(4096) }
    }
}

#[async_trait]
impl Queue for MemoryQueue {
    fn is_shared(&self) -> bool {
        false
    }

    async fn send(&self, new: &[Job]) -> Result<()> {
        self.jobs.send_modify(|jobs| jobs.waiting.extend(new));
        Ok(())
    }

    async fn take(&self) -> Result<Option<Claim>> {
        self.jobs.subscribe().wait_for(|jobs| !jobs.waiting.is_empty()).await.ok();
        let mut job = None;
        self.jobs.send_modify(|jobs| job = jobs.waiting.pop_front().inspect(|_| jobs.taken += 1));
        Ok(job.map(|job| Claim { job, abandonments: 0, lease: Box::new(self.jobs.clone()) }))
    }

    async fn backlog(&self) -> Result<Option<u64>> {
        let jobs = self.jobs.borrow();
        Ok(Some(jobs.waiting.len() as u64 + jobs.taken))
    }

    async fn reset(&self, _lease: Duration) -> Result<()> {
        self.close().await
    }

    async fn close(&self) -> Result<()> {
        self.jobs.send_modify(|jobs| jobs.waiting.clear());
        Ok(())
    }

    async fn announce(&self, news: News) {
        self.news.send(news).ok();
    }

    async fn listen(&self) -> Result<BoxStream<'static, News>> {
        let next = |mut receiver: broadcast::Receiver<News>| async move {
            match receiver.recv().await {
                Err(broadcast::error::RecvError::Closed) => None,
                received => Some((received.unwrap_or(News::Working), receiver)),
            }
        };
        Ok(stream::unfold(self.news.subscribe(), next).boxed())
    }
}

#[async_trait]
impl Lease for watch::Sender<Jobs> {
    async fn renew(&self) {}

    async fn release(&self) {
        self.send_modify(|jobs| jobs.taken -= 1);
    }
}
