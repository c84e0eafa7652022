//! One node of the store: takes its daemons through the gate, and again whenever one of them ends.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tidelock_untrusted::{Directory, private};

use super::ceph::{Ceph, Freshness};
use super::configuration::{self, GATEWAY};
use super::daemon::{self, Daemon};
use super::disk::Disk;
use super::health::Condition;
use super::history::{self, Tip, Witness};
use super::plan::{GATEWAY_PORT, MONITOR_PORT, Plan};
use super::port::Question;
use super::status::{Published, Stage, Status};
use super::view::View;
use super::watchdog::Watchdog;
use super::{election, gate, hold, index, links, require_programs, room, scrub, seal, setup};

const POLL_PERIOD: Duration = Duration::from_millis(200);
const SUCCESSOR_POLL_PERIOD: Duration = Duration::from_millis(50);
/// How long the other nodes are given to go on without this one, before their pools are held for it.
const SUPERSEDING_TIME: Duration = Duration::from_secs(15);
/// Holds the identity of the node whose folder it is.
const OWNER: &str = "tidelock-node";
/// Holds the time at which the store was made that the folder belongs to.
const CREATED: &str = "store-created";

#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// The size of the sparse file that holds the objects.
    pub disk_bytes: u64,
    /// The gateway's certificate and its key, by absolute paths.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// Whether it shares its machine with other nodes.
    pub is_frugal: bool,
    /// The operator vouches for the disk, so the node's first start waits for nobody.
    pub is_trusted: bool,
}

pub struct Node {
    plan: Plan,
    index: usize,
    options: NodeOptions,
    ceph: Ceph,
    status: Published,
    successors: Successors,
    daemons: Vec<Daemon>,
    watchdog: Watchdog,
    /// When it next looks for daemons that are stranded.
    next_look: Instant,
    /// Whether it has paused its daemons, as [`links`] says.
    is_yielding: bool,
    log: Box<dyn Fn(&str) + Send>,
    _lock: File,
}

/// What has been seen since the node's daemons last ran. To drop a flag ends the search that sets it.
struct Successors {
    /// [`gate::has_quorum_without`], while the node was [`Stage::Starting`]. That stage keeps the
    /// others from counting on its monitor to stay away.
    of_monitor: Arc<AtomicBool>,
    /// [`gate::is_superseded`]
    of_osd: Arc<AtomicBool>,
}

impl Node {
    /// Starts no daemon. `folder` must be empty, or have been this node's before.
    pub fn open(
        plan: Plan,
        index: usize,
        folder: &Path,
        options: NodeOptions,
        log: impl Fn(&str) + Send + 'static,
    ) -> io::Result<Self> {
        require_programs()?;
        let _lock = claim(folder, &plan.uuid(&format!("osd.{index}")))?;
        let ceph = Ceph { folder: folder.canonicalize()?, restores: Default::default() };
        if let Err(error) = ceph.restores.watch() {
            log(&format!("it can't hear of a restored snapshot of memory: /dev/kmsg: {error}"));
        }
        let status = Published::default();
        let lineage = read_lineage(folder)?;
        status.change(|status| (status.is_trusted, status.lineage) = (options.is_trusted, lineage));
        let asked = (ceph.clone(), status.clone());
        let gateway = (plan.nodes[index], GATEWAY_PORT).into();
        plan.publish(index, move |question| match question {
            Question::Status => serde_json::to_vec(&asked.1.get()),
            _ => serde_json::to_vec(&View::take(&asked.0, &asked.1, gateway, question)),
        })?;
        // Another node may fail at any moment, so this comes before anything that takes time.
        let successors = Successors::look_for(&plan, index);
        // What has just been copied from a backup would not outlast a power cut.
        rustix::fs::syncfs(&_lock)?;
        private::write(&folder.join("keyring"), configuration::keyring(&plan))?;
        fs::write(folder.join("ceph.conf"), configuration::ceph_conf(&plan, index, &options))?;
        let chores: [fn(&Plan, usize, &Ceph, &Published); 7] = [
            |plan, _, ceph, status| hold::keep(plan, ceph, status),
            |plan, index, _, status| links::keep(plan, index, status),
            |plan, _, ceph, _| room::keep(plan, ceph),
            |_, _, ceph, status| index::look_after(ceph, status),
            |_, _, ceph, status| room::measure(ceph, status),
            |_, _, ceph, status| election::keep_settling(ceph, status),
            |plan, index, ceph, status| scrub::keep(plan, index, ceph, status),
        ];
        for chore in chores {
            let (plan, ceph, status) = (plan.clone(), ceph.clone(), status.clone());
            thread::spawn(move || {
                loop {
                    chore(&plan, index, &ceph, &status);
                    sleep(POLL_PERIOD);
                }
            });
        }
        let (daemons, log) = (Vec::new(), Box::new(log));
        let watchdog = Watchdog::start(folder, status.clone());
        Ok(Self {
            plan,
            index,
            options,
            ceph,
            status,
            successors,
            daemons,
            watchdog,
            next_look: Instant::now(),
            is_yielding: false,
            log,
            _lock,
        })
    }

    /// The daemons end with the calling thread.
    pub fn serve(mut self) -> ! {
        loop {
            let Err(error) = self.live();
            self.daemons.clear();
            (self.log)(&self.ceph.restores.check().err().unwrap_or(error).to_string());
            if self.ceph.restores.take() {
                // The operator vouched for the disk at another time.
                self.status.change(|status| status.is_trusted = false);
            }
            self.enter(Stage::Starting);
            self.successors = Successors::look_for(&self.plan, self.index);
            sleep(Duration::from_secs(1));
        }
    }

    fn live(&mut self) -> io::Result<Infallible> {
        self.start_monitor()?;
        self.start_osd()?;
        self.wait_until(|node| hold::are_released(&node.ceph).unwrap_or(false))?;
        self.status.change(|status| status.is_trusted = false);
        let next_map = self.status.get().tip.and_then(|tip| tip.next_map(&self.ceph));
        self.status.change(|status| status.next_map = next_map);
        self.start_gateway()?;
        self.enter(Stage::Serving);
        loop {
            self.rest()?;
        }
    }

    fn start_monitor(&mut self) -> io::Result<()> {
        let (index, fsid) = (self.index, self.plan.uuid("cluster"));
        self.make("mon", |ceph, plan| {
            let add = |(index, node)| format!(" --addv {index} [v2:{node}:{MONITOR_PORT}]");
            let monitors: String = plan.nodes.iter().enumerate().map(add).collect();
            let options = "--create --clobber --set-min-mon-release 16 --enable-all-features";
            ceph.run(&format!("monmaptool {options} --fsid {fsid}{monitors} monmap"))?;
            ceph.run(&format!("ceph-mon --mkfs -i {index} --monmap monmap --mon-data mon.new"))
        })?;
        let freshness = self.ceph.freshness()?;
        let at_gate = Stage::MonitorAtGate(freshness);
        let mut has_successors = std::mem::take(&mut self.successors.of_monitor).load(Relaxed);
        // A backup may have no mark, and may have been copied over a folder that has another.
        if freshness != Freshness::default()
            && let Some(time) = self.ceph.stored_creation_time()?
            && self.status.get().lineage != Some(lineage_of(time.as_bytes()))
        {
            self.mark(time)?;
            // Those that were seen may be of another store.
            has_successors = false;
        }
        let tip = Tip::read(&self.ceph, freshness);
        self.status.change(|status| (status.tip, status.next_map) = (tip, None));
        if !self.status.get().is_trusted {
            let witness = if has_successors { Witness::Quorum } else { self.pass_gate(at_gate)? };
            self.stay_out_if_forked(&witness)?;
        }
        self.enter(Stage::MonitorAdmitted);
        self.start("ceph-mon", format!("-i {index} --keyring mon/keyring"), None)?;
        self.wait_until(|node| node.ceph.quorum().is_some())?;
        while self.status.get().lineage.is_none() {
            match self.ceph.creation_time() {
                Some(time) => self.mark(time)?,
                None => self.rest()?,
            }
        }
        Ok(())
    }

    /// Only the operator can say which history is wanted, and the proof may not be had a second time.
    fn stay_out_if_forked(&mut self, witness: &Witness) -> io::Result<()> {
        let tip = self.status.get().tip.or_else(|| match witness {
            Witness::Quorum => Tip::read_from_osd(&self.ceph),
            Witness::Nodes(_) => None,
        });
        if tip.is_some_and(|it| history::has_forked(&self.ceph, it, witness)) {
            (self.log)(&Condition::Forked.to_string());
            self.status.change(|it| (it.stage, it.has_forked) = (Stage::Starting, true));
            self.wait_until(|_| false)?;
        }
        Ok(())
    }

    /// Notes which store the folder belongs to.
    fn mark(&self, creation_time: String) -> io::Result<()> {
        let lineage = Some(lineage_of(creation_time.as_bytes()));
        private::write(&self.ceph.folder.join(CREATED), creation_time + "\n")?;
        self.status.change(|status| status.lineage = lineage);
        Ok(())
    }

    fn pass_gate(&mut self, at_gate: Stage) -> io::Result<Witness> {
        self.enter(at_gate);
        loop {
            match self.look_from_gate(at_gate).and_then(|_| self.look_from_gate(at_gate)) {
                Some(views) if gate::has_quorum_without(self.index, &views) => {
                    return Ok(Witness::Quorum);
                }
                Some(views) => return Ok(Witness::Nodes(views)),
                None => self.rest()?,
            }
        }
    }

    /// Returns what it saw, if that admits the monitor.
    fn look_from_gate(&self, at_gate: Stage) -> Option<Vec<Option<View>>> {
        let (mut views, mut ours) = (self.plan.views(Question::Monitor), View::default());
        (ours.status.stage, ours.status.lineage) = (at_gate, self.status.get().lineage);
        views[self.index] = Some(ours);
        let is_admitted = gate::admits_monitor(self.index, &views);
        let stage = if is_admitted { Stage::MonitorAnnounced } else { at_gate };
        self.status.change(|status| status.stage = stage);
        is_admitted.then_some(views)
    }

    fn start_osd(&mut self) -> io::Result<()> {
        let (index, uuid) = (self.index, self.plan.uuid(&format!("osd.{}", self.index)));
        self.make("osd", |ceph, _| {
            let options = "--no-mon-config --osd-data osd.new";
            ceph.run(&format!("ceph-osd --mkfs -i {index} --osd-uuid {uuid} {options}"))?;
            // With no seal, the start only takes longer.
            seal::put(&ceph.folder, &ceph.folder.join("osd.new/block")).ok();
            Ok(Vec::new())
        })?;
        self.ceph.grow_disk(room::file_bytes(self.options.disk_bytes))?;
        if !self.insist(Ceph::osd_map)?.has(index) {
            self.insist(|ceph| ceph.run(&format!("ceph osd new {uuid} {index}")))?;
        }
        // While its last run counts as up, the monitors don't believe how full the OSD says it is.
        self.insist(|ceph| ceph.run(&format!("ceph osd down {index}")))?;
        let give_up = Instant::now() + SUPERSEDING_TIME;
        self.wait_at_gate(|nodes| {
            let is_returning = |it: &&Status| it.stage < Stage::CaughtUp;
            nodes.iter().flatten().filter(is_returning).count() > 1 || Instant::now() > give_up
        })?;
        if !self.is_exempt() {
            self.enter(Stage::OsdAtGate);
            self.wait_at_gate(gate::admits_osd)?;
        }
        let must_peer = !self.is_exempt();
        if must_peer {
            self.enter(Stage::OsdPeering);
            self.insist(hold::take)?;
        }
        let warn = |error: &_| (self.log)(&format!("the OSD's disk can't be watched: {error}"));
        let disk = Disk::watch(&self.ceph.folder).inspect_err(warn).ok();
        self.doubt_or_seal(disk.as_ref())?;
        if let Some(Disk { stamp, .. }) = &disk {
            self.status.set_stamp(stamp);
            if !stamp.holds_writes {
                (self.log)("without seccomp, the OSD's disk is stamped only once a second");
            }
        }
        self.start("ceph-osd", format!("-i {index}"), disk)?;
        self.wait_until(|node| {
            !must_peer || gate::have_peered(&node.plan.views(Question::Daemons))
        })?;
        self.enter(Stage::CaughtUp);
        // Nobody needs to look for successors any more.
        self.successors.of_osd = Arc::default();
        self.wait_until(|node| node.ceph.osd_epoch().is_some())
    }

    /// A disk in doubt has no seal, so every start doubts it until it has been scrubbed.
    fn doubt_or_seal(&self, disk: Option<&Disk>) -> io::Result<()> {
        let doubt = Some(u64::from_le_bytes(crate::random()?));
        let doubt = doubt.filter(|_| !disk.is_some_and(|it| it.was_sealed));
        if doubt.is_some() {
            (self.log)("its disk may be a copy, and doesn't count until all of it has been read");
        }
        self.status.change(|status| status.doubt = doubt);
        let status = self.status.clone();
        // With no seal, the next start only takes longer.
        disk.map(|disk| disk.keep_sealed(move || status.get().doubt.is_none()));
        Ok(())
    }

    /// The first node sets a new store up, and the others wait for that.
    fn start_gateway(&mut self) -> io::Result<()> {
        let (plan, index) = (self.plan.clone(), self.index);
        let sets_up = index == 0 && !self.insist(setup::is_done)?;
        if sets_up {
            self.insist(|ceph| setup::make_pools_and_users(ceph, &plan))?;
        } else if index > 0 {
            let is_first_serving =
                || plan.ask(0, Question::Status).is_ok_and(|it: Status| it.stage == Stage::Serving);
            // Each look starts one of Ceph's tools, which slows the first node if they share a machine.
            let mut rests = 25;
            while !self.insist(setup::is_done)? {
                (0..rests).take_while(|_| !is_first_serving()).try_for_each(|_| self.rest())?;
                rests = 300;
            }
        }
        self.start("radosgw", format!("--name {GATEWAY}"), None)?;
        self.wait_until(|_| TcpStream::connect((plan.nodes[index], GATEWAY_PORT)).is_ok())?;
        let scheme = if self.options.tls.is_some() { "https" } else { "http" };
        if sets_up {
            self.insist(|ceph| setup::make_bucket(ceph, &plan, index, scheme))?;
        }
        Ok(())
    }

    fn start(
        &mut self,
        program: &'static str,
        arguments: String,
        disk: Option<Disk>,
    ) -> io::Result<()> {
        let daemon = Daemon::start(&self.ceph, program, arguments, disk)?;
        self.watchdog.guard(&daemon);
        self.daemons.push(daemon);
        Ok(())
    }

    /// Unless the daemon's folder is there, has `format` fill `NAME.new`, which then gets the name.
    fn make(
        &self,
        name: &str,
        format: impl FnOnce(&Ceph, &Plan) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        let folder = self.ceph.folder.join(name);
        if !folder.exists() {
            let draft = folder.with_extension("new");
            fs::remove_dir_all(&draft).ok();
            fs::create_dir(&draft)?;
            format(&self.ceph, &self.plan)?;
            draft.read_dir()?.try_for_each(|entry| File::open(entry?.path())?.sync_all())?;
            File::open(&draft)?.sync_all()?;
            fs::rename(draft, folder)?;
            File::open(&self.ceph.folder)?.sync_all()?;
        }
        Ok(())
    }

    fn wait_at_gate(&mut self, admits: impl Fn(&[Option<Status>]) -> bool) -> io::Result<()> {
        self.wait_until(|node| node.is_exempt() || admits(&node.plan.statuses()))
    }

    /// Whether it may start its OSD whatever the other nodes do from now on.
    fn is_exempt(&self) -> bool {
        self.successors.of_osd.load(Relaxed) || self.status.get().is_trusted
    }

    fn wait_until(&mut self, mut is_so: impl FnMut(&Self) -> bool) -> io::Result<()> {
        while !is_so(self) {
            self.rest()?;
        }
        Ok(())
    }

    /// Repeats `step` while it fails, as it does whenever the monitors have no quorum.
    fn insist<T>(&mut self, step: impl Fn(&Ceph) -> io::Result<T>) -> io::Result<T> {
        loop {
            match step(&self.ceph) {
                Ok(done) => return Ok(done),
                Err(error) => (self.log)(&error.to_string()),
            }
            self.rest()?;
        }
    }

    /// Fails if a daemon has ended, or the machine has gone back. Keeps them all paused while the node yields.
    fn rest(&mut self) -> io::Result<()> {
        sleep(POLL_PERIOD);
        self.ceph.restores.check()?;
        self.daemons.iter_mut().try_for_each(Daemon::check)?;
        if self.watchdog.has_paused() {
            (self.log)("its disk hung, and its monitor and its OSD were paused until it answered");
        }
        let peer = self.status.get().yields_to;
        if peer.is_some() != self.is_yielding {
            let yielding = peer.map(|peer| Condition::Yielding(peer).to_string());
            (self.log)(&yielding.unwrap_or("taking part again".into()));
        }
        if peer.is_some() || self.is_yielding {
            let signal = if peer.is_some() { Signal::STOP } else { Signal::CONT };
            self.daemons.iter().try_for_each(|daemon| daemon.process.signal(signal))?;
        }
        self.is_yielding = peer.is_some();
        if !self.is_yielding && Instant::now() >= self.next_look {
            self.restart_stranded_daemons()?;
            self.next_look = Instant::now() + daemon::LOOK_PERIOD;
        }
        Ok(())
    }

    fn restart_stranded_daemons(&mut self) -> io::Result<()> {
        let members = self.ceph.quorum().into_iter().flat_map(|quorum| quorum.members);
        let quorum: Vec<_> = members.filter_map(|it| self.plan.nodes.get(it).copied()).collect();
        for daemon in &mut self.daemons {
            daemon.finish_restart(&self.ceph)?;
            if daemon.is_stranded(&quorum) {
                (self.log)(&format!("{} has lost the monitors, and starts again", daemon.program));
                daemon.restart(&self.ceph)?;
                self.watchdog.guard(daemon);
            }
        }
        Ok(())
    }

    fn enter(&self, stage: Stage) {
        (self.log)(&stage.to_string());
        self.status.change(|status| status.stage = stage);
    }
}

impl Successors {
    fn look_for(plan: &Plan, index: usize) -> Self {
        let search = |is_found_now: fn(&Plan, usize) -> bool| {
            let is_found = Arc::<AtomicBool>::default();
            let (plan, flag) = (plan.clone(), Arc::downgrade(&is_found));
            thread::spawn(move || {
                while let Some(flag) = flag.upgrade() {
                    if is_found_now(&plan, index) {
                        return flag.store(true, Relaxed);
                    }
                    sleep(SUCCESSOR_POLL_PERIOD);
                }
            });
            is_found
        };
        Self { of_monitor: search(has_monitor_successors), of_osd: search(has_osd_successors) }
    }
}

fn has_monitor_successors(plan: &Plan, index: usize) -> bool {
    let views = plan.views(Question::Monitor);
    // Its own answer says which store it belongs to.
    views[index].is_some() && gate::has_quorum_without(index, &views)
}

/// Views are much work for every daemon, so none is taken while the stages alone rule it out.
fn has_osd_successors(plan: &Plan, index: usize) -> bool {
    let has_caught_up =
        |node| plan.ask(node, Question::Status).is_ok_and(|it: Status| it.stage >= Stage::CaughtUp);
    (0..plan.nodes.len()).filter(|&node| node != index).all(has_caught_up) && {
        let views = plan.views(Question::Daemons);
        views[index].is_some() && gate::is_superseded(index, &views)
    }
}

/// Only the digits count, since Ceph might one day write the time in another way.
fn read_lineage(folder: &Path) -> io::Result<Option<u64>> {
    match fs::read(folder.join(CREATED)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        time => Ok(Some(lineage_of(&time?))),
    }
}

fn lineage_of(creation_time: &[u8]) -> u64 {
    let add = |number: u64, digit: u8| number.wrapping_mul(10).wrapping_add((digit - b'0').into());
    creation_time.iter().copied().filter(u8::is_ascii_digit).take(20).fold(0, add)
}

/// Locks the folder, and makes it private. Fails unless it is empty, or marked with `identity`.
fn claim(folder: &Path, identity: &str) -> io::Result<File> {
    let is_ours = |folder: &Directory| folder.read(OWNER).is_ok_and(|it| it == identity.as_bytes());
    let refusal = |why| io::Error::other(format!("{} {why}", folder.display()));
    let directory = private::folder(folder, is_ours).map_err(|error| match error.kind() {
        io::ErrorKind::DirectoryNotEmpty => refusal("is not empty, and is not this node's folder"),
        _ => error,
    })?;
    let lock = File::open(folder)?;
    lock.try_lock().map_err(|_| refusal("is in use by a node that is running"))?;
    if !is_ours(&directory) {
        private::write(&folder.join(OWNER), identity)?;
    }
    Ok(lock)
}
