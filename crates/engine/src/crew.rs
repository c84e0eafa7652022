//! What the workers share, and how their work ends.

use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use parking_lot::Mutex;
use tidelock_inputs::Inputs;
use tidelock_protocol::mailbox::{Mailbox, Obstacle};
use tidelock_protocol::profile::Activity;
use tidelock_protocol::world::World;
use tidelock_protocol::{HostId, Instant};

use crate::agenda::{Agenda, Latency};
use crate::alarm::Alarm;
use crate::cores::Cores;
use crate::meter::Meter;
use crate::roster::{self, PackFailure, Roster};
use crate::shared::{Key, Shared};
use crate::spares::Spares;
use crate::transit::Transit;
use crate::worker::Worker;
use crate::{Error, Options, Sink, Tap, requests};

pub struct Crew<'a> {
    pub world: World<'a>,
    pub shared: &'a Shared,
    pub inputs: &'a Inputs,
    pub sink: &'a Sink<'a>,
    pub tap: Option<Tap<'a>>,
    pub cores: &'a Cores,
    pub roster: &'a Roster<'a>,
    pub hosts: Vec<Host>,
    pub agenda: Agenda,
    pub alarms: Vec<Alarm>,
    error: Mutex<Option<Error>>,
    is_aborted: AtomicBool,
    workers_left: AtomicUsize,
    pub findings: Mutex<Findings>,
    pub wakeups: AtomicU64,
    pub on_inputs: Meter,
    pub in_sink: Meter,
    pub idling: Meter,
    /// The guests' own time before their first turns.
    pub starting: Meter,
}

#[repr(align(64))]
pub struct Host {
    /// Never contended: the agenda gives a host to one worker at a time.
    pub seat: Mutex<Seat>,
    pub transit: Mutex<Transit>,
}

pub struct Seat {
    /// A packed host gets another for each turn.
    pub key: Key,
    pub cpu: Option<u32>,
}

/// What the workers have learnt of the hosts, besides their records.
#[derive(Default)]
pub struct Findings {
    /// By host, in a profiled run.
    pub ticks: Vec<[u32; Activity::COUNT]>,
    /// The unpacked hosts that could not have been packed.
    pub unpackable: Vec<HostId>,
}

impl<'a> Crew<'a> {
    pub fn new(
        roster: &'a Roster<'a>,
        shared: &'a Shared,
        inputs: &'a Inputs,
        sink: &'a Sink<'a>,
        tap: Option<Tap<'a>>,
        options: Options,
        cores: &'a Cores,
    ) -> Self {
        let world = roster.world;
        let latency = |host| Latency {
            out: world.least_latency_out(host),
            back: world.least_latency_in(host),
        };
        let latencies: Vec<_> = world.hosts().map(latency).collect();
        let pinned_to = |host| roster.pack_of(host).map(|pack| pack.worker);
        let (end, workers) = (world.stop_time(), options.workers);
        let agenda = Agenda::new(&latencies, end, workers, pinned_to, options.strict_lockstep);
        let host = |host| Host {
            seat: Mutex::new(Seat { key: Key::new(roster.bell_of(host)), cpu: None }),
            transit: Mutex::default(),
        };
        let ticks = vec![[0; _]; if options.is_profiled { world.host_count() } else { 0 }];
        Self {
            world,
            shared,
            inputs,
            sink,
            tap,
            cores,
            roster,
            hosts: world.hosts().map(host).collect(),
            agenda,
            alarms: (0..options.workers).map(|_| Alarm::default()).collect(),
            error: Mutex::new(None),
            is_aborted: AtomicBool::new(false),
            workers_left: AtomicUsize::new(options.workers),
            findings: Mutex::new(Findings { ticks, ..Findings::default() }),
            wakeups: AtomicU64::new(0),
            on_inputs: Meter::new(options.is_profiled),
            in_sink: Meter::new(options.is_profiled),
            starting: Meter::new(options.is_profiled),
            idling: Meter::new(options.is_profiled),
        }
    }

    pub fn work(&self, index: usize) {
        let mut worker = Worker::new(self, index);
        match std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| worker.run())) {
            Ok(Ok(())) => drop(self.workers_left.fetch_sub(1, Release)),
            Ok(Err(error)) => self.abort(error),
            Err(_) => {
                self.abort(Error::Machine("a worker panicked, which is a bug in Tidelock".into()))
            }
        }
    }

    /// Ends the attempt. The first cause is the one reported.
    pub fn abort(&self, error: Error) {
        self.error.lock().get_or_insert(error);
        self.is_aborted.store(true, SeqCst);
        for worker in 0..self.cores.all().len() {
            let bell = self.shared.bell_of_worker(worker);
            self.shared.ring(bell, bell);
        }
        self.alarms.iter().for_each(Alarm::ring);
    }

    pub fn is_over(&self) -> bool {
        self.is_aborted.load(SeqCst) || self.workers_left.load(Acquire) == 0
    }

    pub fn time(&self) -> Instant {
        self.agenda.front().min(self.agenda.end())
    }

    pub fn into_result(self) -> Result<Instant, Error> {
        let agenda = self.agenda;
        self.error.into_inner().map_or(Ok(agenda.end()), Err)
    }

    pub fn check(&self) -> Result<(), Error> {
        // The real cause is already stored.
        if self.is_aborted.load(SeqCst) { Err(Error::Interrupted) } else { Ok(()) }
    }

    pub fn damaged(&self, host: HostId) -> Error {
        requests::damaged(self.world.name(host))
    }

    pub fn cannot_pack(&self, host: HostId, obstacle: u32) -> Error {
        let Some((obstacle, pack)) = Obstacle::from_word(obstacle).zip(self.roster.pack_of(host))
        else {
            return self.damaged(host);
        };
        let kind = roster::kind_of(self.world, host);
        Error::CannotPack(PackFailure { kind, obstacle, pack_processes: pack.processes() })
    }

    pub fn deliver(
        &self,
        host: HostId,
        transit: &mut Transit,
        mailbox: &mut Mailbox,
        spares: &mut Spares,
    ) {
        transit.deliver(mailbox, spares);
        if let Some(tap) = self.tap.filter(|tap| tap.host == host)
            && let Err(error) = (tap.sink)(host, mailbox.inbox.contents())
        {
            self.abort(Error::Trace(error));
        }
    }
}
