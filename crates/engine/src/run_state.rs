//! The state that a run's workers share, and how their work ends or is aborted.

use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use tidelock_inputs::Inputs;
use tidelock_protocol::mailbox::{Mailbox, Obstacle};
use tidelock_protocol::profile::Activity;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use crate::beats::Beats;
use crate::buffer_pool::BufferPool;
use crate::confirmation::Transcripts;
use crate::cores::Cores;
use crate::inbound::InboundQueue;
use crate::meter::CpuMeter;
use crate::parker::Parker;
use crate::placement::Placement;
use crate::scheduler::{Latency, Scheduler};
use crate::shared_memory::{MailboxKey, SharedMemory};
use crate::worker::Worker;
use crate::{Error, Observers, Options, Sink, requests};

pub struct RunState<'a> {
    pub world: World<'a>,
    pub shared: &'a SharedMemory,
    pub inputs: &'a Inputs,
    pub sink: &'a Sink<'a>,
    pub observers: Observers<'a>,
    pub follows_output: bool,
    pub cores: &'a Cores,
    pub placement: &'a Placement<'a>,
    /// `None` if no host is packed.
    pub transcripts: Option<&'a Transcripts<'a>>,
    pub hosts: Vec<HostSlot>,
    pub scheduler: Scheduler,
    pub parkers: Vec<Parker>,
    error: Mutex<Option<Error>>,
    is_aborted: AtomicBool,
    workers_left: AtomicUsize,
    pub findings: Mutex<Findings>,
    pub wakeups: AtomicU64,
    pub on_inputs: CpuMeter,
    pub in_sink: CpuMeter,
    pub idling: CpuMeter,
    /// The guests' own time before their first turns.
    pub starting: CpuMeter,
}

#[repr(align(64))]
pub struct HostSlot {
    /// Never contended, because the scheduler gives a host to one worker at a time.
    pub access: Mutex<MailboxAccess>,
    pub inbound: Mutex<InboundQueue>,
}

pub struct MailboxAccess {
    /// A packed host has no mailbox of its own, and gets a new key for each turn.
    pub key: MailboxKey,
    /// The processor to which the host's real process was last pinned.
    pub cpu: Option<u32>,
    /// Whether the host is among the [`Findings`] that could not have been packed.
    pub is_unpackable: bool,
    pub beats: Beats,
}

/// What the workers have learnt of the hosts, besides their records.
#[derive(Default)]
pub struct Findings {
    /// By host, in a profiled run.
    pub ticks: Vec<[u32; Activity::COUNT]>,
    /// The unpacked hosts that could not have been packed.
    pub unpackable: Vec<HostId>,
}

impl<'a> RunState<'a> {
    pub fn new(
        placement: &'a Placement<'a>,
        shared: &'a SharedMemory,
        inputs: &'a Inputs,
        sink: &'a Sink<'a>,
        observers: Observers<'a>,
        options: Options,
        cores: &'a Cores,
    ) -> Self {
        let world = placement.world;
        let latency = |host| Latency {
            uplink: world.min_latency_out(host),
            downlink: world.min_latency_in(host),
        };
        let latencies: Vec<_> = world.hosts().map(latency).collect();
        let pinned_to = |host| placement.pack_of(host).map(|pack| pack.worker);
        let (end, workers) = (world.stop_time(), options.workers);
        let scheduler =
            Scheduler::new(&latencies, end, workers, pinned_to, options.strict_lockstep);
        let host = |host| HostSlot {
            access: Mutex::new(MailboxAccess {
                key: MailboxKey::new(placement.doorbell_of(host)),
                cpu: None,
                is_unpackable: false,
                beats: Beats::default(),
            }),
            inbound: Mutex::default(),
        };
        let ticks = vec![[0; _]; if options.is_profiled { world.host_count() } else { 0 }];
        Self {
            world,
            shared,
            inputs,
            sink,
            observers,
            follows_output: options.follows_output,
            cores,
            placement,
            transcripts: None,
            hosts: world.hosts().map(host).collect(),
            scheduler,
            parkers: (0..options.workers).map(|_| Parker::default()).collect(),
            error: Mutex::new(None),
            is_aborted: AtomicBool::new(false),
            workers_left: AtomicUsize::new(options.workers),
            findings: Mutex::new(Findings { ticks, ..Findings::default() }),
            wakeups: AtomicU64::new(0),
            on_inputs: CpuMeter::new(options.is_profiled),
            in_sink: CpuMeter::new(options.is_profiled),
            starting: CpuMeter::new(options.is_profiled),
            idling: CpuMeter::new(options.is_profiled),
        }
    }

    pub fn work(&self, index: usize) {
        let mut worker = Worker::new(self, index);
        match crate::catch_panic(|| worker.run()) {
            Ok(()) => drop(self.workers_left.fetch_sub(1, Release)),
            Err(error) => self.abort(error),
        }
    }

    /// Ends the attempt. The first cause is the one reported.
    pub fn abort(&self, error: Error) {
        self.error.lock().get_or_insert(error);
        self.is_aborted.store(true, SeqCst);
        for worker in 0..self.cores.all().len() {
            let doorbell = self.shared.doorbell_of_worker(worker);
            self.shared.ring(doorbell, doorbell);
        }
        self.parkers.iter().for_each(Parker::unpark);
    }

    pub fn is_over(&self) -> bool {
        self.is_aborted.load(SeqCst) || self.workers_left.load(Acquire) == 0
    }

    pub fn time(&self) -> Instant {
        self.scheduler.lbts().min(self.scheduler.end())
    }

    pub fn into_result(self) -> Result<Instant, Error> {
        let scheduler = self.scheduler;
        self.error.into_inner().map_or(Ok(scheduler.end()), Err)
    }

    pub fn check(&self) -> Result<(), Error> {
        // The real cause is already stored.
        if self.is_aborted.load(SeqCst) { Err(Error::Interrupted) } else { Ok(()) }
    }

    pub fn damaged(&self, host: HostId) -> Error {
        requests::damaged(self.world.name(host))
    }

    pub fn cannot_pack(&self, host: HostId, obstacle: u32) -> Error {
        match Obstacle::from_word(obstacle).filter(|_| self.placement.pack_of(host).is_some()) {
            Some(obstacle) => self.placement.failure(host, obstacle),
            None => self.damaged(host),
        }
    }

    pub fn deliver(
        &self,
        host: HostId,
        inbound: &mut InboundQueue,
        mailbox: &mut Mailbox,
        buffers: &mut BufferPool,
    ) {
        inbound.deliver(mailbox, buffers);
        if let (Some(transcripts), frames @ [_, ..]) = (self.transcripts, mailbox.inbox.contents())
        {
            transcripts.add_packets(host, frames).unwrap_or_else(|error| self.abort(error));
        }
        if let Some(tap) = self.observers.tap.filter(|tap| tap.host == host)
            && let Err(error) = (tap.sink)(host, mailbox.inbox.contents())
        {
            self.abort(Error::Trace(error));
        }
    }
}
