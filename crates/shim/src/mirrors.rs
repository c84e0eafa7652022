//! Which of the [mirrors](MAX_MIRRORS) of the inputs a host maps.

use core::ops::Range;
use core::sync::atomic::Ordering::Relaxed;

use linux_raw_sys::general::O_RDONLY;
use tidelock_protocol::layout::{INPUTS_FD, MAX_MIRRORS, MIRRORED_BYTES};
use tidelock_protocol::mailbox::Doorbell;

use crate::process::this;
use crate::{doorbell, linux};

pub type Mirrors = [Option<i32>; MAX_MIRRORS];

/// Comes before the filter, which allows no file to be opened.
pub fn open() -> Mirrors {
    let fds = doorbell::control_block().mirrors.each_ref().map(|fd| fd.load(Relaxed) as i32);
    fds.map(|fd| if fd > 0 { linux::open_engines_file(fd, O_RDONLY) } else { None })
}

/// The first process of the host with this `doorbell` calls it, and its forks inherit the choice.
pub fn choose(mirrors: &Mirrors, doorbell: Doorbell) {
    let place = doorbell.0 as usize % (mirrors.iter().flatten().count() + 1);
    this().mirror.set(mirrors.iter().flatten().copied().nth(place).unwrap_or(INPUTS_FD));
}

/// The descriptor from which to map `pages`, which show the inputs from `offset` on.
pub fn file_for(offset: u64, pages: &Range<u64>) -> i32 {
    let is_mirrored = offset.saturating_add(pages.end - pages.start) <= MIRRORED_BYTES;
    if is_mirrored { this().mirror.get() } else { INPUTS_FD }
}
