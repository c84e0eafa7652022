//! All that the shim and the engine do for a kernel, done in ordinary memory.
//!
//! - `machine` is the [`Platform`](tidelock_kernel::Platform), and `memory` its address spaces.
//! - `network` is the engine: it runs hosts in lockstep, and carries their packets.
//! - `guest` stands for the guests' code, which makes whatever calls a [`Program`] chooses.
//! - `script` lets a test choose those calls one by one, through a [`Thread`]. Start there.

mod disk;
mod guest;
mod machine;
mod memory;
mod network;
#[macro_use]
mod script;

pub use guest::{Call, DATA, HANDLER, PROGRAM_PATH, Program, RESTORER, program_file};
pub use machine::Machine;
pub use network::{LATENCY, Network, plan, sockaddr_in};
pub use script::{Argument, Pointer, Thread};
