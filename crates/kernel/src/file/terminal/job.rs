//! A terminal's part in job control: the session that it controls, and the group in the foreground.

use linux_raw_sys::general::{CAP_SYS_ADMIN, SI_USER};

use super::{Terminal, Terminals};
use crate::prelude::*;
use crate::signal::{self, Info, Signal};
use crate::task::Process;

#[derive(Clone, Copy)]
pub(super) struct Control {
    pub session: Pid,
    pub foreground: Pid,
}

pub(super) fn terminal_of(terminals: &Terminals, session: Pid) -> Option<Rc<Terminal>> {
    let controls = |terminal: &&Rc<Terminal>| {
        terminal.control.get().is_some_and(|control| control.session == session)
    };
    terminals.0.values().find(controls).cloned()
}

/// The number of the process's terminal, and the group in its foreground.
pub fn controlling(terminals: &Terminals, process: &Process) -> Option<(u32, Pid)> {
    let terminal = terminal_of(terminals, process.session)?;
    Some((terminal.number, terminal.callers_control(process)?.foreground))
}

/// If `leader` leads a session with a terminal, they part. The foreground is told, even if the
/// terminal has hung up before.
pub fn end_session(kernel: &mut Kernel, leader: Pid) {
    if let Some(terminal) = terminal_of(&kernel.terminals, leader) {
        terminal.signal_foreground(kernel, Signal::SIGHUP);
        terminal.control.set(None);
    } else if let Some(group) = kernel.process_of(leader).hung_up_foreground.take() {
        signal::send_to_group(kernel, group, Info::kernel(Signal::SIGHUP));
        signal::send_to_group(kernel, group, Info::kernel(Signal::SIGCONT));
    }
}

impl Terminal {
    /// `None` unless this is the caller's controlling terminal.
    pub(super) fn callers_control(&self, process: &Process) -> Option<Control> {
        let has_left = process.left_terminal_of == Some(process.session);
        self.control.get().filter(|control| control.session == process.session && !has_left)
    }

    /// A session's leader parts the whole session from it, and a member only itself.
    pub(super) fn give_up_control(&self, kernel: &mut Kernel) {
        let (pid, session) = (kernel.pid(), kernel.process().session);
        match pid == session {
            true => {
                let Some(Control { foreground, .. }) = self.control.take() else { return };
                for signal in [Signal::SIGHUP, Signal::SIGCONT] {
                    let info = Info::from_caller(kernel, signal, SI_USER as i32);
                    signal::send_to_group(kernel, foreground, info);
                }
            }
            false => kernel.process().left_terminal_of = Some(session),
        }
    }

    pub(super) fn take_control(&self, kernel: &mut Kernel, steals: bool) -> Result<(), Errno> {
        let (pid, session) = (kernel.pid(), kernel.process().session);
        if pid == session && self.callers_control(kernel.process()).is_some() {
            return Ok(());
        }
        if pid != session
            || self.control.get().is_some() && !(steals && kernel.credentials().can(CAP_SYS_ADMIN))
            || terminal_of(&kernel.terminals, session).is_some()
        {
            return Err(Errno::EPERM);
        }
        self.control.set(Some(Control { session, foreground: kernel.process().group }));
        kernel.process().hung_up_foreground = None;
        for member in kernel.tasks.select(|process| process.session == session) {
            kernel.process_of(member).left_terminal_of = (member != pid).then_some(session);
        }
        Ok(())
    }

    pub(super) fn set_foreground(&self, kernel: &mut Kernel, group: i32) -> Result<(), Errno> {
        let session = self.callers_control(kernel.process()).ok_or(Errno::ENOTTY)?.session;
        let foreground = Pid(kernel.view().find(u32::try_from(group).map_err(|_| Errno::EINVAL)?));
        let member = kernel
            .tasks
            .processes()
            .find(|(pid, process)| process.group == foreground || *pid == foreground);
        if member.ok_or(Errno::ESRCH)?.1.session != session {
            return Err(Errno::EPERM);
        }
        self.control.set(Some(Control { session, foreground }));
        Ok(())
    }

    pub(super) fn signal_foreground(&self, kernel: &mut Kernel, signal: Signal) {
        if let Some(control) = self.control.get() {
            signal::send_to_group(kernel, control.foreground, Info::kernel(signal));
        }
    }

    pub(super) fn hang_up(&self, kernel: &mut Kernel) {
        if let Some(Control { session, foreground }) = self.control.take() {
            if let Some(leader) = kernel.tasks.process_mut(session) {
                leader.hung_up_foreground = Some(foreground);
            }
            signal::send_to_process(kernel, session, Info::kernel(Signal::SIGHUP));
            signal::send_to_process(kernel, session, Info::kernel(Signal::SIGCONT));
        }
    }

    /// A caller in the background gets `signal` with all its group, and tries again afterwards.
    pub(super) fn require_foreground(&self, kernel: &mut Kernel, signal: Signal) -> Result<()> {
        let group = kernel.process().group;
        if self.callers_control(kernel.process()).is_none_or(|control| control.foreground == group)
        {
            return Ok(());
        }
        let is_deaf = kernel.process().signals.ignores(signal)
            || kernel.thread().signals.mask.contains(signal);
        if is_deaf && signal == Signal::SIGTTOU {
            return Ok(());
        }
        if is_deaf || signal::job::is_orphaned(&kernel.tasks, group) {
            return Err(Errno::EIO.into());
        }
        signal::send_to_group(kernel, group, Info::kernel(signal));
        kernel.wake_at(kernel.now + Span::from_millis(1));
        Err(Error::Block(Interruption::Restarts))
    }
}
