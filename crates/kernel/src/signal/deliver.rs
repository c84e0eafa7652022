//! Taking a signal off its queue and acting on it, as the thread that it is for.

use linux_raw_sys::general::{SA_NODEFER, SA_RESETHAND, SA_RESTART};
use tidelock_protocol::record::Event;

use super::{Action, DefaultAction, FatalSignals, Info, Signal, SignalSet, Target, frame, job};
use crate::platform::Exception;
use crate::prelude::*;
use crate::task;

/// What becomes of a call that would block.
pub enum SignalEffect {
    Wait,
    /// It returns `EINTR`.
    Fail,
    /// The thread goes back to before its `syscall` instruction.
    Restart,
    /// The process is stopping. What becomes of the call is decided when it is continued.
    Stop,
}

/// Asked whenever the current thread's call would block.
pub fn interrupt(kernel: &mut Kernel, interruption: Interruption) -> SignalEffect {
    if !is_alerted(kernel) {
        return SignalEffect::Wait;
    }
    if !kernel.process().is_alive() {
        return SignalEffect::Restart;
    }
    if interruption == Interruption::Killable {
        return SignalEffect::Wait;
    }
    match (claim(kernel), interruption) {
        (None, _) if !kernel.process().is_stopped => SignalEffect::Wait,
        (None, Interruption::Fails) => SignalEffect::Fail,
        (None, _) => SignalEffect::Stop,
        (Some(_), Interruption::Restarts) => SignalEffect::Restart,
        (Some(action), Interruption::Restartable) if action.has(SA_RESTART) => {
            SignalEffect::Restart
        }
        (Some(_), _) => SignalEffect::Fail,
    }
}

/// For a call that has something to do when it is interrupted, such as returning a short
/// count. If this is true, returning [`Error::Block`] doesn't block.
pub fn is_interrupted(kernel: &mut Kernel) -> bool {
    is_alerted(kernel) && (claim(kernel).is_some() || kernel.process().is_stopped)
}

/// Called before every return to the guest. If it acts it returns true, and is asked again.
#[inline]
pub fn deliver(kernel: &mut Kernel) -> bool {
    is_alerted(kernel) && deliver_one(kernel)
}

#[inline]
fn is_alerted(kernel: &Kernel) -> bool {
    kernel.signals.alerted.contains(&kernel.tid())
}

fn deliver_one(kernel: &mut Kernel) -> bool {
    let signals = &mut kernel.thread().signals;
    if signals.claimed.is_none()
        && let Some(mask) = signals.saved_mask.take()
    {
        super::set_mask(kernel, mask);
    }
    claim(kernel);
    let Some((info, action)) = kernel.thread().signals.claimed.take() else {
        if !kernel.process().can_run() {
            job::update_threads(kernel, kernel.pid());
            return true;
        }
        kernel.signals.forget(kernel.tid());
        return false;
    };
    let (process, thread) = (kernel.pid().0, kernel.tid().0);
    kernel.record_event(Event::Signal { process, thread, number: info.signal().number() });
    match action.handler {
        Action::DEFAULT => kernel.die_of(info.signal()),
        _ => enter_handler(kernel, info, action),
    }
    true
}

/// Sets aside the next signal that runs a handler or kills. On the way it drops those that are
/// ignored, and begins a stop.
fn claim(kernel: &mut Kernel) -> Option<Action> {
    while kernel.thread().signals.claimed.is_none() && kernel.process().can_run() {
        let wanted = !kernel.thread().signals.mask;
        let info = take(kernel, wanted)?;
        let signals = &mut kernel.process().signals;
        let action = signals.action(info.signal());
        match signals.fate(info.signal()) {
            Some(DefaultAction::Ignore) => {}
            Some(DefaultAction::Stop) => job::stop(kernel, kernel.pid(), info.signal()),
            _ => {
                if action.has(SA_RESETHAND) {
                    signals.actions.insert(info.signal(), Action { handler: 0, ..action });
                }
                kernel.thread().signals.claimed = Some((info, action));
            }
        }
    }
    kernel.thread().signals.claimed.map(|(_, action)| action)
}

/// Takes one of `wanted` off the caller's queue, or else off its process's.
pub fn take(kernel: &mut Kernel, wanted: SignalSet) -> Option<Info> {
    let own = kernel.thread().signals.pending.pop(wanted);
    let (mut info, timer) = own.or_else(|| kernel.process().signals.pending.pop(wanted))?;
    super::timer::on_signal_taken(kernel, &mut info, timer);
    Some(info)
}

fn enter_handler(kernel: &mut Kernel, info: Info, action: Action) {
    let signals = &mut kernel.thread().signals;
    let mut mask = signals.mask | action.mask;
    let mask_after = signals.saved_mask.take().unwrap_or(signals.mask);
    if !action.has(SA_NODEFER) {
        mask |= info.signal();
    }
    if task::rseq::notify_resume(kernel).is_ok()
        && frame::push(kernel, info, action, mask_after).is_ok()
    {
        super::set_mask(kernel, mask);
    } else if info.signal() == Signal::SIGSEGV {
        kernel.die_of(Signal::SIGSEGV);
    } else {
        force(kernel, Info::kernel(Signal::SIGSEGV));
    }
}

/// An instruction of the current thread has faulted.
pub fn raise_exception(kernel: &mut Kernel, exception: &Exception) {
    let signal = Signal::new(exception.signal).unwrap_or(Signal::SIGSEGV);
    kernel.thread().signals.last_exception = Some(*exception);
    force(kernel, Info::new(signal, exception.code, [exception.address, 0, 0, 0]));
}

/// The thread can't go on without taking this, so blocking or ignoring it is fatal.
pub fn force(kernel: &mut Kernel, info: Info) {
    let (signal, mask) = (info.signal(), kernel.thread().signals.mask);
    if mask.contains(signal) || kernel.process().signals.ignores(signal) {
        kernel.process().signals.actions.remove(&signal);
        super::set_mask(kernel, mask - signal);
    }
    let _only_real_time_signals_overflow = super::send(kernel, Target::Thread(kernel.tid()), info);
}
