//! A syscall is declared once: by a handler with Linux's name for it and typed arguments, listed
//! in its family's [`syscalls!`]. Its number, its dispatch, its decoding in the trace and its
//! line in the documentation all follow from that.

use syscalls::Sysno;
use tidelock_protocol::call::Kind;

use crate::prelude::*;

#[derive(Clone, Copy)]
pub struct Syscall {
    pub number: Sysno,
    pub arguments: &'static [Kind],
    pub run: fn(&mut Kernel, &[u64; 6]) -> SyscallResult,
}

/// Declares a family's handlers, as the constant `SYSCALLS`. Where an argument's type doesn't say
/// enough for the trace to show it as strace does, one of [`tidelock_protocol::call::refinements`]
/// does: `connect(_, Address, _)`.
macro_rules! syscalls {
    (@refinement _) => { None };
    (@refinement $name:ident) => { Some(::tidelock_protocol::call::refinements::$name.kind()) };
    (@kinds $name:ident) => { $crate::syscall::kinds_of(&$name) };
    (@kinds $name:ident $($refinement:tt)+) => {
        &$crate::syscall::refine(syscalls!(@kinds $name), [$(syscalls!(@refinement $refinement)),+])
    };
    ($($name:ident $(($($refinement:tt),+))?),* $(,)?) => {
        pub(super) const SYSCALLS: &[$crate::syscall::Syscall] = &[$(
            $crate::syscall::Syscall {
                number: ::syscalls::Sysno::$name,
                arguments: syscalls!(@kinds $name $($($refinement)+)?),
                run: |kernel, arguments| $crate::syscall::Handler::run(&$name, kernel, arguments),
            }
        ),*];
    };
}

/// A type that a handler may take in a register. Narrow types ignore the upper bits, as on Linux.
pub trait Argument {
    const KIND: Kind;

    fn decode(register: u64) -> Self;
}

macro_rules! arguments {
    ($($type:ty: $kind:ident = $decode:expr;)*) => {$(
        impl Argument for $type {
            const KIND: Kind = Kind::$kind;

            fn decode(register: u64) -> Self {
                $decode(register)
            }
        }
    )*};
}

// By convention `u32` is for flags and `u64` for addresses, and `usize` is for counts.
arguments! {
    i32: Signed = |register| register as i32;
    i64: Long = |register| register as i64;
    u32: Flags = |register| register as u32;
    u64: Pointer = |register| register;
    usize: Unsigned = |register| register as usize;
    Fd: Descriptor = |register| Fd(register as i32);
    Text: Text = Text;
}

impl<T> Argument for UserPtr<T> {
    const KIND: Kind = Kind::Pointer;

    fn decode(register: u64) -> Self {
        Self::new(register)
    }
}

/// A function of the kernel and up to six [`Argument`]s, whose types are `Arguments`.
pub trait Handler<Arguments> {
    const KINDS: &'static [Kind];

    fn run(&self, kernel: &mut Kernel, registers: &[u64; 6]) -> SyscallResult;
}

macro_rules! handlers {
    ($(($($type:ident $index:tt),*))*) => {$(
        impl<Function, $($type: Argument),*> Handler<($($type,)*)> for Function
        where
            Function: Fn(&mut Kernel, $($type),*) -> SyscallResult,
        {
            const KINDS: &'static [Kind] = &[$($type::KIND),*];

            fn run(&self, kernel: &mut Kernel, _registers: &[u64; 6]) -> SyscallResult {
                self(kernel, $($type::decode(_registers[$index])),*)
            }
        }
    )*};
}

handlers! {
    ()
    (A 0)
    (A 0, B 1)
    (A 0, B 1, C 2)
    (A 0, B 1, C 2, D 3)
    (A 0, B 1, C 2, D 3, E 4)
    (A 0, B 1, C 2, D 3, E 4, F 5)
}

pub const fn kinds_of<Arguments, H: Handler<Arguments>>(_: &H) -> &'static [Kind] {
    H::KINDS
}

/// A declaration that doesn't fit its handler fails to compile.
pub const fn refine<const COUNT: usize>(
    kinds: &[Kind],
    refinements: [Option<Kind>; COUNT],
) -> [Kind; COUNT] {
    assert!(kinds.len() == COUNT, "a declaration lists all of its handler's arguments, or none");
    let (mut refined, mut index) = ([Kind::Pointer; COUNT], 0);
    while index < COUNT {
        refined[index] = match (kinds[index], refinements[index]) {
            (kind, None) => kind,
            (Kind::Pointer, Some(kind @ Kind::To(_)))
            | (
                Kind::Signed | Kind::Long | Kind::Flags,
                Some(kind @ (Kind::Named(_) | Kind::Mode)),
            ) => kind,
            _ => panic!("a refinement doesn't fit the type of its argument"),
        };
        index += 1;
    }
    refined
}
