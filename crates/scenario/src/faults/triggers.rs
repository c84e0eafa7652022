//! Faults that are set off by a call or by a line of output.

use syscalls::Sysno;
use tidelock_protocol::world::strike::{Calls, Phase, Site, Trigger};

use crate::document::{Fault, FaultKind, Located, Words};
use crate::error::Result;
use crate::lifecycle::pattern;

pub const KEYS: [&str; 7] =
    ["before_call", "woken_in", "after_call", "on_output", "on_hosts", "nth", "delay"];

/// These read the clock without entering the kernel.
const CLOCK_READS: [Sysno; 3] = [Sysno::clock_gettime, Sysno::gettimeofday, Sysno::time];

impl Fault {
    pub fn is_triggered(&self) -> bool {
        self.on_output.is_some() || self.sites().next().is_some()
    }

    /// Whether each of its hosts is struck by itself, at a call or a line of its own.
    pub fn is_set_off_by_victim(&self) -> bool {
        self.is_triggered() && self.on_hosts.is_none()
    }

    fn sites(&self) -> impl Iterator<Item = (Phase, &Located<Words>)> {
        let keys = [
            (Phase::Before, &self.before_call),
            (Phase::Woken, &self.woken_in),
            (Phase::After, &self.after_call),
        ];
        keys.into_iter().filter_map(|(phase, names)| Some((phase, names.as_ref()?)))
    }
}

/// What sets a drawn fault off, unless that is a time.
pub fn trigger(fault: &Fault) -> Result<Option<Trigger>> {
    if let Some((phase, names)) = fault.sites().next() {
        return Ok(Some(Trigger::Call(Site { calls: calls(names)?, phase })));
    }
    let delay = fault.delay.map(|delay| delay.low.span()).unwrap_or_default();
    Ok(fault.on_output.as_ref().map(|_| Trigger::Output { delay }))
}

fn calls(names: &Located<Words>) -> Result<Calls> {
    if !(1..=Calls::MAX_LENGTH as usize).contains(&names.0.len()) {
        let help = "name a syscall, and up to two that the thread makes just before it, in order";
        return Err(names.mistake("this is no call site", help));
    }
    names.0.iter().try_fold(Calls::default(), |calls, name| match name.parse::<Sysno>() {
        Ok(call) if CLOCK_READS.contains(&call) => {
            Err(names.mistake("reading the clock is no part of a call site", "name another call"))
        }
        Ok(call) => Ok(calls.then(call.id() as u16)),
        Err(()) => {
            let help = "use the names that `tidelock trace syscalls` shows";
            Err(names.mistake(format!("`{name}` is no syscall"), help))
        }
    })
}

pub fn check(fault: &Located<Fault>) -> Result<()> {
    use FaultKind::*;

    let site = fault.sites().next().map(|(phase, _)| phase);
    let count = fault.sites().count() + usize::from(fault.on_output.is_some());
    let (message, help) = match fault.kind {
        _ if count > 1 || (count == 1 && (fault.at.is_some() || fault.every.is_some())) => (
            "more than one thing would set this fault off",
            "keep one of `at`, `every`, `before_call`, `woken_in`, `after_call` and `on_output`",
        ),
        _ if fault.delay.is_some() && fault.on_output.is_none() => {
            ("`delay` goes with `on_output`", "remove it")
        }
        _ if fault.nth.is_some() && count == 0 => {
            ("`nth` counts passes of a call site, or matching lines", "remove it")
        }
        _ if fault.on_hosts.is_some() && count == 0 => (
            "`on_hosts` says whose calls or lines set a fault off",
            "remove it, or put `on_output` or a call in place of the time",
        ),
        Stall | Starve | ShortRead | ShortWrite if fault.on_hosts.is_some() => {
            ("this fault strikes only the thread that sets it off", "remove `on_hosts`")
        }
        Upgrade if fault.is_set_off_by_victim() => (
            "an upgrade begins at a time, or by an order, or when the `on_hosts` set it off",
            "name the host to watch in `on_hosts`, and add `nth: 1`",
        ),
        Ring if fault.is_set_off_by_victim() => (
            "all hosts of a ring must be struck together",
            "name the hosts whose calls or lines set it off in `on_hosts`",
        ),
        Stall | Starve if site.is_none() => (
            "this fault strikes a thread at a call",
            "add `before_call`, `woken_in` or `after_call`",
        ),
        ShortRead | ShortWrite if site.is_none_or(|phase| phase == Phase::After) => {
            ("this fault strikes a call", "add `before_call` or `woken_in`")
        }
        _ => {
            fault.on_output.as_ref().map(pattern::for_hosts).transpose()?;
            return trigger(fault).map(drop);
        }
    };
    Err(fault.mistake(message, help))
}
