//! System V shared memory, semaphores and message queues, and POSIX message queues. They belong to
//! the host, outlive the processes that use them, and are lost in a crash.

mod handoff;
pub mod messages;
pub mod mqueue;
pub mod semaphores;
pub mod shared;
mod table;

use alloc::rc::Weak;

use crate::prelude::*;

pub use table::Kind;
use table::{IpcPerm, READ, Table, WRITE};

#[derive(Default)]
pub struct Ipc {
    segments: Table<shared::Segment>,
    semaphores: Table<semaphores::Set>,
    queues: Table<messages::Queue>,
    named: BTreeMap<Vec<u8>, Rc<mqueue::Queue>>,
    /// Also those that have lost their names, by the user whose `RLIMIT_MSGQUEUE` they count against.
    charged: Vec<(u32, Weak<mqueue::Queue>)>,
    last_undo_list: u64,
}

/// The flag of System V calls that forbids blocking.
const IPC_NOWAIT: u32 = 0o4000;

/// The time, as System V objects record it.
fn seconds(kernel: &Kernel) -> u64 {
    kernel.realtime().as_secs()
}
