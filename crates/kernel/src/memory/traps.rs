//! Tells a trap that the patcher has put in from a program's own privileged or invalid byte, such as `cli`.
//!
//! In a file's code the place says which it is. But a program may copy patched code and run it elsewhere, as
//! a hooking library does, and there only the bytes around the trap can tell.

use core::cell::OnceCell;

use tidelock_protocol::layout::TRAP_OPCODE;
use tidelock_protocol::lower::{Extent, TrapSite};

use super::mapping::{Source, VmFlags};
use crate::platform::Platform;
use crate::prelude::*;

/// The traps of each file that the host has mapped as patched code, by the place of their list in the
/// inputs. That place differs between runs, so no result may depend on the order.
#[derive(Default)]
pub struct Traps {
    lists: BTreeMap<u64, List>,
    /// One of each kind that [`plant_saves`] has put into generated code.
    planted: Vec<TrapSite>,
    /// How many saves have been emulated there since one was met that no search had found.
    saves: u64,
}

struct List {
    extent: Extent,
    sites: OnceCell<Vec<TrapSite>>,
}

impl Traps {
    pub(super) fn remember(&mut self, extent: Extent) {
        if extent.length > 0 {
            self.lists.entry(extent.offset).or_insert(List { extent, sites: OnceCell::new() });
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
    let lists = &kernel.traps.lists;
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
        let sites = lists.values().flat_map(|list| list.sites(kernel.platform));
        sites
            .chain(&kernel.traps.planted)
            .any(|site| part.clone().all(|at| around[at] == Some(site.bytes[at])))
    };
    // The shortest instruction has two bytes. A copy also has what follows them, or what comes before.
    if matches(AT..AT + 3) || matches(0..AT + 2) {
        return Some(true);
    }
    (!matches(AT..AT + 2)).then_some(false)
}

/// The instruction at `rip` has been emulated. A JVM has an `fxsave` in each of a dozen stubs, most of which never
/// run, and they keep the hot code in their pages from running in place. So one that keeps running gets a trap, and
/// so does each near it that follows the same code. This depends on nothing but what the guest has run.
pub fn plant_saves(kernel: &mut Kernel, rip: u64) {
    /// `fxsave64 [rsp]`.
    const SAVE: [u8; 5] = [0x48, 0x0f, 0xae, 0x04, 0x24];
    const FIRST_SEARCH: u64 = 16;
    const SAME_BYTES: usize = 32;
    const REACH_BYTES: u64 = 1 << 20;
    const PIECE_BYTES: usize = 16 << 10;
    let (platform, space) = (kernel.platform, kernel.spaces.memory(kernel.spaces.here()));
    let Some((pages, mapping)) = space.at(rip) else { return };
    let mut model = [0; SAME_BYTES + SAVE.len()];
    if space.is_counted
        || mapping.source().is_some()
        || rip < pages.start + SAME_BYTES as u64
        || platform.read(rip - SAME_BYTES as u64, &mut model).is_err()
    {
        return;
    }
    let has_trap = core::mem::replace(&mut model[SAME_BYTES + 1], SAVE[1]) == TRAP_OPCODE;
    if !model.ends_with(&SAVE) {
        return;
    }
    // More stubs may be written later, so the search is repeated, ever less often.
    let saves = &mut kernel.traps.saves;
    *saves = if has_trap || *saves < FIRST_SEARCH { *saves + 1 } else { 1 };
    if *saves < FIRST_SEARCH || !saves.is_power_of_two() {
        return;
    }
    let near = pages.start.max(rip.saturating_sub(REACH_BYTES))..pages.end.min(rip + REACH_BYTES);
    let mut buffer = vec![0; PIECE_BYTES];
    for start in near.clone().step_by(PIECE_BYTES - model.len()) {
        let piece = &mut buffer[..PIECE_BYTES.min((near.end - start) as usize)];
        platform.read(start, piece).expect("executable memory can be read");
        let is_same = |code: &[u8]| code[SAME_BYTES + 2] == SAVE[2] && code == model;
        for (at, _) in piece.windows(model.len()).enumerate().filter(|(_, code)| is_same(code)) {
            mapping.poke(platform, start + (at + SAME_BYTES) as u64 + 1, TRAP_OPCODE);
        }
    }
    let mut site = TrapSite::default();
    site.bytes[..7].copy_from_slice(&model[SAME_BYTES + 1 - TrapSite::BYTES_BEFORE..]);
    site.bytes[TrapSite::BYTES_BEFORE] = TRAP_OPCODE;
    if kernel.traps.planted.iter().all(|known| known.bytes != site.bytes) {
        kernel.traps.planted.push(site);
    }
}
