//! Signals.
//!
//! Sending a signal queues it and *alerts* a thread that can take it. Only alerted threads look
//! for signals, at the two points where the scheduler asks: when a call would block, and before a
//! return to the guest. With no thread alerted, both cost one comparison.

mod deliver;
mod event;
mod frame;
mod info;
pub mod job;
mod number;
mod pending;
mod send;
mod stack;
pub mod timer;

use linux_raw_sys::general::SA_NOCLDWAIT;

use crate::platform::Exception;
use crate::prelude::*;
use crate::user::UserMemory;

pub use deliver::{SignalEffect, deliver, force, interrupt, is_interrupted, raise_exception, take};
pub use event::SigEvent;
pub use frame::{interrupted_registers, pop_frame};
pub use info::Info;
pub use number::{DefaultAction, Signal, SignalSet};
use pending::Pending;
pub use send::{
    Target, alert, hand_over, has_room, kill, queued_for, raise, send, send_from_timer,
    send_to_group, send_to_process, withdraw_timer_signal,
};
pub use stack::SigAltStack;

/// What signals ask of `process`.
pub trait FatalSignals {
    /// Ends the caller's process.
    fn die_of(&mut self, signal: Signal);
}

/// What is common to the host.
#[derive(Default)]
pub struct Signals {
    alerted: BTreeSet<Tid>,
}

impl Signals {
    pub fn forget(&mut self, tid: Tid) {
        self.alerted.remove(&tid);
    }
}

/// The kernel's `struct sigaction`.
#[derive(Clone, Copy, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Action {
    pub handler: u64,
    pub flags: u64,
    pub restorer: u64,
    pub mask: SignalSet,
}

impl Action {
    const DEFAULT: u64 = 0;
    const IGNORE: u64 = 1;

    pub fn has(&self, flag: u32) -> bool {
        self.flags & u64::from(flag) != 0
    }
}

#[derive(Default)]
pub struct ProcessSignals {
    actions: BTreeMap<Signal, Action>,
    pub pending: Pending,
    /// Those that anybody but the process itself has ever sent it.
    pub from_others: SignalSet,
    /// It is a container's process 1. What would crash it still does, so that the verdict has the true cause.
    pub is_init: bool,
}

impl ProcessSignals {
    pub fn action(&self, signal: Signal) -> Action {
        self.actions.get(&signal).copied().unwrap_or_default()
    }

    /// Being process 1 no longer saves it, if it leaves `signal` to end it.
    pub fn expose_to(&mut self, signal: Signal) {
        self.is_init &= self.action(signal).handler != Action::DEFAULT
            || !matches!(signal.default_action(), DefaultAction::Terminate | DefaultAction::Crash);
    }

    /// What the kernel itself does with `signal`; `None` if the program has a handler.
    pub fn fate(&self, signal: Signal) -> Option<DefaultAction> {
        let is_spared = || {
            ![Signal::SIGKILL, Signal::SIGSTOP].contains(&signal)
                && (signal.default_action() != DefaultAction::Crash || signal == Signal::SIGQUIT)
        };
        match self.action(signal).handler {
            Action::DEFAULT if self.is_init && is_spared() => Some(DefaultAction::Ignore),
            Action::DEFAULT => Some(signal.default_action()),
            Action::IGNORE => Some(DefaultAction::Ignore),
            _ => None,
        }
    }

    /// Whether the program has asked for that, as opposed to leaving the default.
    pub fn ignores(&self, signal: Signal) -> bool {
        self.action(signal).handler == Action::IGNORE
    }

    pub fn wants_no_zombies(&self) -> bool {
        self.ignores(Signal::SIGCHLD) || self.action(Signal::SIGCHLD).has(SA_NOCLDWAIT)
    }

    pub fn inherit(&self) -> Self {
        Self { actions: self.actions.clone(), ..Self::default() }
    }

    /// The handlers' code is gone, but what is ignored stays so.
    pub fn clear_handlers(&mut self) {
        self.actions.retain(|_, action| {
            *action = Action { handler: action.handler, ..Action::default() };
            action.handler == Action::IGNORE
        });
    }
}

#[derive(Default)]
pub struct ThreadSignals {
    pub mask: SignalSet,
    pub pending: Pending,
    pub alternate: SigAltStack,
    /// What it is blocked in `sigtimedwait` for.
    pub awaited: SignalSet,
    /// The mask to go back to after a call that has its own.
    saved_mask: Option<SignalSet>,
    /// The signal for which a call was cut short. It is off the queues, so that no other thread
    /// takes it and leaves the `EINTR` without a cause.
    claimed: Option<(Info, Action)>,
    /// Every later signal frame shows it, as on Linux.
    pub last_exception: Option<Exception>,
    /// The signal of the handler that it has entered last, unless a handler has returned since.
    entered_handler: Option<Signal>,
}

impl ThreadSignals {
    /// The signal whose handler the thread is inside. To jump out of one unblocks its signal.
    pub fn running_handler(&self) -> Option<Signal> {
        self.entered_handler.filter(|&signal| self.mask.contains(signal))
    }

    pub fn leave_handler(&mut self) {
        self.entered_handler = None;
    }

    pub fn inherit(&self, keeps_stack: bool) -> Self {
        let alternate = if keeps_stack { self.alternate } else { SigAltStack::default() };
        Self { mask: self.mask, alternate, ..Self::default() }
    }
}

pub fn set_action(kernel: &mut Kernel, signal: Signal, action: Action) {
    let signals = &mut kernel.process().signals;
    signals.actions.insert(signal, action);
    if signals.fate(signal) == Some(DefaultAction::Ignore) {
        send::discard(kernel, kernel.pid(), signal.into());
    }
}

/// Of the caller: its own and its process's.
pub fn pending(kernel: &Kernel) -> SignalSet {
    let Some(thread) = kernel.tasks.thread(kernel.tid()) else { return SignalSet::EMPTY };
    let process = kernel.tasks.process(thread.pid).map(|process| process.signals.pending.set());
    thread.signals.pending.set() | process.unwrap_or_default()
}

pub fn set_mask(kernel: &mut Kernel, mask: SignalSet) {
    let mask = mask - SignalSet::UNCATCHABLE;
    let before = core::mem::replace(&mut kernel.thread().signals.mask, mask);
    let pending = pending(kernel);
    if !(pending - mask).is_empty() {
        alert(kernel, kernel.tid());
    }
    if !(pending & (mask - before)).is_empty() {
        hand_over(kernel, kernel.pid());
    }
}

pub fn read_set(user: &UserMemory, set: UserPtr<SignalSet>, bytes: usize) -> Result<SignalSet> {
    if bytes != size_of::<SignalSet>() {
        return Err(Errno::EINVAL.into());
    }
    Ok(user.read(set)?)
}

/// For `ppoll` and its kin: unless `mask` is null, it is in force until the call has returned and
/// the handler that interrupted it, if any, has been entered.
pub fn mask_during_call(kernel: &mut Kernel, mask: UserPtr<SignalSet>, bytes: usize) -> Result<()> {
    if !mask.is_null() && !kernel.call().has_blocked {
        let mask = read_set(&kernel.user, mask, bytes)?;
        replace_mask_during_call(kernel, mask);
    }
    Ok(())
}

fn replace_mask_during_call(kernel: &mut Kernel, mask: SignalSet) {
    let signals = &mut kernel.thread().signals;
    signals.saved_mask.get_or_insert(signals.mask);
    set_mask(kernel, mask);
    alert(kernel, kernel.tid());
}
