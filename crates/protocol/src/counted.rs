//! What the kernel and the translator tell each other about a guest whose work is counted.

/// How long a thread may run before the kernel sees it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// It runs until a block starts, after at least this much work. Not zero, and below 2³⁰.
    pub work: u32,
    /// The thread then runs this many more instructions, so that it may be preempted before any.
    pub cut: u32,
    /// It then runs up to this many more, until it is about to make an unlocked [`Update`].
    pub seek: u32,
    /// Whether it is then followed for a while, to see if it only goes round in a cycle.
    pub is_probed: bool,
}

/// A page that the guest may execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodePage {
    pub is_writable: bool,
    /// Whether its bytes can change with no write to its own addresses: through a second mapping,
    /// by another process, or by a write to its file.
    pub is_aliased: bool,
    /// Whether it also runs outside the code cache, at moments that real time decides.
    pub runs_natively: bool,
}

/// The memory that an instruction loads, changes and stores with no lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    pub address: u64,
    /// At most eight.
    pub bytes: u8,
}
