//! Replays one host while no other runs. The packets that reach it are known beforehand, so no
//! scheduler is needed: the caller says how far the host is to run, and the packets that it sends
//! are dropped.

use std::borrow::Borrow;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tidelock_inputs::Inputs;
use tidelock_protocol::debug::{self, Halt, Request};
use tidelock_protocol::mailbox::{
    Doorbell, INBOX_BYTES, Mailbox, Processes, TurnCommand, TurnReport, split_packet,
};
use tidelock_protocol::{HostId, Instant, Span};

use crate::attempted::Abort;
use crate::beats::{Beats, Holder, Metronome};
use crate::cores::{self, Cores};
use crate::guests::Guests;
use crate::memory::Guard;
use crate::parking::{ParkedPages, Parking};
use crate::shared_memory::{MailboxKey, SharedMemory};
use crate::snapshot::{Caller, HostSnapshot, HostSnapshots, SnapshotCache, Snapshots};
use crate::{Attempted, Error, Options, START_A_THREAD, cannot, machine, requests};

const OWN_DOORBELL: Doorbell = Doorbell(0);
const ONE_PROCESS: Processes = Processes { unpacked: 1, packs: 0 };

/// The guests die with the thread that started them, or when this is dropped.
pub struct SingleHost<I = Inputs> {
    name: String,
    key: MailboxKey,
    beats: Beats,
    shared: Arc<SharedMemory>,
    guests: Arc<Guests>,
    reaper: Option<JoinHandle<Duration>>,
    /// The thread that looks after the host's memory, and a channel whose end stops it.
    guard: Option<(Sender<()>, JoinHandle<()>)>,
    failure: Arc<Mutex<Option<Error>>>,
    cores: Cores,
    inputs: I,
    arrivals: Arrivals,
    /// `None` where hosts run one after another.
    parked: Option<Arc<ParkedPages>>,
    snapshots: Option<HostSnapshots>,
    /// The furthest horizon that the host has come to, if its last turn ended in a pause.
    paused_at: Option<Instant>,
}

/// Why the host has given its turn back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TurnEnd {
    Paused {
        next_event: Instant,
    },
    /// A named error has stopped the host.
    Stopped(Instant),
    /// The host has halted for a debugger.
    Halted(Halt),
}

/// Takes the host's next records.
pub type Listener<'a> = dyn FnMut(&[u8]) -> Result<(), Error> + 'a;

struct Arrivals {
    frames: Box<dyn Read>,
    /// Read, but not yet delivered.
    ahead: Vec<u8>,
    /// A restored host has had the packets that arrive before this.
    since: Instant,
}

impl SingleHost {
    /// `arrivals` holds all the packets that reach `host`, in order, framed as in a mailbox. With a `snapshot`, which was
    /// found with these `inputs`, the host begins there, and earlier `arrivals` are passed over.
    pub fn start_at(
        snapshot: Option<HostSnapshot<'_>>,
        table: &[u8],
        host: HostId,
        inputs: Inputs,
        arrivals: Box<dyn Read>,
        scratch_folder: &Path,
        options: Options,
    ) -> Result<Attempted<Self>, Error> {
        let world = crate::world_in(table)?;
        let mut shared = SharedMemory::new(table, ONE_PROCESS, options, scratch_folder, false)?;
        let start = || {
            snapshot.iter().try_for_each(|snapshot| snapshot.restore_common(&mut shared))?;
            let mut this = Self::launch(shared, inputs, options)?;
            this.begin(host, world.name(host), arrivals);
            let at = snapshot.as_ref().map_or(Instant::ZERO, HostSnapshot::at);
            (this.arrivals.since, this.paused_at) = (at, snapshot.is_some().then_some(at));
            let latest = snapshot
                .map(|snapshot| this.as_caller(|caller| snapshot.restore(caller, host)))
                .transpose()?;
            this.snapshots = Some(HostSnapshots { table: table.into(), host, options, latest });
            Ok(this)
        };
        Attempted::of(start())
    }

    /// Saves a host that has paused at its horizon, with a `note` of the caller's. The host can then go on. Returns
    /// false if there is no snapshot, which only costs time.
    pub fn save(
        &mut self,
        cache: &SnapshotCache,
        lineage: &[u8],
        note: &[u8],
    ) -> Result<bool, Error> {
        let Some(horizon) = self.paused_at else { return Ok(false) };
        let mut snapshots = self.snapshots.take().expect("`start_at` has made it");
        let parked = self.parked.as_ref().expect("only a host of many has none");
        let saved = self.as_caller(|caller| {
            snapshots.save(
                caller,
                (&self.inputs, parked),
                Snapshots::new(cache, lineage),
                horizon,
                note,
            )
        });
        self.snapshots = Some(snapshots);
        Ok(saved?.is_ok())
    }

    fn as_caller<T>(&self, work: impl FnOnce(Caller<'_>) -> T) -> T {
        let check = &|| self.failure.lock().take().map_or(Ok(()), Err);
        work(Caller { shared: &self.shared, worker: 0, cpu: self.cores.of(0), check })
    }
}

impl<I: Borrow<Inputs>> SingleHost<I> {
    /// For many hosts, each from [`Self::begin`] to [`Self::finish`], that nobody looks on at.
    pub(crate) fn for_one_after_another(
        table: &[u8],
        inputs: I,
        options: Options,
        scratch_folder: &Path,
    ) -> Result<Self, Error> {
        let options =
            Options { follows_output: false, is_profiled: false, is_disturbed: false, ..options };
        Self::launch(
            SharedMemory::new(table, ONE_PROCESS, options, scratch_folder, true)?,
            inputs,
            options,
        )
    }

    /// If it forks for each host, it parks nothing.
    fn launch(shared: SharedMemory, inputs: I, options: Options) -> Result<Self, Error> {
        machine::make_room_for(1, 1)?;
        let cores = Cores::claim(1)?;
        let shared = Arc::new(shared);
        let parking = (!shared.control_block().setup.forks_for_each_host)
            .then(|| Parking::new(shared.clone(), &shared.spill_file.folder, 1))
            .transpose()?;
        inputs.borrow().count_processes(1);
        let guests = Arc::new(Guests::launch(&shared, inputs.borrow(), &cores)?);
        let mut this = Self {
            name: String::new(),
            key: MailboxKey::new(OWN_DOORBELL),
            beats: Beats::default(),
            shared,
            guests,
            reaper: None,
            guard: None,
            failure: Arc::default(),
            cores,
            inputs,
            arrivals: Arrivals {
                frames: Box::new(std::io::empty()),
                ahead: Vec::new(),
                since: Instant::ZERO,
            },
            parked: parking.as_ref().map(Parking::pages),
            snapshots: None,
            paused_at: None,
        };
        let (guests, shared, abort) = (this.guests.clone(), this.shared.clone(), this.aborter());
        let reap = move || guests.reap(&shared, &|| (), &abort);
        let reaper = thread::Builder::new().name("reaper".into()).spawn(reap);
        this.reaper = Some(reaper.map_err(cannot(START_A_THREAD))?);
        if let Some(parking) = parking {
            this.keep(Guard::new(
                Options { workers: 1, ..options },
                Some((parking, this.guests.group)),
            ))?;
        }
        cores::pin(None, &this.cores.all());
        this.shared.meet_forker(this.shared.doorbell_of_worker(0), this.cores.of(0));
        this.failure.lock().take().map_or(Ok(()), Err)?;
        Ok(this)
    }

    fn keep(&mut self, mut guard: Guard) -> Result<(), Error> {
        let ((stop, stopped), abort) = (mpsc::channel(), self.aborter());
        let watch = move || {
            while guard.check(|| ()).map_err(&abort).is_ok()
                && stopped.recv_timeout(guard.period()) == Err(RecvTimeoutError::Timeout)
            {
            }
        };
        let thread = thread::Builder::new().name("memory".into()).spawn(watch);
        self.guard = Some((stop, thread.map_err(cannot(START_A_THREAD))?));
        Ok(())
    }

    pub(crate) fn begin(&mut self, host: HostId, name: &str, arrivals: Box<dyn Read>) {
        self.name = name.into();
        self.arrivals = Arrivals { frames: arrivals, ahead: Vec::new(), since: Instant::ZERO };
        if self.shared.control_block().setup.forks_for_each_host {
            self.shared.mark_unborn(OWN_DOORBELL);
        }
        let (doorbell, cpu) = (self.shared.doorbell_of_worker(0), self.cores.of(0) as u32);
        self.mailbox().inbox.clear();
        self.mailbox().command = TurnCommand {
            horizon: Instant::ZERO,
            min_reply_delay: Span::MAX,
            is_last: 0,
            errand: 0,
            has_more_packets: 1,
            has_request: 0,
            drops_packets: 1,
            reaches_shell: 0,
            host,
            trusted_peer: host,
            next: doorbell,
            worker: doorbell,
            cpu,
        };
    }

    /// Lets another thread end the turn with an error.
    pub(crate) fn aborter(&self) -> Box<dyn Fn(Error) + Send> {
        let (shared, failure) = (self.shared.clone(), self.failure.clone());
        Box::new(move |error| {
            failure.lock().get_or_insert(error);
            shared.ring(shared.doorbell_of_worker(0), shared.doorbell_of_worker(0));
        })
    }

    /// Has the host do all that is due before `horizon`.
    pub fn run_until(
        &mut self,
        horizon: Instant,
        listener: &mut Listener,
    ) -> Result<TurnEnd, Error> {
        self.advance(horizon, false, listener).map_err(Abort::into_error)
    }

    /// The same for a caller that can begin again. In a turn that `is_last`, the host writes its last records.
    pub(crate) fn advance(
        &mut self,
        horizon: Instant,
        is_last: bool,
        listener: &mut Listener,
    ) -> Result<TurnEnd, Abort> {
        self.mailbox().command.is_last |= u32::from(is_last);
        self.mailbox().command.horizon = horizon;
        let TurnReport { status, time, .. } = self.take_turn(listener)?;
        self.paused_at = self.paused_at.max(Some(horizon)).filter(|_| status == TurnReport::PAUSED);
        match status {
            TurnReport::PAUSED if time >= horizon => Ok(TurnEnd::Paused { next_event: time }),
            TurnReport::STOPPED => Ok(TurnEnd::Stopped(time)),
            TurnReport::HALTED => {
                let halt = debug::decode(self.mailbox().debugger.contents());
                Ok(TurnEnd::Halted(halt.ok_or_else(|| requests::damaged(&self.name))?))
            }
            _ => Err(requests::damaged(&self.name).into()),
        }
    }

    /// Sends a debugger's request to a host that has had a turn. The host does not advance.
    pub fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<Option<T>, Error> {
        let mailbox = self.mailbox();
        assert!(mailbox.debugger.set(&debug::encode(&request)), "a request is short");
        mailbox.command.has_request = 1;
        let mut reply = Vec::new();
        while self.take_turn(&mut |_| Ok(())).map_err(Abort::into_error)?.status
            == TurnReport::REPLIED
            && let part @ [_, ..] = self.mailbox().debugger.contents()
        {
            reply.extend(part);
        }
        self.mailbox().command.has_request = 0;
        debug::decode(&reply).ok_or_else(|| requests::damaged(&self.name))
    }

    /// Has the host write its last records. It must have done all that is due before `end`.
    pub fn finish(&mut self, end: Instant, listener: &mut Listener) -> Result<(), Error> {
        self.advance(end, true, listener).map(drop).map_err(Abort::into_error)
    }

    fn take_turn(&mut self, listener: &mut Listener) -> Result<TurnReport, Abort> {
        let doorbell = self.shared.doorbell_of_worker(0);
        let (mut program, mut metronome) = (Vec::new(), Metronome::start());
        let holder = || Some(Holder { mailbox: OWN_DOORBELL, process: OWN_DOORBELL });
        *self.mailbox().beats.get_mut() = self.beats.count();
        loop {
            self.shared.ring(OWN_DOORBELL, doorbell);
            metronome.wait(&self.shared, doorbell, holder);
            self.failure.lock().take().map_or(Ok(()), Err)?;
            let mailbox = self.shared.mailbox(&mut self.key);
            listener(mailbox.records.contents())?;
            mailbox.records.clear();
            if mailbox.report.status == TurnReport::NEEDS_EXCHANGE {
                self.arrivals.deliver(mailbox)?;
            } else if !requests::serve(
                &self.shared,
                self.inputs.borrow(),
                &self.name,
                mailbox,
                &mut program,
            )? {
                self.beats.add(metronome.elapsed());
                return Ok(mailbox.report);
            }
        }
    }

    fn mailbox(&mut self) -> &mut Mailbox {
        self.shared.mailbox(&mut self.key)
    }
}

impl<I> SingleHost<I> {
    /// Ends the guests, and returns the processor time that they used.
    pub(crate) fn end(&mut self) -> Duration {
        drop(self.guests.kill_on_drop());
        if let Some((stop, thread)) = self.guard.take() {
            drop(stop);
            let _has_nothing_to_say = thread.join();
        }
        self.reaper.take().and_then(|reaper| reaper.join().ok()).unwrap_or_default()
    }
}

impl<I> Drop for SingleHost<I> {
    fn drop(&mut self) {
        self.end();
    }
}

impl Arrivals {
    /// Fills an empty inbox, whatever the horizon: a packet may wait there for any number of turns.
    fn deliver(&mut self, mailbox: &mut Mailbox) -> Result<(), Error> {
        if !mailbox.inbox.contents().is_empty() {
            return Ok(());
        }
        let mut room = self.frames.by_ref().take((INBOX_BYTES - self.ahead.len()) as u64);
        room.read_to_end(&mut self.ahead).map_err(cannot("read the captured packets"))?;
        let (mut rest, mut skipped) = (&self.ahead[..], 0);
        while let Some((envelope, _, after)) = split_packet(rest) {
            rest = after;
            if envelope.arrival < self.since {
                skipped = self.ahead.len() - rest.len();
            }
        }
        let delivered = self.ahead.len() - rest.len();
        assert!(mailbox.inbox.set(&self.ahead[skipped..delivered]), "no more was read than fits");
        self.ahead.drain(..delivered);
        mailbox.command.has_more_packets = (delivered > 0).into();
        Ok(())
    }
}
