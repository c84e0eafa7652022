//! Records that wait for an idle worker to give them to the sink, which hashes and compresses them.
//! While workers are idle, a few busy hosts set the pace of the run, and their workers should do
//! nothing but run them.

use std::collections::VecDeque;
use std::mem::take;

use parking_lot::Mutex;
use tidelock_protocol::HostId;

use crate::Error;

/// A host's worker stores its records itself, rather than let more than this wait.
const MAX_WAITING_BYTES: usize = 1 << 20;
/// Less than this isn't worth waking a worker for.
const WAKING_BYTES: usize = 128 << 10;

pub struct Spool {
    /// By host.
    hosts: Vec<Waiting>,
    /// The hosts that may have records waiting.
    queue: Mutex<VecDeque<HostId>>,
}

#[derive(Default)]
struct Waiting {
    frames: Mutex<Vec<u8>>,
    /// Held from taking the frames until the sink has had them, which keeps them in order.
    storing: Mutex<()>,
}

pub enum Deferral {
    Refused,
    Accepted { wants_help: bool },
}

impl Spool {
    pub fn new(hosts: usize) -> Self {
        Self { hosts: (0..hosts).map(|_| Waiting::default()).collect(), queue: Mutex::default() }
    }

    pub fn defer(&self, host: HostId, frames: &[u8]) -> Deferral {
        let mut waiting = self.hosts[host.index()].frames.lock();
        if waiting.len() + frames.len() > MAX_WAITING_BYTES {
            return Deferral::Refused;
        }
        if waiting.is_empty() {
            self.queue.lock().push_back(host);
        }
        waiting.extend_from_slice(frames);
        Deferral::Accepted { wants_help: waiting.len() >= WAKING_BYTES }
    }

    /// Returns a host for which the caller is to call [`Self::store`].
    pub fn next_host(&self) -> Option<HostId> {
        self.queue.lock().pop_front()
    }

    /// Gives `sink` the host's waiting frames, and then the `latest`.
    pub fn store(
        &self,
        host: HostId,
        latest: &[u8],
        sink: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Waiting { frames, storing } = &self.hosts[host.index()];
        let _in_order = storing.lock();
        let waiting = take(&mut *frames.lock());
        [&waiting[..], latest].into_iter().filter(|frames| !frames.is_empty()).try_for_each(sink)
    }
}
