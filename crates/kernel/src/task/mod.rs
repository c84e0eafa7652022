//! The tables of threads and processes. How they begin and end is in `process`.
//!
//! A [`Thread`] is what Linux attaches to the scheduler's saved registers; a [`Process`] is what
//! its threads share. Process 1 is built in (`init.rs`): it is the parent of what the
//! scenario starts and of orphans, and it reaps them at once. A container may have a process 1 of its own (`namespace.rs`).

mod clocks;
mod credentials;
mod descriptors;
pub mod futex;
mod history;
mod init;
pub mod keyrings;
mod limits;
mod namespace;
mod process;
pub mod rseq;
pub mod seccomp;
mod tenants;
mod thread;
mod usage;

use crate::id_map::IdMap;
use crate::prelude::*;
use crate::schedule::Scheduler;

pub use credentials::{Capabilities, Credentials, Ids};
pub use descriptors::{Descriptor, Descriptors};
pub use history::{History, InstalledProgram};
pub use limits::{Limit, Limits};
pub use namespace::View;
pub use process::{Change, InputRead, Life, Notes, Owner, Process};
pub use thread::{Inspection, Name, Scheduling, Thread};
pub use usage::Usage;

/// The Linux that a host says it runs. Later calls and flags are not promised.
pub const RELEASE: &str = "6.1.0-tidelock";
pub const VERSION: &str = "#1 SMP Sat Jan  1 00:00:00 UTC 2000";

pub struct Tasks {
    processes: IdMap<Pid, Process>,
    threads: IdMap<Tid, Thread>,
    init: Option<Box<init::Init>>,
    last_id: u32,
    /// Whether any thread has ever used `seccomp`. If not, calls skip the check.
    has_sandboxes: bool,
    /// Whether any thread has ever set its timer slack. If not, waits skip looking it up.
    has_timer_slack: bool,
    futexes: futex::Futexes,
    keyrings: keyrings::Keyrings,
    names: UtsNames,
    usage: GroupUsage,
}

/// What the host's one control group remembers of its tasks, since the boot.
#[derive(Default)]
pub struct GroupUsage {
    pub ended_threads: Usage,
    pub peak_threads: usize,
    pub peak_bytes: u64,
    /// The most idle time that `/proc` has shown for a processor.
    pub idle_ticks: u64,
}

/// What `uname` reports, of that which can be changed.
pub struct UtsNames {
    pub host: Vec<u8>,
    pub domain: Vec<u8>,
}

impl Tasks {
    pub fn new(host_name: &str, first_id: u32) -> Self {
        Self {
            processes: IdMap::default(),
            threads: IdMap::default(),
            init: None,
            last_id: first_id - 1,
            has_sandboxes: false,
            has_timer_slack: false,
            futexes: futex::Futexes::default(),
            keyrings: keyrings::Keyrings::default(),
            usage: GroupUsage::default(),
            names: UtsNames { host: host_name.into(), domain: b"(none)".into() },
        }
    }

    /// Has new ids follow those of an earlier boot, after a gap.
    pub fn count_on_from(&mut self, earlier: &Self, skipped: u32) {
        self.last_id = earlier.last_id + skipped;
    }

    /// Zombies too.
    pub fn process(&self, pid: Pid) -> Option<&Process> {
        self.processes.get(pid)
    }

    /// Zombies and process 1 too.
    pub fn exists(&self, pid: Pid) -> bool {
        pid == Pid::INIT || self.process(pid).is_some()
    }

    pub fn has_sandboxes(&self) -> bool {
        self.has_sandboxes
    }

    pub fn note_timer_slack(&mut self) {
        self.has_timer_slack = true;
    }

    pub fn names(&mut self) -> &mut UtsNames {
        &mut self.names
    }

    pub fn usage(&mut self) -> &mut GroupUsage {
        &mut self.usage
    }

    /// Those of process 1.
    pub fn init_limits(&self) -> Limits {
        self.init.as_ref().map(|init| init.process.limits.clone()).unwrap_or_default()
    }

    pub fn process_mut(&mut self, pid: Pid) -> Option<&mut Process> {
        self.processes.get_mut(pid)
    }

    pub fn thread(&self, tid: Tid) -> Option<&Thread> {
        self.threads.get(tid)
    }

    /// Also a main thread that has ended, for as long as its process exists.
    pub fn thread_or_zombie(&self, tid: Tid) -> Option<&Thread> {
        self.thread(tid).or_else(|| self.process(Pid(tid.0))?.ended_main_thread.as_deref())
    }

    pub fn thread_mut(&mut self, tid: Tid) -> Option<&mut Thread> {
        self.threads.get_mut(tid)
    }

    pub fn processes(&self) -> impl ExactSizeIterator<Item = (Pid, &Process)> {
        self.processes.iter()
    }

    pub fn threads(&self) -> impl ExactSizeIterator<Item = (Tid, &Thread)> {
        self.threads.iter()
    }

    /// A host has few processes, so children and groups are found by search, not kept in lists.
    pub fn select(&self, is_wanted: impl Fn(&Process) -> bool) -> Vec<Pid> {
        self.processes().filter(|(_, process)| is_wanted(process)).map(|(pid, _)| pid).collect()
    }

    pub fn add_process(&mut self, pid: Pid, process: Process) {
        assert!(!self.exists(pid), "a process's id is in use");
        self.processes.insert(pid, process);
    }

    pub fn remove_process(&mut self, pid: Pid) {
        self.processes.remove(pid);
    }

    pub fn add_thread(&mut self, tid: Tid, thread: impl Into<Box<Thread>>) {
        assert!(self.thread(tid).is_none(), "a thread's id is in use");
        self.threads.insert(tid, thread);
        let threads = self.threads().len();
        self.usage.peak_threads = self.usage.peak_threads.max(threads);
    }

    pub fn remove_thread(&mut self, tid: Tid) -> Box<Thread> {
        self.threads.remove(tid).expect("the thread is live")
    }

    /// Gives a thread another id, under which its children know it too.
    pub fn rename_thread(&mut self, old: Tid, new: Tid) {
        let thread = self.remove_thread(old);
        self.add_thread(new, thread);
        for child in self.processes.values_mut().filter(|child| child.parent_thread == old) {
            child.parent_thread = new;
        }
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        assert!(self.threads.ids().eq(scheduler.threads().map(|(tid, _)| tid)));
        for (pid, process) in self.processes() {
            let own = self.threads().filter(|(_, it)| it.pid == pid).map(|(tid, _)| tid);
            assert!(own.eq(BTreeSet::from_iter(process.threads.clone())), "the threads of {pid:?}");
            assert_eq!(process.is_zombie(), process.threads.is_empty(), "the life of {pid:?}");
            let is_parent_live = self.process(process.parent).is_some_and(|it| !it.is_zombie());
            assert!(is_parent_live || process.parent == Pid::INIT, "{pid:?} has no parent");
        }
        futex::check_invariants(self);
    }

    pub fn unused_id(&mut self) -> u32 {
        loop {
            self.last_id = if self.last_id + 1 < Pid::END { self.last_id + 1 } else { Pid::FIRST };
            let id = Pid(self.last_id);
            let names = |(pid, process): (Pid, &Process)| [pid, process.group, process.session];
            if self.thread(Tid(id.0)).is_none()
                && !self.processes().any(|it| names(it).contains(&id))
            {
                return id.0;
            }
        }
    }
}

impl Kernel {
    /// The caller's.
    pub(crate) fn process(&mut self) -> &mut Process {
        self.process_of(self.pid())
    }

    pub(crate) fn process_of(&mut self, pid: Pid) -> &mut Process {
        if pid == Pid::INIT {
            return &mut self.init().process;
        }
        self.tasks.process_mut(pid).expect("the process is live")
    }

    /// The caller.
    pub(crate) fn thread(&mut self) -> &mut Thread {
        self.thread_of(self.tid())
    }

    pub(crate) fn thread_of(&mut self, tid: Tid) -> &mut Thread {
        if tid == Tid::INIT {
            return &mut self.init().thread;
        }
        let Tasks { threads, processes, .. } = &mut self.tasks;
        threads
            .get_mut(tid)
            .or_else(|| processes.get_mut(Pid(tid.0))?.ended_main_thread.as_deref_mut())
            .expect("the thread is live, or a zombie")
    }

    /// The caller's.
    pub(crate) fn credentials(&self) -> &Credentials {
        &self.tasks.thread(self.tid()).expect("the thread is live").credentials
    }

    pub(crate) fn change_credentials(&mut self, change: impl FnOnce(&mut Credentials)) {
        change(Rc::make_mut(&mut self.thread().credentials));
        self.process().credentials = self.thread().credentials.clone();
    }

    /// Returns the command for which the host's process 1 stands to the caller, if the host has an image.
    pub(crate) fn containers_command(&self) -> Option<Pid> {
        let own = self.tasks.process(self.pid()).map(|process| process.origin);
        let started =
            self.tasks.select(|process| process.parent == Pid::INIT && process.is_alive());
        let is_foreign = |pid: Pid| {
            self.plan.is_pod && self.tasks.process(pid).map(|process| process.origin) != own
        };
        let first = started.into_iter().min_by_key(|&pid| (is_foreign(pid), pid));
        first.filter(|_| !self.plan.image.is_empty())
    }

    /// Whether the caller may see the memory and the open files of `pid`: `ptrace_may_access`.
    pub(crate) fn may_look_inside(&self, pid: Pid) -> bool {
        let caller = self.credentials();
        let may_trace = caller.can(linux_raw_sys::general::CAP_SYS_PTRACE);
        let Some(process) = self.tasks.process(pid) else {
            // Init is root's, but in a container it stands for the command.
            return may_trace || pid > Pid::INIT || !self.plan.image.is_empty();
        };
        let other = &*process.credentials;
        let is_only = |ids: Ids, id| [ids.real, ids.effective, ids.saved] == [id; 3];
        pid == self.pid()
            || may_trace
            || process.is_dumpable
                && is_only(other.uid, caller.uid.filesystem)
                && is_only(other.gid, caller.gid.filesystem)
                && other.capabilities.permitted & !caller.capabilities.effective == 0
    }

    /// A suspended thread doesn't run, even if it is woken. It stays in its call, but takes no
    /// wake-up that another thread could use, so it must be woken when it is let go.
    pub(crate) fn set_suspended(&mut self, tid: Tid, is_suspended: bool) {
        if is_suspended {
            self.scheduler.stop_waiting(tid, &mut self.timers, &mut self.waits);
            self.leave_queues(tid);
        }
        self.scheduler.set_suspended(tid, is_suspended);
    }

    /// Takes a thread out of the queues in which it stays from one attempt at a call to the next.
    pub(crate) fn leave_queues(&mut self, tid: Tid) {
        if let Some(thread) = self.tasks.thread_mut(tid) {
            thread.signals.awaited = Default::default();
            futex::dequeue(self, tid);
        }
    }

    /// The thread that a call names, where 0 is the caller.
    pub(crate) fn find_thread(&self, id: i32) -> Result<Tid, Errno> {
        let tid = if id == 0 { self.tid() } else { Tid(self.view().find(id as u32)) };
        (tid == Tid::INIT || self.tasks.thread(tid).is_some()).then_some(tid).ok_or(Errno::ESRCH)
    }

    /// The same for the calls on scheduling, which find a main thread that has ended too.
    pub(crate) fn find_thread_or_zombie(&self, id: i32) -> Result<Tid, Errno> {
        let tid = Tid(self.view().find(id as u32));
        self.find_thread(id)
            .or_else(|gone| self.tasks.thread_or_zombie(tid).map(|_| tid).ok_or(gone))
    }

    /// The process that a call names, by its own id or a thread's, where 0 is the caller's.
    pub(crate) fn find_process(&self, id: i32) -> Result<Pid, Errno> {
        let pid = Pid(self.view().find(id as u32));
        match self.tasks.exists(pid) {
            true => Ok(pid),
            false => self.tasks.thread(self.find_thread(id)?).map(|it| it.pid).ok_or(Errno::ESRCH),
        }
    }
}
