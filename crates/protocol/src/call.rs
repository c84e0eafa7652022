//! How a syscall's arguments are to be read. The kernel derives each signature from the types
//! of the call's handler and from its declaration; the trace decodes by it.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::signatures::SIGNATURES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An `int`, which ignores the upper half of its register.
    Signed,
    Long,
    Unsigned,
    /// Bits, best shown in hexadecimal.
    Flags,
    Descriptor,
    Pointer,
    /// A pointer to a string. The call's record carries the strings that the kernel read, in
    /// the order of the arguments, each followed by a NUL.
    Text,
    Named(Names),
    /// A file's mode, best shown in octal.
    Mode,
    To(Pointee),
}

/// A family of constants or flags that have names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Names {
    AccessMode,
    Advice,
    At,
    Clock,
    CloneFlags,
    DescriptorFlags,
    EpollEvents,
    EpollOperation,
    Family,
    Fcntl,
    Flock,
    Futex,
    Ioctl,
    Level,
    Map,
    MessageFlags,
    Open,
    PollEvents,
    Protection,
    Shutdown,
    Signal,
    SignalHow,
    SocketFlags,
    /// It follows a [`Self::Level`].
    SocketOption,
    SocketType,
    Wait,
    Whence,
}

/// What a pointer points to. The length of a buffer or an array is the next argument.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pointee {
    /// A `sockaddr`.
    Address,
    Data,
    /// Two of them.
    Descriptors,
    EpollEvent,
    /// As many events as the call returns.
    EpollReady,
    Int,
    IoVecs,
    Limit,
    /// A `msghdr`.
    Message,
    PollFds,
    SignalAction,
    SignalSet,
    Stat,
    /// Pointers to strings, up to a null one.
    Strings,
    Timespec,
    Timeval,
    /// An option's value, of whatever type.
    Value,
}

/// The names by which a syscall's declaration refines the kinds of its arguments.
pub mod refinements {
    pub use super::Kind::Mode;
    pub use super::Names::*;
    pub use super::Pointee::*;
    use super::{Kind, Names, Pointee};

    impl Kind {
        pub const fn kind(self) -> Self {
            self
        }
    }

    impl Names {
        pub const fn kind(self) -> Kind {
            Kind::Named(self)
        }
    }

    impl Pointee {
        pub const fn kind(self) -> Kind {
            Kind::To(self)
        }
    }
}

/// The start of what the kernel read or wrote at one place in the caller's memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Access<'a> {
    pub address: u64,
    pub bytes: &'a [u8],
}

impl<'a> Access<'a> {
    /// `bytes` is as in [`Event::Accessed`](crate::record::Event::Accessed).
    pub fn all_in(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        core::iter::from_fn(move || {
            let access;
            (access, bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(access)
        })
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        *bytes = postcard::to_extend(self, core::mem::take(bytes)).expect("it is plain data");
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Signature {
    pub name: &'static str,
    pub arguments: &'static [Kind],
}

/// Returns the signature that the kernel declares for a call, or `None` if Linux has no such call.
pub fn signature(number: u16) -> Option<Signature> {
    let row = SIGNATURES.binary_search_by_key(&number, |row| row.0).ok()?;
    let (_, name, arguments) = SIGNATURES[row];
    Some(Signature { name, arguments })
}
