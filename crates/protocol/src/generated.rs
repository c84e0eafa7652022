//! What a sweep finds in a page of native code that has come from no ELF file.

use alloc::vec::Vec;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The offsets of the instructions that would show the machine, and the bytes that make them trap.
    pub traps: Vec<(usize, u8)>,
    /// The gravest doubt about the other bytes.
    pub doubt: Doubt,
}

/// Whether some bytes may be such an instruction, though a trap there could as well spoil data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    #[default]
    None,
    /// Data often looks like that.
    Slight,
    /// It gives another result in each run, but seems to be data or part of another instruction.
    Disguised,
    /// It gives another result in each run, and data hardly ever looks like it.
    Grave,
}
