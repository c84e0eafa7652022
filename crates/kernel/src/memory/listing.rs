//! Mappings, as `/proc/PID/maps` and backtraces show them.

use core::ops::Range;

use super::AddressSpace;
use super::mapping::{Mapping, Source, VmFlags};
use crate::platform::Protection;
use crate::prelude::*;

/// Names start in this column.
const NAME_COLUMN: usize = 73;

impl AddressSpace {
    pub fn listing(&self) -> Vec<u8> {
        self.iter().flat_map(|(pages, mapping)| mapping.line(pages)).collect()
    }
}

impl Mapping {
    pub fn line(&self, pages: &Range<u64>) -> Vec<u8> {
        let letter = |access, letter| if self.protection.contains(access) { letter } else { '-' };
        let (device, number) = match self.source() {
            Some(Source::Input { dentry, .. } | Source::Written { dentry, .. }) => {
                (dentry.device(), dentry.shown_number())
            }
            Some(Source::Shared { extent, .. }) => (1, extent.id()),
            Some(Source::Trampolines { .. }) | None => (0, 0),
        };
        let mut line = format!(
            "{:08x}-{:08x} {}{}{}{} {:08x} {:02x}:{:02x} {number} ",
            pages.start,
            pages.end,
            letter(Protection::READ, 'r'),
            letter(Protection::WRITE, 'w'),
            letter(Protection::EXECUTE, 'x'),
            if self.vm_flags.contains(VmFlags::SHARED) { 's' } else { 'p' },
            self.offset_at(pages.start),
            device >> 8,
            device & 0xff,
        )
        .into_bytes();
        if let Some(name) = self.name() {
            line.resize(line.len().max(NAME_COLUMN), b' ');
            line.extend(name.split(|&byte| byte == b'\n').collect::<Vec<_>>().join(&b"\\012"[..]));
        }
        line.push(b'\n');
        line
    }

    fn name(&self) -> Option<Vec<u8>> {
        Some(match self.source() {
            Some(Source::Input { dentry, .. } | Source::Written { dentry, .. }) => dentry.path(),
            Some(Source::Shared { name, .. }) if name.starts_with(b"anon_inode:") => name.clone(),
            Some(Source::Shared { name, .. }) => [name, b" (deleted)".as_slice()].concat(),
            None if self.vm_flags.contains(VmFlags::HEAP) => b"[heap]".into(),
            None if self.vm_flags.contains(VmFlags::MAIN_STACK) => b"[stack]".into(),
            None if self.vm_flags.contains(VmFlags::VDSO) => b"[vdso]".into(),
            Some(Source::Trampolines { .. }) | None => return None,
        })
    }
}

/// An ELF file whose code is mapped.
pub struct Module {
    pub path: Vec<u8>,
    /// Added (wrapping) to an address that it was linked for, gives the one in memory.
    pub bias: u64,
    /// Where its `.eh_frame_hdr` is in memory.
    pub unwinding_index: Option<Range<u64>>,
}

pub fn module_at(kernel: &mut Kernel, address: u64) -> Option<Module> {
    let (_, mapping) = kernel.spaces.memory_here().at(address)?;
    let (dentry, offset) = (mapping.dentry()?.clone(), mapping.offset_at(address));
    let image = super::program::read_image(kernel.platform, &dentry).ok()?.ok()?;
    let mut segments = image.segments.iter();
    let segment = segments.find(|it| offset.wrapping_sub(it.offset) < it.file_bytes)?;
    let bias = address.wrapping_sub(segment.address + (offset - segment.offset));
    let index = image.unwinding_index;
    let unwinding_index = index.map(|it| it.start.wrapping_add(bias)..it.end.wrapping_add(bias));
    Some(Module { path: dentry.path(), bias, unwinding_index })
}
