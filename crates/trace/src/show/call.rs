//! A syscall as strace would write it.

use std::borrow::Cow;
use std::fmt;

use ::syscalls::{Errno, Sysno};
use linux_raw_sys::general::AT_FDCWD;
use tidelock_protocol::call::{Kind, Pointee, Signature};
use tidelock_protocol::io_uring::{FIRST_NUMBER, Opcode};
use tidelock_protocol::record::{Arguments, Call, Returned};

use super::names::Named;
use super::structures::Memory;

/// The kernel's declarations, by number.
pub type Signatures = fn(u16) -> Option<Signature>;

/// Linux's name, whether or not the kernel has the call.
pub fn call_name(number: u16) -> Cow<'static, str> {
    let syscall = Sysno::new(number.into()).map(|it| it.name());
    let name = syscall.or_else(|| Opcode::of_number(number).map(Opcode::name));
    name.map_or_else(|| format!("syscall_{number}").into(), Cow::from)
}

pub fn call_number(name: &str) -> Option<u16> {
    let operation = Opcode::ALL.iter().find(|opcode| opcode.name() == name);
    let syscall = name.parse::<Sysno>().ok().map(|call| call.id() as u16);
    syscall.or(operation.map(|&opcode| FIRST_NUMBER + opcode as u16))
}

pub(super) fn errno_name(errno: u16) -> Cow<'static, str> {
    Errno::new(errno.into()).name().map_or_else(|| format!("errno {errno}").into(), Cow::from)
}

/// Displays as `name(arguments)`.
#[derive(Clone, Copy)]
pub struct Invocation<'a> {
    pub signatures: Signatures,
    pub number: u16,
    pub arguments: Arguments,
    /// As in [`Call::text`].
    pub text: &'a [u8],
}

#[derive(Clone, Copy)]
pub(super) enum Argument<'a> {
    Signed(i64),
    Unsigned(u64),
    Bits(u64),
    Descriptor(i32),
    Named(Named),
    Mode(u32),
    Pointer(u64),
    To(Pointee, u64),
    Text(&'a [u8]),
}

impl<'a> Invocation<'a> {
    pub fn of(signatures: Signatures, call: &Call<'a>) -> Self {
        Self { signatures, number: call.number, arguments: call.arguments, text: call.text }
    }

    pub(super) fn arguments(&self) -> impl Iterator<Item = Argument<'a>> {
        let kinds = (self.signatures)(self.number).map_or(&[][..], |known| known.arguments);
        let mut strings = self.text.split_inclusive(|&byte| byte == 0);
        let values = self.arguments.as_slice().iter().enumerate();
        values.map(move |(place, &value)| match kinds.get(place) {
            Some(Kind::Signed) => Argument::Signed((value as i32).into()),
            Some(Kind::Long) => Argument::Signed(value as i64),
            Some(&Kind::Named(names)) => {
                let previous = self.arguments.as_slice()[place.saturating_sub(1)] as u32;
                Argument::Named(Named { names, value: value as u32, previous })
            }
            Some(Kind::Mode) => Argument::Mode(value as u32),
            Some(&Kind::To(pointee)) => Argument::To(pointee, value),
            Some(Kind::Unsigned) => Argument::Unsigned(value),
            Some(Kind::Descriptor) => Argument::Descriptor(value as i32),
            Some(Kind::Text)
                if value != 0
                    && let Some(string) = strings.next() =>
            {
                Argument::Text(string.strip_suffix(&[0]).unwrap_or(string))
            }
            Some(Kind::Text | Kind::Pointer) => Argument::Pointer(value),
            Some(Kind::Flags) | None => Argument::Bits(value),
        })
    }
}

impl Invocation<'_> {
    /// Shows what pointers point to, as far as `memory` knows, and the peers of descriptors.
    pub(super) fn write(
        &self,
        f: &mut fmt::Formatter<'_>,
        memory: Option<Memory<'_>>,
        peer_of: &dyn Fn(i32) -> Option<String>,
    ) -> fmt::Result {
        write!(f, "{}(", call_name(self.number))?;
        for (place, argument) in self.arguments().enumerate() {
            f.write_str(if place == 0 { "" } else { ", " })?;
            match memory.and_then(|memory| self.pointee(place, argument, memory)) {
                Some(text) => f.write_str(&text)?,
                None => write!(f, "{argument}")?,
            }
            if let Argument::Descriptor(descriptor) = argument
                && let Some(peer) = peer_of(descriptor)
            {
                write!(f, "<{peer}>")?;
            }
        }
        f.write_str(")")
    }

    /// What the `argument` at `place` points to.
    pub(super) fn pointee(
        &self,
        place: usize,
        argument: Argument<'_>,
        memory: Memory<'_>,
    ) -> Option<String> {
        let Argument::To(pointee, address @ 1..) = argument else { return None };
        // These may be read and then overwritten, perhaps through a second argument.
        use Pointee::{Limit, SignalAction, SignalSet, Strings, Timespec, Timeval};
        let is_input =
            matches!(pointee, Limit | SignalAction | SignalSet | Strings | Timespec | Timeval);
        let (earlier, later) = self.arguments.as_slice().split_at(place);
        let memory = Memory { is_as_given: is_input && !earlier.contains(&address), ..memory };
        memory.show(pointee, address, later.get(1).copied().unwrap_or(0))
    }
}

impl fmt::Display for Invocation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, None, &|_| None)
    }
}

impl fmt::Display for Argument<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Signed(value) => write!(f, "{value}"),
            Self::Unsigned(value) | Self::Bits(value @ 0) => write!(f, "{value}"),
            Self::Descriptor(AT_FDCWD) => f.write_str("AT_FDCWD"),
            Self::Descriptor(value) => write!(f, "{value}"),
            Self::Named(named) => write!(f, "{named}"),
            Self::Mode(0) => f.write_str("0"),
            Self::Mode(mode) => write!(f, "0{mode:o}"),
            Self::To(_, address) => write!(f, "{}", Self::Pointer(address)),
            Self::Pointer(0) => f.write_str("NULL"),
            Self::Bits(value) | Self::Pointer(value) => write!(f, "{value:#x}"),
            Self::Text(bytes) => write!(f, "\"{}\"", bytes.escape_ascii()),
        }
    }
}

impl serde::Serialize for Argument<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Signed(value) => serializer.serialize_i64(value),
            Self::Descriptor(value) => serializer.serialize_i32(value),
            Self::Named(Named { value: value @ 0xffff_0000.., .. }) => {
                serializer.serialize_i32(value as i32)
            }
            Self::Named(Named { value, .. }) | Self::Mode(value) => serializer.serialize_u32(value),
            Self::Unsigned(it) | Self::Bits(it) | Self::Pointer(it) | Self::To(_, it) => {
                serializer.serialize_u64(it)
            }
            Self::Text(bytes) => serializer.serialize_str(&String::from_utf8_lossy(bytes)),
        }
    }
}

/// Displays as what follows the `=`.
pub(super) struct ReturnValue(pub Returned);

impl fmt::Display for ReturnValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Returned::Value(address @ 0x1_0000_0000..) => write!(f, "{address:#x}"),
            Returned::Value(value) => write!(f, "{value}"),
            Returned::Errno(errno) => write!(f, "-1 {}", errno_name(errno)),
            Returned::Never => f.write_str("?"),
        }
    }
}
