//! The state that a run's workers share, and how their work ends or is aborted.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use tidelock_inputs::Inputs;
use tidelock_protocol::mailbox::{Mailbox, Obstacle};
use tidelock_protocol::profile::Activity;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use crate::attempted::Abort;
use crate::beats::Beats;
use crate::bets::Bets;
use crate::confirmation::{Transcripts, Unwritten};
use crate::cores::Cores;
use crate::early_starts::EarlyStarts;
use crate::inbound::{Due, InboundQueue};
use crate::measuring::{KeptPackets, Measurer};
use crate::meter::CpuMeter;
use crate::packet_log::PacketLog;
use crate::parker::Parker;
use crate::parking::ParkedPages;
use crate::peers::Peers;
use crate::placement::Placement;
use crate::scheduler::{Latency, Scheduler};
use crate::shared_memory::{MailboxKey, SharedMemory};
use crate::snapshot::RunSnapshots;
use crate::spool::Spool;
use crate::worker::Worker;
use crate::{Error, LostBet, Observers, Options, Sink, requests};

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
    pub snapshots: Option<&'a RunSnapshots<'a>>,
    pub parked: Arc<ParkedPages>,
    pub hosts: Vec<HostSlot>,
    /// By pack: the processor to which it was last pinned.
    pub pack_cpus: Vec<Mutex<Option<u32>>>,
    pub scheduler: Scheduler,
    pub early_starts: EarlyStarts,
    pub bets: Bets,
    pub measurer: Measurer,
    pub spool: Spool,
    /// By worker. Others read a log's packets even after its worker has gone.
    pub logs: Vec<Mutex<PacketLog>>,
    pub parkers: Vec<Parker>,
    abort: Mutex<Option<Abort>>,
    is_aborted: AtomicBool,
    pub is_interrupted: AtomicBool,
    pub workers_in_turns: AtomicUsize,
    workers_left: AtomicUsize,
    pub findings: Mutex<Findings>,
    pub wakeups: AtomicU64,
    /// About how many the hosts have made.
    pub records: AtomicU64,
    pub on_inputs: CpuMeter,
    pub in_sink: CpuMeter,
    pub idling: CpuMeter,
}

/// Routing touches only the first cache line.
#[repr(C, align(64))]
pub struct HostSlot {
    pub inbound: Mutex<InboundQueue>,
    /// A copy of [`EarlyStarts::window_end`].
    pub start_window_end: Instant,
    /// Never contended, because the scheduler gives a host to one worker at a time.
    pub access: Mutex<MailboxAccess>,
}

pub struct MailboxAccess {
    /// A packed host has no mailbox of its own, and gets a new key for each turn.
    pub key: MailboxKey,
    /// The processor to which the host's real process was last pinned.
    pub cpu: Option<u32>,
    /// Whether the host is among the [`Findings`] that could not have been packed.
    pub is_unpackable: bool,
    /// Whether the host is between turns, and has had one since its mailbox was trimmed.
    pub is_trimmable: bool,
    pub beats: Beats,
    /// The latest packets of a packed host, which its transcript doesn't have yet.
    pub unwritten: Unwritten,
    pub kept: KeptPackets,
    pub peers: Peers,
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
        (sink, parked): (&'a Sink<'a>, Arc<ParkedPages>),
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
        let pack_of = |host| placement.pack_of(host);
        let (end, workers) = (world.stop_time().min(options.until), options.workers);
        let end = if observers.shell.is_some() { Instant::NEVER } else { end };
        let (bets, regions) = Bets::new(world, &latencies, options);
        let scheduler = match regions {
            Some(regions) => Scheduler::with_regions(&latencies, end, regions),
            None => Scheduler::new(&latencies, end, workers, pack_of, options.strict_lockstep),
        };
        let early_starts = EarlyStarts::new(world, options);
        let host = |host| HostSlot {
            start_window_end: early_starts.window_end(host),
            access: Mutex::new(MailboxAccess {
                key: MailboxKey::new(placement.doorbell_of(host)),
                cpu: None,
                is_unpackable: false,
                is_trimmable: false,
                beats: Beats::default(),
                unwritten: Unwritten::default(),
                kept: KeptPackets::default(),
                peers: Peers::default(),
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
            snapshots: None,
            parked,
            hosts: world.hosts().map(host).collect(),
            pack_cpus: (0..placement.processes.packs).map(|_| Mutex::default()).collect(),
            scheduler,
            early_starts,
            bets,
            measurer: Measurer::new(options),
            spool: Spool::new(world.host_count()),
            logs: (0..workers).map(|_| Mutex::default()).collect(),
            parkers: (0..options.workers).map(|_| Parker::default()).collect(),
            abort: Mutex::new(None),
            is_aborted: AtomicBool::new(false),
            is_interrupted: AtomicBool::new(false),
            workers_in_turns: AtomicUsize::new(options.workers),
            workers_left: AtomicUsize::new(options.workers),
            findings: Mutex::new(Findings { ticks, ..Findings::default() }),
            wakeups: AtomicU64::new(0),
            records: AtomicU64::new(0),
            on_inputs: CpuMeter::new(options.is_profiled),
            in_sink: CpuMeter::new(options.is_profiled),
            idling: CpuMeter::new(options.is_profiled),
        }
    }

    pub fn work(&self, index: usize) {
        let mut worker = Worker::new(self, index);
        match crate::catch_panic(|| worker.run()) {
            Ok(()) => drop(self.workers_left.fetch_sub(1, Release)),
            Err(abort) => self.abort(abort),
        }
    }

    /// Ends the attempt. The first cause is the one reported.
    pub fn abort(&self, abort: impl Into<Abort>) {
        let mut abort = abort.into();
        if let Some(error) = abort.failure().filter(|_| self.has_open_bet()) {
            abort = LostBet::NoResult(error.to_string()).into();
        }
        self.abort.lock().get_or_insert(abort);
        self.is_aborted.store(true, SeqCst);
        for worker in 0..self.cores.workers() {
            let doorbell = self.shared.doorbell_of_worker(worker);
            self.shared.ring(doorbell, doorbell);
        }
        self.parkers.iter().for_each(Parker::unpark);
    }

    fn has_open_bet(&self) -> bool {
        self.workers_left.load(Acquire) > 0
            && (self.bets.is_any_host_ahead()
                || self.early_starts.is_any_host_ahead_of(self.time()))
    }

    /// A mailbox keeps the pages of its busiest turn. This frees them, except in packs, whose hosts share theirs.
    pub fn trim_mailboxes(&self) {
        for host in self.world.hosts().filter(|&host| self.placement.pack_of(host).is_none()) {
            if let Some(mut access) = self.hosts[host.index()].access.try_lock()
                && std::mem::take(&mut access.is_trimmable)
            {
                self.shared.trim_mailbox(&mut access.key);
            }
        }
    }

    /// Wakes the idle workers, if they could be parking pages.
    pub fn call_for_visits(&self) {
        if self.parked.has_calls() {
            self.parkers.iter().for_each(Parker::unpark);
        }
    }

    pub fn is_over(&self) -> bool {
        self.is_aborted.load(SeqCst) || self.workers_left.load(Acquire) == 0
    }

    pub fn time(&self) -> Instant {
        self.scheduler.lbts().min(self.scheduler.end())
    }

    pub fn take_abort(&self) -> Option<Abort> {
        self.abort.lock().take()
    }

    pub fn check(&self) -> Result<(), Error> {
        // The real cause is already stored.
        if self.is_aborted.load(SeqCst) { Err(Error::Interrupted) } else { Ok(()) }
    }

    pub fn damaged(&self, host: HostId) -> Error {
        requests::damaged(self.world.name(host))
    }

    pub fn cannot_pack(&self, host: HostId, obstacle: u32) -> Abort {
        match Obstacle::from_word(obstacle).filter(|_| self.placement.pack_of(host).is_some()) {
            Some(obstacle) => self.placement.failure(host, obstacle),
            None => self.damaged(host).into(),
        }
    }

    /// Gives the sink a host's records that are in the spool, and then its `latest`.
    pub fn store(&self, host: HostId, latest: &[u8]) -> Result<(), Error> {
        self.spool.store(host, latest, |frames| {
            self.snapshots.inspect(|snapshots| snapshots.keep_records(host, frames));
            self.give_to_sink(host, frames)
        })
    }

    pub fn give_to_sink(&self, host: HostId, frames: &[u8]) -> Result<(), Error> {
        self.transcripts.iter().for_each(|transcripts| transcripts.add_records(host, frames));
        self.in_sink.time(|| (self.sink)(host, frames)).map_err(Error::Trace)
    }

    /// The host's real process is about to be moved by somebody else than its worker.
    pub fn forget_processor_of(&self, host: HostId) {
        match self.placement.pack_of(host) {
            None => {
                let mut access = self.hosts[host.index()].access.lock();
                (access.cpu, access.is_trimmable) = (None, false);
            }
            Some(pack) => *self.pack_cpus[pack].lock() = None,
        }
    }

    /// All hosts have come to a pause. Lets them go on until the `next`.
    pub fn go_on_until(&self, next: Instant) {
        self.scheduler.pause_at(next);
        for (host, slot) in self.world.hosts().zip(&self.hosts) {
            self.scheduler.expect(host, slot.inbound.lock().first_known_event());
        }
    }

    /// Fills a host's inbox, and returns the arrival of the first packet that it is not given.
    pub fn deliver(
        &self,
        host: HostId,
        due: &mut Due,
        mailbox: &mut Mailbox,
        (unwritten, kept, peers): (&mut Unwritten, &mut KeptPackets, &mut Peers),
    ) -> Instant {
        let mut inbound = self.hosts[host.index()].inbound.lock();
        mailbox.command.has_more_packets = inbound.deliver(due, &mut mailbox.inbox).into();
        let next_arrival = inbound.next_arrival();
        drop(inbound);
        kept.add(mailbox.inbox.contents(), self.hosts.len());
        if self.bets.follows_peers() && !peers.note_received(mailbox.inbox.contents()) {
            self.bets.stop_following_peers();
        }
        if let (Some(transcripts), frames @ [_, ..]) = (self.transcripts, mailbox.inbox.contents())
        {
            transcripts
                .add_packets(host, unwritten, frames)
                .unwrap_or_else(|abort| self.abort(abort));
        }
        if let Some(tap) = self.observers.tap
            && let Err(error) = tap(host, mailbox.inbox.contents())
        {
            self.abort(Error::Trace(error));
        }
        next_arrival
    }
}
