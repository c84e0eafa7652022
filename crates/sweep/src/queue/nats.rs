//! A JetStream work queue.
//!
//! A stream that has lost its quorum, or met an old disk, may never recover and may not even be
//! deletable. So a sweep's streams are numbered: a reset makes a new one, and everybody uses the
//! newest that they can find.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use async_nats::jetstream::consumer::{AckPolicy, PullConsumer, pull};
use async_nats::jetstream::stream::{self, RetentionPolicy};
use async_nats::jetstream::{self, AckKind, Context};
use async_trait::async_trait;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, future};
use tokio::time::{sleep, timeout};

use super::{Claim, Job, Lease, News, Queue, QueueAddress};
use crate::note::calendar_ms;
use crate::{Error, Result, Sweep};

const CONSUMER: &str = "workers";
/// How long a request for a job stays open. An idle worker then looks for a newer stream.
const POLL: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many failed look-ups in a row, another server is tried.
const MOVE_AFTER: u32 = 3;
const JOBS_IN_FLIGHT: usize = 1000;

pub struct NatsQueue {
    context: Context,
    /// What the names of this sweep's streams and subjects start with.
    prefix: String,
    /// Forgotten at any sign that it may be out of date.
    consumer: Mutex<Option<PullConsumer>>,
    failed_look_ups: AtomicU32,
}

impl NatsQueue {
    pub async fn connect(address: &QueueAddress, sweep: &Sweep) -> Result<Self> {
        let mut context = jetstream::new(address.connect().await?);
        context.set_timeout(REQUEST_TIMEOUT);
        let prefix = format!("tidelock-{:.16}", sweep.instance.to_string());
        Ok(Self { context, prefix, consumer: Mutex::default(), failed_look_ups: 0.into() })
    }

    /// Oldest first.
    async fn streams(&self) -> Result<Vec<String>> {
        let names = self.context.stream_names().try_collect::<Vec<_>>();
        let mut names = self.look_up(names).await?;
        names.retain(|name| name.starts_with(&self.prefix));
        names.sort();
        Ok(names)
    }

    async fn consumer(&self) -> Result<Option<PullConsumer>> {
        if let Some(known) = self.known().clone() {
            return Ok(Some(known));
        }
        let Some(stream) = self.streams().await?.pop() else { return Ok(None) };
        let found = self.context.get_consumer_from_stream(CONSUMER, stream);
        let consumer: PullConsumer = self.look_up(found).await?;
        Ok(Some(self.known().insert(consumer).clone()))
    }

    /// A server that is cut off from its peers still answers pings, so the client would stay with it.
    async fn look_up<T, E: ToString>(
        &self,
        call: impl Future<Output = std::result::Result<T, E>>,
    ) -> Result<T> {
        let found = within(POLL, call).await;
        if found.is_ok() {
            self.failed_look_ups.store(0, Relaxed);
        } else if self.failed_look_ups.fetch_add(1, Relaxed) % MOVE_AFTER == MOVE_AFTER - 1 {
            within(POLL, self.context.client().force_reconnect()).await.ok();
        }
        found
    }

    fn known(&self) -> std::sync::MutexGuard<'_, Option<PullConsumer>> {
        self.consumer.lock().expect("nothing panics while it holds this")
    }

    /// On three servers if there are that many.
    async fn create(&self, lease: Duration) -> Result<()> {
        let config = |num_replicas| {
            let name = format!("{}-{}", self.prefix, calendar_ms());
            let (subjects, retention) = (vec![name.clone()], RetentionPolicy::WorkQueue);
            stream::Config { name, subjects, retention, num_replicas, ..Default::default() }
        };
        let stream = match self.context.create_stream(config(3)).await {
            Ok(stream) => stream,
            Err(_) => self.context.create_stream(config(1)).await.map_err(Error::queue)?,
        };
        let consumer = stream.create_consumer(pull::Config {
            durable_name: Some(CONSUMER.into()),
            ack_policy: AckPolicy::Explicit,
            ack_wait: lease,
            max_ack_pending: -1,
            max_waiting: 1 << 16,
            ..Default::default()
        });
        let consumer = within(REQUEST_TIMEOUT, consumer).await?;
        *self.known() = Some(consumer);
        Ok(())
    }

    /// In order, without waiting for one to be confirmed before the next is sent.
    async fn publish(&self, subject: &str, jobs: &[Job]) -> Result<()> {
        let mut confirmations = Vec::new();
        for job in jobs {
            let payload = serde_json::to_vec(job).expect("a job is plain data");
            let sent = self.context.publish(subject.to_owned(), payload.into());
            confirmations.push(within(REQUEST_TIMEOUT, sent).await?.into_future());
        }
        within(REQUEST_TIMEOUT, future::try_join_all(confirmations)).await.map(drop)
    }

    async fn pull(&self) -> Result<Option<Claim>> {
        let Some(consumer) = self.consumer().await? else {
            sleep(POLL / 4).await;
            return Ok(None);
        };
        let mut batch =
            within(POLL, consumer.batch().max_messages(1).expires(POLL).messages()).await?;
        let Some(message) = within(POLL + POLL / 2, batch.try_next()).await? else {
            return Ok(None);
        };
        let deliveries = message.info().map_err(Error::queue)?.delivered;
        let Ok(job) = serde_json::from_slice(&message.payload) else {
            return message.ack_with(AckKind::Term).await.map(|()| None).map_err(Error::queue);
        };
        Ok(Some(Claim {
            job,
            abandonments: deliveries.max(1) as u64 - 1,
            lease: Box::new(message),
        }))
    }

    fn news_subject(&self) -> String {
        format!("{}.news", self.prefix)
    }
}

#[async_trait]
impl Queue for NatsQueue {
    fn is_shared(&self) -> bool {
        true
    }

    async fn send(&self, jobs: &[Job]) -> Result<()> {
        let consumer = self.consumer().await?.ok_or_else(|| Error::queue("it is closed"))?;
        for some in jobs.chunks(JOBS_IN_FLIGHT) {
            let subject = &consumer.cached_info().stream_name;
            self.publish(subject, some).await.inspect_err(|_| *self.known() = None)?;
        }
        Ok(())
    }

    async fn take(&self) -> Result<Option<Claim>> {
        let taken = self.pull().await;
        if !matches!(taken, Ok(Some(_))) {
            *self.known() = None;
        }
        taken
    }

    async fn backlog(&self) -> Result<Option<u64>> {
        *self.known() = None;
        let info = self.consumer().await?.map(|consumer| consumer.cached_info().clone());
        Ok(info.map(|info| info.num_pending + info.num_ack_pending as u64))
    }

    async fn reset(&self, lease: Duration) -> Result<()> {
        let old = self.streams().await?;
        self.create(lease).await?;
        future::join_all(old.iter().map(|name| self.context.delete_stream(name))).await;
        Ok(())
    }

    async fn close(&self) -> Result<()> {
        for name in self.streams().await? {
            self.context.delete_stream(name).await.map_err(Error::queue)?;
        }
        Ok(())
    }

    async fn announce(&self, news: News) {
        let (client, payload) = (self.context.client(), serde_json::to_vec(&news));
        let payload = payload.expect("news is plain data").into();
        within(POLL, client.publish(self.news_subject(), payload)).await.ok();
    }

    async fn listen(&self) -> Result<BoxStream<'static, News>> {
        let messages = self.context.client().subscribe(self.news_subject()).await;
        let parse = |message: async_nats::Message| serde_json::from_slice(&message.payload).ok();
        Ok(messages.map_err(Error::queue)?.filter_map(move |it| future::ready(parse(it))).boxed())
    }
}

#[async_trait]
impl Lease for jetstream::Message {
    async fn renew(&self) {
        within(POLL, self.ack_with(AckKind::Progress)).await.ok();
    }

    async fn release(&self) {
        within(POLL, self.ack()).await.ok();
    }
}

/// While the client is between servers, its calls wait for ever.
async fn within<T, E: ToString>(
    limit: Duration,
    call: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T> {
    timeout(limit, call).await.map_err(|_| Error::queue("it doesn't answer"))?.map_err(Error::queue)
}
