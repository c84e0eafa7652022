//! Every few simulated seconds, a host that ends its turn gives back the real memory that it can do without. When that is
//! depends on its horizons, so no guest can tell.
//!
//! A pack needs none of it: its hosts are small, and use each other's free memory.

use tidelock_protocol::Span;
use tidelock_protocol::home::MANY_HOSTS;

use crate::process::host;
use crate::{disturb, doorbell, heap, host, mailbox, memory_file, merging, missed_ticks, pack};

/// A host that is busy again soon takes a fault for each page that it has given back.
const PERIOD: Span = Span::from_secs(4);
/// The free memory that all hosts' heaps may keep between them, and that each may keep in any case.
const ALL_SLACK_BYTES: usize = 64 << 20;
const MIN_SLACK_BYTES: usize = 64 << 10;

#[inline(always)]
pub fn before_pause() {
    if !pack::is_packed() && mailbox::command().horizon >= host().tidies_at.get() {
        missed_ticks::leaving_out(tidy);
    }
}

#[cold]
fn tidy() {
    let (now, is_disturbed) = (mailbox::command().horizon, disturb::is_on());
    host().tidies_at.set(now + if is_disturbed { disturb::gap_of_tidying(now) } else { PERIOD });
    let hosts = doorbell::control_block().setup.processes.count() as usize;
    if hosts >= MANY_HOSTS || is_disturbed {
        host::kernel().free_spare_buffers();
        memory_file::spill_common_files();
        if doorbell::control_block().setup.merges_pages {
            merging::merge_if_earned();
        }
    }
    crate::generated::tidy();
    heap::give_back_beyond(if is_disturbed {
        0
    } else {
        (ALL_SLACK_BYTES / hosts).max(MIN_SLACK_BYTES)
    });
}
