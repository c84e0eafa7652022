//! Finds out which hosts a run spends its real time on, for whoever shows its progress. Now and then each worker
//! notes the host that has the turn, and that host's last line of output.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tidelock_protocol::mailbox::Doorbell;
use tidelock_protocol::{HostId, echo};

use crate::shared_memory::SharedMemory;
use crate::traps;

/// A sample is planned so far ahead that a worker which is waiting for a turn wakes for a beat before then.
const NOTICE: Duration = Duration::from_millis(20);

pub struct Sample {
    pub host: HostId,
    /// `None` if the host has printed nothing lately, or its output is being followed.
    pub last_line: Option<Vec<u8>>,
}

#[derive(Default)]
pub struct Sampler {
    /// On the [wall clock](traps::wall_clock).
    due_ns: AtomicU64,
    taken: Mutex<Vec<Sample>>,
}

impl Sampler {
    pub fn due(&self) -> Duration {
        Duration::from_nanos(self.due_ns.load(Relaxed))
    }

    /// Returns the samples since the last call, and plans the next.
    pub fn collect(&self) -> Vec<Sample> {
        let now = traps::wall_clock();
        if self.due() < now {
            self.due_ns.store((now + NOTICE).as_nanos() as u64, Relaxed);
        }
        std::mem::take(&mut self.taken.lock())
    }
}

/// The host with this `mailbox` has the turn.
pub fn take(shared: &SharedMemory, mailbox: Doorbell) {
    let (host, queue) = shared.peek_at_output(mailbox);
    let last_line = last_line(host, queue.contents());
    shared.sampler.taken.lock().push(Sample { host, last_line });
}

/// In a pack, the `pieces` of output are those of many hosts.
fn last_line(host: HostId, mut pieces: &[u8]) -> Option<Vec<u8>> {
    let own =
        std::iter::from_fn(|| echo::take(&mut pieces)).filter(|(header, _)| header.host == host);
    let own = Vec::from_iter(own);
    let (last, _) = own.iter().rfind(|(_, text)| !text.trim_ascii().is_empty())?;
    let of_stream = own
        .iter()
        .filter(|(header, _)| (header.process, header.stream) == (last.process, last.stream));
    let text = Vec::from_iter(of_stream.flat_map(|(_, text)| text.iter().copied()));
    let line = text.trim_ascii_end().rsplit(|&byte| byte == b'\n' || byte == b'\r').next()?;
    Some(line.trim_ascii_start().into())
}
