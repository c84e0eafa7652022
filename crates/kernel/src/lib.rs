//! One simulated host's Linux.
//!
//! The kernel is a library that runs inside its guests, with its state on a heap that all of a
//! host's processes share. It knows the machine only through [`Platform`]. Nothing in it is
//! concurrent: one thread of a host runs at a time.
//!
//! [`Kernel`] is the state, divided among modules that refer to each other's objects by id. They lie
//! in layers, which ARCHITECTURE.md draws. To follow a syscall, start at the top: `run` is the main
//! loop, and `syscall` declares the calls.

#![no_std]
#![forbid(unsafe_code)]
#![deny(clippy::float_arithmetic)]

extern crate alloc;

mod boot;
mod chaos;
mod cpu;
mod elf;
mod error;
mod file;
mod filesystem;
mod hooks;
mod id;
mod id_map;
mod ipc;
mod lent_page;
mod memory;
mod memory_file;
mod network;
mod page;
pub mod platform;
mod process;
mod procfs;
mod random;
mod recorder;
mod run;
mod schedule;
mod settime;
mod signal;
mod socket;
mod supervisor;
pub mod syscall;
mod sysctl;
mod task;
mod time;
mod timers;
mod user;
mod wait;

use alloc::boxed::Box;

use tidelock_protocol::world::{HostPlan, World};
use tidelock_protocol::{HostId, Instant};

pub use id::{SpaceId, Tid};
pub use platform::Platform;
pub use run::{Next, Stall, Trap};

/// What nearly every module of the kernel needs.
mod prelude {
    pub use alloc::boxed::Box;
    pub use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
    pub use alloc::rc::Rc;
    pub use alloc::string::String;
    pub use alloc::vec::Vec;
    pub use alloc::{format, vec};

    pub use tidelock_protocol::{Instant, Span};
    pub use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

    pub use crate::Kernel;
    pub use crate::error::{Errno, Error, Interruption, Result, SyscallResult};
    pub use crate::hooks::Hooks;
    pub use crate::id::{Fd, FileId, Pid, SpaceId, Tid};
    pub use crate::user::{Buffer, Text, UserPtr};
    pub use crate::wait::{Channel, Events};
}

#[repr(C)]
pub struct Kernel {
    platform: &'static dyn Platform,
    host: HostId,
    boot: random::BootNumber,
    /// Virtual time. Only the run loop moves it.
    now: Instant,
    /// While a guest runs: nothing else is due before this, nor is the horizon.
    quiet_until: Instant,
    /// The bytes behind `getrandom`, `/dev/urandom`, `AT_RANDOM` and `rdrand`.
    entropy: random::Entropy,

    user: user::UserMemory,
    recorder: recorder::Recorder,
    scheduler: schedule::Scheduler,
    timers: timers::Timers,
    waits: wait::Waits,
    spaces: schedule::Spaces<memory::AddressSpace>,
    debugger: run::Debugger,
    empty_polls: run::EmptyPolls,
    meter: run::Meter,
    early_end: run::EarlyEnd,
    supervisor: Box<supervisor::Supervisor>,
    chaos: Option<Box<chaos::Chaos>>,

    tasks: task::Tasks,
    signals: signal::Signals,
    clocks: time::Clocks,

    files: file::OpenFiles,
    network: network::Network,
    sockets: socket::Sockets,

    // A host that wakes doesn't prefetch the fields from here on.
    world: World<'static>,
    plan: HostPlan,
    filesystem: filesystem::Filesystem,
    memory_file: memory_file::MemoryFile,
    traps: memory::Traps,
    footprints: memory::Footprints,
    host_residency: memory::HostResidency,
    ipc: ipc::Ipc,
    sysctl: sysctl::Sysctl,
    rings: syscall::io_uring::Rings,
    terminals: file::terminal::Terminals,
}
