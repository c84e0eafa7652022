//! A JetStream work queue, with a subject and a consumer for each lane. The window is the back
//! consumer's `max_ack_pending`.
//!
//! A stream that has lost its quorum, or met an old disk, may never recover and may not even be
//! deletable. So a sweep's streams are numbered: a reset makes a new one, and everybody uses the
//! newest that they can find.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_nats::jetstream::consumer::{AckPolicy, PullConsumer, pull};
use async_nats::jetstream::stream::{self, RetentionPolicy};
use async_nats::jetstream::{self, AckKind, Context};
use async_trait::async_trait;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, future};
use tokio::time::{sleep, timeout};

use super::{Claim, Claims, Heartbeat, Job, Lane, Lease, Queue, QueueAddress, WorkerId};
use crate::batch::BLOCK_SEEDS;
use crate::window::Window;
use crate::{Error, Result, Sweep, unix_time_ms};

/// The names of the consumers and the ends of the subjects, by lane.
const LANES: [&str; 2] = ["front", "back"];
/// How long a request for a job stays open. An idle worker then looks for a newer stream.
const POLL: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many failed look-ups in a row, another server is tried.
const MOVE_AFTER: u32 = 3;
const JOBS_IN_FLIGHT: usize = 1000;
const MAX_WINDOW: u64 = 1 << 30;

/// By lane.
type Consumers = [PullConsumer; 2];

struct NatsQueue {
    context: Context,
    /// What the names of this sweep's streams and subjects start with.
    prefix: String,
    /// Forgotten at any sign that it may be out of date.
    consumers: Mutex<Option<Consumers>>,
    failed_look_ups: AtomicU32,
}

impl QueueAddress {
    /// Connects to the servers, and gives `sweep`'s queue on them.
    pub async fn open_queue(&self, sweep: &Sweep) -> Result<Arc<dyn Queue>> {
        Ok(Arc::new(NatsQueue::connect(self, sweep).await?))
    }
}

impl NatsQueue {
    async fn connect(address: &QueueAddress, sweep: &Sweep) -> Result<Self> {
        let mut context = jetstream::new(address.connect().await?);
        context.set_timeout(REQUEST_TIMEOUT);
        let prefix = format!("tidelock-{:.16}", sweep.instance.to_string());
        Ok(Self { context, prefix, consumers: Mutex::default(), failed_look_ups: 0.into() })
    }

    /// Oldest first.
    async fn streams(&self) -> Result<Vec<String>> {
        let names = self.context.stream_names().try_collect::<Vec<_>>();
        let mut names = self.look_up(names).await?;
        names.retain(|name| name.starts_with(&self.prefix));
        names.sort_by_key(|name| number_of(name));
        Ok(names)
    }

    async fn consumers(&self) -> Result<Option<Consumers>> {
        if let Some(known) = self.known().clone() {
            return Ok(Some(known));
        }
        let Some(stream) = self.streams().await?.pop() else { return Ok(None) };
        let [front, back] = LANES.map(|lane| self.context.get_consumer_from_stream(lane, &stream));
        let consumers = self.look_up(future::try_join(front, back)).await?;
        Ok(Some(self.known().insert(consumers.into()).clone()))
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

    fn known(&self) -> std::sync::MutexGuard<'_, Option<Consumers>> {
        self.consumers.lock().expect("nothing panics while it holds this")
    }

    /// On three servers if there are that many. It is newer than all the `old` streams.
    async fn create(&self, old: &[String], lease: Duration) -> Result<()> {
        let number = next_number(old, unix_time_ms());
        let config = |number, num_replicas| {
            let name = format!("{}-{number}", self.prefix);
            let (subjects, retention) = (vec![format!("{name}.*")], RetentionPolicy::WorkQueue);
            stream::Config { name, subjects, retention, num_replicas, ..Default::default() }
        };
        let stream = match self.context.create_stream(config(number, 3)).await {
            Ok(stream) => stream,
            Err(_) => {
                self.context.create_stream(config(number + 1, 1)).await.map_err(Error::queue)?
            }
        };
        let name = &stream.cached_info().config.name;
        let [front, back] = LANES.map(|it| stream.create_consumer(consumer(name, it, lease)));
        *self.known() = Some(within(REQUEST_TIMEOUT, future::try_join(front, back)).await?.into());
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
        let Some([front, back]) = self.consumers().await? else {
            sleep(POLL / 2).await;
            return Ok(None);
        };
        // One lane may have lost its leader while the other still works.
        let urgent = async { front.fetch().max_messages(1).messages().await?.try_next().await };
        let mut message = within(POLL / 2, urgent).await.unwrap_or(None);
        if message.is_none() {
            let asked = back.batch().max_messages(1).expires(POLL).messages();
            message = within(POLL + POLL / 2, within(POLL, asked).await?.try_next()).await?;
        }
        let Some(message) = message else { return Ok(None) };
        let deliveries = message.info().map_err(Error::queue)?.delivered;
        let Some(job) = serde_json::from_slice(&message.payload).ok().filter(is_sound) else {
            return message.ack_with(AckKind::Term).await.map(|()| None).map_err(Error::queue);
        };
        Ok(Some(Claim {
            job,
            abandonments: deliveries.max(1) as u64 - 1,
            lease: Box::new(message),
        }))
    }

    /// Answers the requests on `subject` for which `reply` has anything to say.
    async fn answer(
        &self,
        subject: String,
        reply: impl Fn(&[u8]) -> Option<Vec<u8>>,
    ) -> Infallible {
        let client = self.context.client();
        loop {
            let calls = client.subscribe(subject.clone()).await;
            let mut calls = futures_util::stream::iter(calls).flatten();
            while let Some(call) = calls.next().await {
                if let Some((caller, answer)) = call.reply.zip(reply(&call.payload)) {
                    within(POLL, client.publish(caller, answer.into())).await.ok();
                }
            }
            sleep(POLL).await;
        }
    }

    fn subject(&self, kind: &str, number: Option<u64>) -> String {
        format!("{}.{kind}.{}", self.prefix, number.map_or("*".into(), |it| it.to_string()))
    }
}

#[async_trait]
impl Queue for NatsQueue {
    fn is_shared(&self) -> bool {
        true
    }

    async fn send(&self, jobs: &[Job], lane: Lane) -> Result<()> {
        let consumers = self.consumers().await?.ok_or_else(|| Error::queue("it is closed"))?;
        let subject = &consumers[lane as usize].cached_info().config.filter_subject;
        for some in jobs.chunks(JOBS_IN_FLIGHT) {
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
        let count = |consumer: &PullConsumer| {
            consumer.cached_info().num_pending + consumer.cached_info().num_ack_pending as u64
        };
        Ok(self.consumers().await?.map(|consumers| consumers.iter().map(count).sum()))
    }

    async fn window(&self) -> Result<Option<Window>> {
        *self.known() = None;
        Ok(self.consumers().await?.map(|[_, back]| {
            let (info, config) = (back.cached_info(), &back.cached_info().config);
            Window {
                size: config.max_ack_pending.try_into().unwrap_or(MAX_WINDOW),
                in_flight: info.num_ack_pending as u64,
                pending: info.num_pending,
                asking: info.num_waiting as u64,
                stamp: config.description.as_ref().and_then(|it| it.parse().ok()).unwrap_or(0),
            }
        }))
    }

    async fn set_window(&self, size: u64) -> Result<()> {
        let [_, back] = self.consumers().await?.ok_or_else(|| Error::queue("it is closed"))?;
        let info = back.cached_info();
        let config = pull::Config {
            max_ack_pending: size.min(MAX_WINDOW) as i64,
            description: Some(fastrand::u64(..).to_string()),
            ..consumer(&info.stream_name, &info.name, info.config.ack_wait)
        };
        let updated = self.context.create_consumer_on_stream(config, &info.stream_name);
        within(REQUEST_TIMEOUT, updated).await.map(drop)
    }

    async fn reset(&self, lease: Duration) -> Result<()> {
        let old = self.streams().await?;
        self.create(&old, lease).await?;
        future::join_all(old.iter().map(|name| self.context.delete_stream(name))).await;
        Ok(())
    }

    async fn close(&self) -> Result<()> {
        let names = self.streams().await?;
        let deleted = future::join_all(names.iter().map(|it| self.context.delete_stream(it))).await;
        deleted.into_iter().try_for_each(|it| it.map(drop).map_err(Error::queue))
    }

    async fn announce(&self, topic: u64, heartbeat: Heartbeat) {
        let (client, payload) = (self.context.client(), serde_json::to_vec(&heartbeat));
        let payload = payload.expect("news is plain data").into();
        within(POLL, client.publish(self.subject("news", Some(topic)), payload)).await.ok();
    }

    async fn listen(&self, topic: Option<u64>) -> Result<BoxStream<'static, Heartbeat>> {
        let messages = self.context.client().subscribe(self.subject("news", topic)).await;
        let parse = |message: async_nats::Message| serde_json::from_slice(&message.payload).ok();
        Ok(messages.map_err(Error::queue)?.filter_map(move |it| future::ready(parse(it))).boxed())
    }

    async fn probe_worker(&self, worker: WorkerId) -> Option<BTreeSet<u64>> {
        let (client, subject) = (self.context.client(), self.subject("roll", Some(worker)));
        let answer = within(POLL, client.request(subject, Default::default())).await.ok()?;
        serde_json::from_slice(&answer.payload).ok()
    }

    async fn answer_probes(&self, worker: WorkerId, claims: &Claims) -> Infallible {
        let reply = |_: &[u8]| serde_json::to_vec(&*claims.borrow()).ok();
        self.answer(self.subject("roll", Some(worker)), reply).await
    }

    async fn has_other_worker(&self, known: &BTreeSet<WorkerId>) -> bool {
        let (client, subject) = (self.context.client(), self.subject("others", Some(0)));
        let known = serde_json::to_vec(known).expect("they are plain data");
        within(POLL, client.request(subject, known.into())).await.is_ok()
    }

    async fn answer_roll_calls(&self, worker: WorkerId, takes_jobs: &AtomicBool) -> Infallible {
        let reply = |call: &[u8]| {
            let known: Vec<WorkerId> = serde_json::from_slice(call).ok()?;
            (takes_jobs.load(Relaxed) && !known.contains(&worker)).then(Vec::new)
        };
        self.answer(self.subject("others", Some(0)), reply).await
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

fn number_of(stream: &str) -> u128 {
    stream.rsplit('-').next().and_then(|number| number.parse::<u64>().ok()).map_or(0, u128::from)
}

/// An old stream may have been made by a clock that was ahead. The time is still the best number for
/// the rest, since a server that is away may hold a stream that is not among the `old`.
fn next_number(old: &[String], now_ms: u64) -> u128 {
    old.iter().map(|name| number_of(name) + 1).fold(now_ms.into(), u128::max)
}

/// Whether a submitter could have sent the job. Its runs must lie in one block of seeds.
fn is_sound(job: &Job) -> bool {
    let block = job.first_seed() / BLOCK_SEEDS;
    job.tasks.iter().all(|task| task.run.seed / BLOCK_SEEDS == block)
}

fn consumer(stream: &str, lane: &str, lease: Duration) -> pull::Config {
    pull::Config {
        durable_name: Some(lane.into()),
        filter_subject: format!("{stream}.{lane}"),
        ack_policy: AckPolicy::Explicit,
        ack_wait: lease,
        max_ack_pending: -1,
        max_waiting: 1 << 16,
        ..Default::default()
    }
}

/// While the client is between servers, its calls wait for ever.
async fn within<T, E: ToString>(
    limit: Duration,
    call: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T> {
    timeout(limit, call).await.map_err(|_| Error::queue("it doesn't answer"))?.map_err(Error::queue)
}

#[test]
fn a_new_stream_comes_after_one_that_is_dated_in_the_future() {
    let old = ["tidelock-ab-5000", "tidelock-ab-900"].map(String::from);
    assert_eq!([1000, 9000].map(|now_ms| next_number(&old, now_ms)), [5001, 9000]);
}
