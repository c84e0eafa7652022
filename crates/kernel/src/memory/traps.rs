//! Tells a trap that the patcher has put in from a program's own privileged or invalid byte, such as `cli`.
//!
//! In a file's code the place says which it is. But a program may copy patched code and run it elsewhere, as
//! a hooking library does, and there only the bytes around the trap can tell.

use core::cell::OnceCell;

use tidelock_protocol::lower::{Extent, TrapSite};

use super::mapping::{Source, VmFlags};
use crate::platform::Platform;
use crate::prelude::*;

/// The traps of each file that the host has mapped as patched code, by the place of their list in the
/// inputs. That place differs between runs, so no result may depend on the order.
#[derive(Default)]
pub struct Traps(BTreeMap<u64, List>);

struct List {
    extent: Extent,
    sites: OnceCell<Vec<TrapSite>>,
}

impl Traps {
    pub(super) fn remember(&mut self, extent: Extent) {
        if extent.length > 0 {
            self.0.entry(extent.offset).or_insert(List { extent, sites: OnceCell::new() });
        }
    }
}

impl List {
    fn sites(&self, platform: &dyn Platform) -> &[TrapSite] {
        self.sites.get_or_init(|| {
            let count = self.extent.length as usize / size_of::<TrapSite>();
            let mut sites = vec![TrapSite::default(); count];
            platform.read_input(self.extent.offset, sites.as_mut_bytes());
            sites
        })
    }
}

/// Whether the byte at `address`, which looks like a trap, is one. `None` if nothing tells.
pub fn is_trap(kernel: &Kernel, address: u64) -> Option<bool> {
    let (_, mapping) = kernel.spaces.memory(kernel.spaces.here()).at(address)?;
    let lists = &kernel.traps.0;
    let patched = mapping.swept_content().and_then(|content| content.patched);
    let is_listed = |list: &List| {
        let offset = mapping.offset_at(address);
        list.sites(kernel.platform).binary_search_by_key(&offset, |site| site.offset).is_ok()
    };
    let list = patched.filter(|it| it.traps.length > 0).and_then(|it| lists.get(&it.traps.offset));
    match mapping.source() {
        _ if list.is_some_and(is_listed) => return Some(true),
        Some(Source::Trampolines { .. }) => return Some(true),
        Some(Source::Input { .. }) if !mapping.vm_flags.contains(VmFlags::WAS_WRITABLE) => {
            return Some(false);
        }
        _ => {}
    }
    const AT: usize = TrapSite::BYTES_BEFORE;
    let around: [Option<u8>; AT + 3] = core::array::from_fn(|at| {
        let mut byte = [0];
        kernel.user.peek_bytes(address + at as u64 - AT as u64, &mut byte).ok().map(|()| byte[0])
    });
    let matches = |part: core::ops::Range<usize>| {
        let mut sites = lists.values().flat_map(|list| list.sites(kernel.platform));
        sites.any(|site| part.clone().all(|at| around[at] == Some(site.bytes[at])))
    };
    // The shortest instruction has two bytes. A copy also has what follows them, or what comes before.
    if matches(AT..AT + 3) || matches(0..AT + 2) {
        return Some(true);
    }
    (!matches(AT..AT + 2)).then_some(false)
}
