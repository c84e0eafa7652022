//! Signal numbers, sets of them, and what each does by default.

use core::ops::{BitAnd, BitOr, BitOrAssign, Not, Sub};

use linux_raw_sys::general as linux;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::error::Errno;

/// A number from 1 to 64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Signal(u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DefaultAction {
    Ignore,
    Stop,
    Terminate,
    /// Where Linux would dump core, the trace gets a backtrace.
    Crash,
}

macro_rules! named {
    ($($name:ident)*) => {$(pub const $name: Self = Self(linux::$name as u8);)*};
}

impl Signal {
    named! {
        SIGHUP SIGINT SIGQUIT SIGILL SIGTRAP SIGABRT SIGBUS SIGFPE SIGKILL SIGSEGV SIGPIPE SIGALRM
        SIGCHLD SIGCONT SIGSTOP SIGTSTP SIGTTIN SIGTTOU SIGURG SIGXCPU SIGXFSZ SIGVTALRM SIGPROF
        SIGWINCH SIGIO SIGSYS SIGTERM
    }

    pub fn new(number: i32) -> Result<Self, Errno> {
        if (1..=64).contains(&number) { Ok(Self(number as u8)) } else { Err(Errno::EINVAL) }
    }

    /// For the calls in which 0 means no signal.
    pub fn optional(number: i32) -> Result<Option<Self>, Errno> {
        (number != 0).then(|| Self::new(number)).transpose()
    }

    pub const fn number(self) -> u8 {
        self.0
    }

    /// Real-time signals queue up; of the others, at most one each is pending.
    pub const fn is_real_time(self) -> bool {
        self.0 >= linux::SIGRTMIN as u8
    }

    pub const fn default_action(self) -> DefaultAction {
        match self {
            Self::SIGCHLD | Self::SIGCONT | Self::SIGURG | Self::SIGWINCH => DefaultAction::Ignore,
            Self::SIGQUIT | Self::SIGABRT | Self::SIGXCPU | Self::SIGXFSZ => DefaultAction::Crash,
            _ if SignalSet::FAULTS.contains(self) => DefaultAction::Crash,
            _ if SignalSet::STOPS.contains(self) => DefaultAction::Stop,
            _ => DefaultAction::Terminate,
        }
    }
}

/// Laid out as the kernel's `sigset_t`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct SignalSet(pub u64);

impl SignalSet {
    pub const EMPTY: Self = Self(0);
    pub const UNCATCHABLE: Self = Self::of(&[Signal::SIGKILL, Signal::SIGSTOP]);
    pub const STOPS: Self =
        Self::of(&[Signal::SIGSTOP, Signal::SIGTSTP, Signal::SIGTTIN, Signal::SIGTTOU]);
    /// What an instruction can raise. These are delivered before all others.
    pub const FAULTS: Self = Self::of(&[
        Signal::SIGSEGV,
        Signal::SIGBUS,
        Signal::SIGILL,
        Signal::SIGTRAP,
        Signal::SIGFPE,
        Signal::SIGSYS,
    ]);

    pub const fn of(signals: &[Signal]) -> Self {
        match signals {
            [] => Self::EMPTY,
            [first, rest @ ..] => Self(1 << (first.0 - 1) | Self::of(rest).0),
        }
    }

    pub const fn contains(self, signal: Signal) -> bool {
        self.0 >> (signal.0 - 1) & 1 != 0
    }

    pub const fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn lowest(self) -> Option<Signal> {
        (self.0 != 0).then(|| Signal(self.0.trailing_zeros() as u8 + 1))
    }

    /// In rising order.
    pub fn members(self) -> impl Iterator<Item = Signal> {
        (1..=64).map(Signal).filter(move |&signal| self.contains(signal))
    }
}

impl From<Signal> for SignalSet {
    fn from(signal: Signal) -> Self {
        Self(1 << (signal.0 - 1))
    }
}

impl<T: Into<Self>> BitOr<T> for SignalSet {
    type Output = Self;

    fn bitor(self, other: T) -> Self {
        Self(self.0 | other.into().0)
    }
}

impl<T: Into<Self>> BitOrAssign<T> for SignalSet {
    fn bitor_assign(&mut self, other: T) {
        *self = *self | other;
    }
}

impl<T: Into<Self>> Sub<T> for SignalSet {
    type Output = Self;

    fn sub(self, other: T) -> Self {
        Self(self.0 & !other.into().0)
    }
}

impl BitAnd for SignalSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Not for SignalSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}
