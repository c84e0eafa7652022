//! What Linux keeps for a thread, besides its registers.

use super::seccomp::Sandbox;
use super::{Credentials, futex, rseq};
use crate::prelude::*;
use crate::schedule::Affinity;
use crate::signal::ThreadSignals;
use crate::user::text_of;

pub struct Thread {
    pub pid: Pid,
    pub name: Name,
    pub credentials: Rc<Credentials>,
    pub sandbox: Sandbox,
    pub signals: ThreadSignals,
    pub scheduling: Scheduling,
    /// Cleared and woken when the thread ends.
    pub clear_on_exit: UserPtr<u32>,
    pub robust_list: UserPtr<futex::robust::Head>,
    pub futex: futex::Waiting,
    pub rseq: Option<rseq::Registration>,
    /// See [`rseq::extends_turn`].
    pub rseq_extensions: u8,
    /// The thread that waits in `vfork` until this one execs or ends.
    pub vfork_parent: Option<Tid>,
    pub inspection: Option<Inspection>,
}

/// A stop by `ptrace`. It lasts for as long as the thread has this.
#[derive(Clone, Copy)]
pub struct Inspection {
    pub by: Pid,
    /// The inspector has yet to learn of the stop by waiting.
    pub is_news: bool,
}

impl Thread {
    pub fn new(pid: Pid, name: Name, credentials: Rc<Credentials>) -> Self {
        Self {
            pid,
            name,
            credentials,
            sandbox: Sandbox::Open,
            signals: ThreadSignals::default(),
            scheduling: Scheduling::default(),
            clear_on_exit: UserPtr::NULL,
            robust_list: UserPtr::NULL,
            futex: futex::Waiting::default(),
            rseq: None,
            rseq_extensions: 0,
            vfork_parent: None,
            inspection: None,
        }
    }
}

/// At most fifteen bytes, padded with NULs.
#[derive(Clone, Copy, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct Name([u8; 16]);

impl Name {
    pub fn new(text: &[u8]) -> Self {
        let (mut name, text) = ([0; 16], text_of(&text[..text.len().min(15)]));
        name[..text.len()].copy_from_slice(text);
        Self(name)
    }

    pub fn of_program(path: &[u8]) -> Self {
        Self::new(path.rsplit(|&byte| byte == b'/').next().unwrap_or(path))
    }

    pub fn text(&self) -> &[u8] {
        text_of(&self.0)
    }
}

/// Kept, inherited and reported, but only the seed decides which thread runs.
#[derive(Clone)]
pub struct Scheduling {
    pub policy: u32,
    pub priority: u32,
    pub nice: i32,
    pub resets_on_fork: bool,
    pub io_priority: u32,
    pub timer_slack_ns: u64,
    /// What it was born with, and goes back to when it asks for a slack of zero.
    pub default_timer_slack_ns: u64,
    pub affinity: Affinity,
}

impl Default for Scheduling {
    fn default() -> Self {
        Self {
            policy: linux_raw_sys::general::SCHED_NORMAL,
            priority: 0,
            nice: 0,
            resets_on_fork: false,
            io_priority: 0,
            timer_slack_ns: Self::USUAL_TIMER_SLACK.as_nanos(),
            default_timer_slack_ns: Self::USUAL_TIMER_SLACK.as_nanos(),
            affinity: Affinity::default(),
        }
    }
}

impl Scheduling {
    pub const USUAL_TIMER_SLACK: Span = Span::from_micros(50);

    /// A real-time thread has none.
    pub fn timer_slack(&self) -> Span {
        if self.priority == 0 { Span::from_nanos(self.timer_slack_ns) } else { Span::ZERO }
    }

    /// The processor that the thread is told it is on: the first that it may use.
    pub fn cpu(&self) -> u32 {
        self.affinity.first_cpu()
    }

    pub fn inherit(&self) -> Self {
        let mut child = Self { resets_on_fork: false, ..self.clone() };
        child.default_timer_slack_ns = self.timer_slack_ns;
        if self.resets_on_fork {
            child.nice = child.nice.max(0);
            if child.priority != 0 {
                (child.policy, child.priority) = (Self::default().policy, 0);
            }
        }
        child
    }
}
