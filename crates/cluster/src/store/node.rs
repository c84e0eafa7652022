//! One node of the store: takes its daemons through the gate, and again whenever one of them ends.

use std::convert::Infallible;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::TcpStream;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use super::ceph::Ceph;
use super::configuration::{self, COPIES, GATEWAY, MIN_COPIES};
use super::plan::{GATEWAY_PORT, MONITOR_PORT, Plan};
use super::status::{Stage, Status};
use super::{gate, require_programs, setup};
use crate::{Process, write_private};

const POLL_PERIOD: Duration = Duration::from_millis(200);
const WATCH_PERIOD: Duration = Duration::from_millis(500);
/// Holds the identity of the node whose folder it is.
const OWNER: &str = "tidelock-node";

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
    status: Arc<Mutex<Status>>,
    daemons: Vec<Process>,
    log: Box<dyn Fn(&str) + Send>,
    _lock: File,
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
        let ceph = Ceph { folder: folder.canonicalize()? };
        write_private(&folder.join("keyring"), &configuration::keyring(&plan))?;
        fs::write(folder.join("ceph.conf"), configuration::ceph_conf(&plan, index, &options))?;
        let status = Arc::<Mutex<Status>>::default();
        plan.publish(index, status.clone())?;
        let watched = (plan.clone(), ceph.clone(), status.clone());
        thread::spawn(move || watch(&watched.0, &watched.1, &watched.2));
        let (daemons, log) = (Vec::new(), Box::new(log));
        Ok(Self { plan, index, options, ceph, status, daemons, log, _lock })
    }

    /// The daemons end with the calling thread.
    pub fn serve(mut self) -> ! {
        loop {
            let Err(error) = self.live();
            self.daemons.clear();
            (self.log)(&error.to_string());
            self.enter(Stage::Starting);
            sleep(Duration::from_secs(1));
        }
    }

    fn live(&mut self) -> io::Result<Infallible> {
        self.start_monitor()?;
        self.start_osd()?;
        let is_trusted = std::mem::take(&mut self.options.is_trusted);
        self.enter(Stage::CaughtUp);
        self.wait_until(|node| release_pools(&node.plan, &node.ceph, is_trusted).unwrap_or(false))?;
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
        self.enter(Stage::MonitorAtGate(self.ceph.freshness()?));
        self.wait_at_gate(|nodes| gate::admits_monitor(index, nodes))?;
        self.enter(Stage::MonitorAdmitted);
        self.daemons
            .push(self.ceph.start("ceph-mon", &format!("-i {index} --keyring mon/keyring"))?);
        self.wait_until(|node| node.status().is_in_quorum)
    }

    fn start_osd(&mut self) -> io::Result<()> {
        let (index, uuid) = (self.index, self.plan.uuid(&format!("osd.{}", self.index)));
        self.make("osd", |ceph, _| {
            let options = "--no-mon-config --osd-data osd.new";
            ceph.run(&format!("ceph-osd --mkfs -i {index} --osd-uuid {uuid} {options}"))
        })?;
        if !self.insist(Ceph::osd_map)?.has(index) {
            self.insist(|ceph| ceph.run(&format!("ceph osd new {uuid} {index}")))?;
        }
        self.insist(|ceph| ceph.run(&format!("ceph osd set-group noup {index}")))?;
        self.insist(|ceph| ceph.run(&format!("ceph osd down {index}")))?;
        self.daemons.push(self.ceph.start("ceph-osd", &format!("-i {index}"))?);
        self.wait_until(|node| node.ceph.osd_state().is_some_and(|(it, _)| it != "initializing"))?;
        self.enter(Stage::OsdAtGate);
        self.wait_at_gate(gate::admits_osd)?;
        if self.options.is_trusted {
            return self
                .insist(|ceph| ceph.run(&format!("ceph osd unset-group noup {index}")).map(drop));
        }
        self.enter(Stage::OsdPeering);
        self.insist(|ceph| ceph.demand_copies(COPIES))?;
        self.insist(|ceph| ceph.run(&format!("ceph osd unset-group noup {index}")))?;
        // One look is not atomic: a peer may go down or come up between the map and the states.
        while !(0..2).all(|_| self.has_peered().unwrap_or(false)) {
            // A node that decided to release the pools, and then stalled, may do so late.
            self.insist(|ceph| ceph.demand_copies(COPIES))?;
            self.rest()?;
        }
        Ok(())
    }

    /// Whether every OSD is up, and ours has agreed with the others on each placement group since.
    fn has_peered(&self) -> Option<bool> {
        self.ceph.osd_state().filter(|(state, _)| state == "active")?;
        let map = self.ceph.osd_map().ok()?;
        let (state, epoch) = self.ceph.osd_state()?;
        let is_settled = |state: &String| {
            let kinds = ["Started/Primary/Active/", "Started/ReplicaActive/", "Started/Stray"];
            kinds.iter().any(|it| state.starts_with(it))
                && !state.ends_with("/Activating")
                && (!state.ends_with("Stray") || self.plan.nodes.len() as u64 > COPIES)
        };
        let are_all_up = (0..self.plan.nodes.len()).all(|index| map.is_up(index));
        let is_current = state == "active" && epoch >= map.epoch;
        Some(are_all_up && is_current && self.ceph.placement_group_states()?.iter().all(is_settled))
    }

    /// The first node sets a new store up, and the others wait for that.
    fn start_gateway(&mut self) -> io::Result<()> {
        let (plan, index) = (self.plan.clone(), self.index);
        let sets_up = index == 0 && !self.insist(setup::is_done)?;
        if sets_up {
            self.insist(|ceph| setup::make_pools_and_keys(ceph, &plan))?;
        } else if index > 0 {
            let is_first_serving =
                || plan.statuses()[0].is_some_and(|it| it.stage == Stage::Serving);
            while !self.insist(setup::is_done)? {
                (0..25).take_while(|_| !is_first_serving()).try_for_each(|_| self.rest())?;
            }
        }
        self.daemons.push(self.ceph.start("radosgw", &format!("--name {GATEWAY}"))?);
        self.wait_until(|_| TcpStream::connect((plan.nodes[index], GATEWAY_PORT)).is_ok())?;
        let scheme = if self.options.tls.is_some() { "https" } else { "http" };
        if sets_up {
            self.insist(|ceph| setup::make_bucket(ceph, &plan, index, scheme))?;
        }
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
        self.wait_until(|node| node.options.is_trusted || admits(&node.plan.statuses()))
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

    /// Fails if a daemon has ended.
    fn rest(&mut self) -> io::Result<()> {
        sleep(POLL_PERIOD);
        self.daemons.iter_mut().try_for_each(Process::check)
    }

    fn enter(&self, stage: Stage) {
        (self.log)(&stage.to_string());
        let mut status = self.status();
        status.stage = stage;
        status.is_in_quorum &= stage > Stage::MonitorAdmitted;
        status.is_clean = false;
    }

    fn status(&self) -> MutexGuard<'_, Status> {
        self.status.lock().expect("no holder panics")
    }
}

/// Keeps the node's status true. Any node releases the pools, since the one that held them may die.
fn watch(plan: &Plan, ceph: &Ceph, status: &Mutex<Status>) -> ! {
    let mut may_be_held = true;
    loop {
        sleep(WATCH_PERIOD);
        let is_in_quorum = ceph.is_in_quorum();
        let is_clean = |state: &String| !state.contains("Primary") || state.ends_with("/Clean");
        let is_clean = ceph.placement_group_states().is_some_and(|it| it.iter().all(is_clean));
        let stage = {
            let mut status = status.lock().expect("no holder panics");
            *status = Status { stage: status.stage, is_in_quorum, is_clean };
            status.stage
        };
        let nodes = plan.statuses();
        if nodes.iter().flatten().any(|node| node.stage == Stage::OsdPeering) {
            may_be_held = true;
        } else if may_be_held && is_in_quorum && stage >= Stage::CaughtUp {
            may_be_held = !release_pools(plan, ceph, false).unwrap_or(false);
        }
    }
}

/// Returns whether they are free now.
fn release_pools(plan: &Plan, ceph: &Ceph, are_silent_nodes_gone: bool) -> io::Result<bool> {
    let map = ceph.osd_map()?;
    let is_up = |index| map.is_up(index);
    if map.is_held() && gate::releases_pools(&plan.statuses(), are_silent_nodes_gone, is_up) {
        return ceph.demand_copies(MIN_COPIES).map(|()| true);
    }
    Ok(!map.is_held())
}

/// Locks the folder, and marks it as this node's.
fn claim(folder: &Path, identity: &str) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let lock = File::open(folder)?;
    let refusal = |why| io::Error::other(format!("{} {why}", folder.display()));
    lock.try_lock().map_err(|_| refusal("is in use by a node that is running"))?;
    // What has just been copied from a backup would not outlast a power cut.
    rustix::fs::syncfs(&lock)?;
    let is_ours =
        |entry: fs::DirEntry| entry.file_name() == OWNER || entry.file_name() == "lost+found";
    if folder.read_dir()?.flatten().all(is_ours) {
        write_private(&folder.join(OWNER), identity)?;
        lock.sync_all()?;
    }
    if fs::read_to_string(folder.join(OWNER)).is_ok_and(|owner| owner == identity) {
        return Ok(lock);
    }
    Err(refusal("is not empty, and is not this node's folder"))
}
