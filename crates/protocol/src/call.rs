//! How a syscall's arguments are to be read. The kernel derives each signature from the types
//! of the call's handler; the trace decodes by it.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Signed,
    Unsigned,
    /// Bits, best shown in hexadecimal.
    Flags,
    Descriptor,
    Pointer,
    /// A pointer to a string. The call's record carries the strings that the kernel read, in
    /// the order of the arguments, each followed by a NUL.
    Text,
}

#[derive(Clone, Copy, Debug)]
pub struct Signature {
    pub name: &'static str,
    pub arguments: &'static [Kind],
}
