//! Generated code in shared memory, such as Erlang's, runs in place while only one mapping of its own process can
//! write it. The translator watches that mapping. Every other way to those bytes passes through here: a write to
//! their file, a new mapping of it, and a fork. Each ends all such watches, in every process of the host.

use alloc::vec::Vec;
use core::cell::{Cell, RefCell};
use core::ops::Range;

use crate::counted;
use crate::platform::RealPlatform;
use crate::process::{host, this};

#[derive(Default)]
pub struct SharedCode {
    /// The parts of the host's memory file that may hold such code.
    extents: RefCell<Vec<Range<u64>>>,
    /// How often the watches have been ended.
    revocations: Cell<u64>,
}

pub fn rely_on(extent: Range<u64>) {
    let extents = &mut host().shared_code.extents.borrow_mut();
    if !extents.contains(&extent) {
        extents.push(extent);
    }
}

/// The extent that has this `offset` of the memory file is about to be written or mapped.
#[inline]
pub fn before_access(offset: u64) {
    if host().shared_code.extents.borrow().iter().any(|extent| extent.contains(&offset)) {
        revoke();
    }
}

#[cold]
pub fn revoke() {
    if !host().shared_code.extents.take().is_empty() {
        host().shared_code.revocations.update(|count| count + 1);
        catch_up();
    }
}

/// Ends this process's watches, if any process has revoked them.
#[inline]
pub fn catch_up() {
    if this().has_code_cache.get() {
        let revocations = host().shared_code.revocations.get();
        // A pack's one count would serve many hosts. It has no other process, and comes here only to revoke.
        if this().revocations.replace(revocations) != revocations || crate::pack::is_packed() {
            counted::translator().invalidate_shared(&mut RealPlatform);
        }
    }
}
