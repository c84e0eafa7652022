//! What the threads of a process share.

use linux_raw_sys::general as linux;

use super::{Credentials, Descriptors, History, Limits, Thread, View};
use crate::prelude::*;
use crate::signal::timer::Timers;
use crate::signal::{ProcessSignals, Signal};
use crate::time::Clock;

pub struct Process {
    pub descriptors: Descriptors,
    /// Names its table of descriptors, which is what owns record locks.
    pub table_id: u64,
    /// Names its list of `SEM_UNDO` operations, once it has one. `CLONE_SYSVSEM` shares it.
    pub undo_list: Option<Rc<u64>>,
    pub limits: Limits,
    pub signals: ProcessSignals,
    pub timers: Timers,
    /// Oldest first.
    pub threads: Vec<Tid>,
    /// `/proc` goes on showing it, as a zombie, for as long as it shows the process.
    pub ended_main_thread: Option<Box<Thread>>,
    /// Those that one of its threads last set. They decide who may send it signals.
    pub credentials: Rc<Credentials>,

    pub parent: Pid,
    pub parent_thread: Tid,
    /// Its parent is its container's process 1 only because it is an orphan.
    pub is_adopted: bool,
    pub view: View,
    pub group: Pid,
    pub session: Pid,
    /// The place in the plan of the process from which this one descends.
    pub origin: u32,
    pub owner: Owner,
    /// What the parent gets when this process ends.
    pub exit_signal: Option<Signal>,
    /// What this process gets when `parent_thread` ends.
    pub parent_death_signal: Option<Signal>,
    /// Announces changes in this process and in its children.
    pub channel: Channel,

    pub life: Life,
    /// By a signal.
    pub is_stopped: bool,
    /// The signal of a stop that some thread has yet to leave its call for.
    pub stopping: Option<Signal>,
    /// By a fault, which no program can see or undo.
    pub is_paused: bool,
    /// When the latest stall of one of its threads ends.
    pub stalled_until: Instant,
    /// A stop or a continuation that the parent has not yet waited for.
    pub unreported: Option<Change>,

    /// The path by which the program was started.
    pub program: Rc<str>,
    /// On the monotonic clock.
    pub started: Span,
    /// What its threads and programs that have ended have used.
    pub ended: super::Usage,
    /// The same for the children that it has waited for, and theirs.
    pub children: super::Usage,
    pub latest_input: Option<InputRead>,
    /// The session whose terminal it has given up with `TIOCNOTTY`, or was forked too early to inherit.
    pub left_terminal_of: Option<Pid>,
    /// For a session's leader whose terminal has hung up, the group that was in the foreground.
    pub hung_up_foreground: Option<Pid>,
    pub notes: Notes,
    pub has_execed: bool,
    pub history: History,
    /// A hash of the arguments with which it has execed.
    pub command: Option<u64>,
    /// When a child last ended, and the command that it stands for.
    pub last_child: Option<(Instant, u64)>,
    pub is_subreaper: bool,
    pub is_dumpable: bool,
    pub are_huge_pages_off: bool,
    pub personality: u32,
    /// The `membarrier` commands for which it has registered.
    pub barriers: u32,
}

/// For whom a process runs. It has that from its birth, and hands it down. All have the settings of their origin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    /// The present start of a process of the scenario.
    Service,
    /// The try of a readiness probe that began with this process.
    Probe(Pid),
    /// A command that a guest has ordered.
    Order,
    /// The command of an `exec` order that began with this process.
    Exec(Pid),
    /// The command of `tidelock shell`.
    Shell,
}

impl Owner {
    /// Whether its processes are confined, paused and killed with their service.
    pub fn is_of_service(self) -> bool {
        matches!(self, Self::Service | Self::Probe(_) | Self::Exec(_))
    }
}

/// Settings in `/proc/PID` that children inherit, of which the last two change nothing on a host with no
/// core files or auditing.
#[derive(Clone, Copy)]
pub struct Notes {
    pub oom_adjustment: i32,
    /// To go below this takes `CAP_SYS_RESOURCE`.
    pub min_oom_adjustment: i32,
    pub core_dump_filter: u32,
    pub login_uid: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Alive,
    /// It will run no more of its own code, but has yet to be taken apart.
    Dying(Change),
    Zombie(Change),
}

/// What a parent can learn by waiting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Change {
    Exited(u8),
    Killed(Signal),
    Stopped(Signal),
    Continued,
}

/// A process's latest read of one of the run's inputs.
#[derive(Clone)]
pub struct InputRead {
    pub file: FileId,
    /// The inode number, since another file may get that id.
    pub number: u64,
    /// Where the inputs have those bytes, and some that it read just before them.
    pub bytes: core::ops::Range<u64>,
}

impl Process {
    /// Whether it is paused and killed with the process at `place` in the plan.
    pub fn is_of(&self, place: u32) -> bool {
        self.origin == place && self.owner.is_of_service()
    }

    /// A child of `init` with no threads, that leads neither its group nor its session.
    pub fn new(kernel: &mut Kernel, origin: u32, credentials: Rc<Credentials>) -> Self {
        let channel = kernel.waits.channel();
        Self {
            descriptors: Descriptors::default(),
            table_id: channel.number(),
            undo_list: None,
            limits: Limits::default(),
            signals: ProcessSignals::default(),
            timers: Timers::default(),
            threads: Vec::new(),
            ended_main_thread: None,
            credentials,
            parent: Pid::INIT,
            parent_thread: Tid(Pid::INIT.0),
            is_adopted: false,
            view: View::default(),
            group: Pid::first_group(
                kernel.plan.processes.get(origin as usize).map_or(0, |plan| plan.rank),
            ),
            session: Pid::INIT,
            origin,
            owner: Owner::Service,
            exit_signal: Some(Signal::SIGCHLD),
            parent_death_signal: None,
            channel,
            life: Life::Alive,
            is_stopped: false,
            stopping: None,
            is_paused: false,
            stalled_until: Instant::ZERO,
            unreported: None,
            program: Rc::default(),
            started: kernel.clock(Clock::Monotonic),
            ended: Default::default(),
            children: Default::default(),
            latest_input: None,
            left_terminal_of: None,
            hung_up_foreground: None,
            notes: Notes {
                oom_adjustment: 0,
                min_oom_adjustment: 0,
                core_dump_filter: 0x33,
                login_uid: u32::MAX,
            },
            has_execed: false,
            history: History::default(),
            command: None,
            last_child: None,
            is_subreaper: false,
            is_dumpable: true,
            are_huge_pages_off: false,
            personality: 0,
            barriers: 0,
        }
    }

    /// Returns the process that answers for it. To reap an orphan is not to answer for it, so for one that a container's
    /// process 1 has adopted, that is the host's.
    pub fn guardian(&self) -> Pid {
        if self.is_adopted { Pid::INIT } else { self.parent }
    }

    pub fn descriptor_limit(&self) -> usize {
        self.limits.current(linux::RLIMIT_NOFILE) as usize
    }

    pub fn is_alive(&self) -> bool {
        self.life == Life::Alive
    }

    pub fn is_zombie(&self) -> bool {
        matches!(self.life, Life::Zombie(_))
    }

    pub fn can_run(&self) -> bool {
        self.is_alive() && !self.is_suspended()
    }

    pub fn is_suspended(&self) -> bool {
        self.is_stopped || self.is_paused
    }
}

impl Change {
    /// As `wait4` reports it. No core is ever dumped.
    pub fn status_word(self) -> u32 {
        match self {
            Self::Exited(code) => u32::from(code) << 8,
            Self::Killed(signal) => signal.number().into(),
            Self::Stopped(signal) => u32::from(signal.number()) << 8 | 0x7f,
            Self::Continued => 0xffff,
        }
    }
}
