//! Patched code. An executable mapping of an ELF file shows a copy whose `syscall`
//! instructions jump to trampolines, which must lie just below the image.
//!
//! A dynamic linker doesn't know that. It first maps the whole file wherever we like, so we leave
//! room below; then it maps the code over that, and we put the trampolines in the room. If there
//! is none, the mapping gets the slower copy that needs no trampolines.
//!
//! The engine patches a lower-layer file when it is first read, and a file that a guest has written
//! when it is first mapped.

use core::ops::Range;

use tidelock_protocol::counted::CodePage;
use tidelock_protocol::layout::USER_END;
use tidelock_protocol::lower::{Content, Patched};

use super::elf::Image;
use super::mapping::{CodeVariant, Mapping, Source, VmFlags};
use super::{AddressSpace, page_down};
use crate::filesystem::{Dentry, Mappings};
use crate::memory_file::Extent;
use crate::platform::{Platform, Protection};
use crate::prelude::*;

/// Where the file's bytes and their patched copies are in the inputs.
pub(super) fn patches(mapping: &Mapping) -> Option<(Content, Patched)> {
    let content = match mapping.source()? {
        Source::Written { code, extent, .. } => {
            (*code.get_or_init(|| {
                current_content(mapping).inspect(|_| extent.is_code_copied.set(true))
            }))?
        }
        _ => current_content(mapping)?,
    };
    Some((content, content.patched?))
}

fn current_content(mapping: &Mapping) -> Option<Content> {
    match mapping.source()? {
        Source::Input { content, .. } => Some(*content),
        // A shared mapping must go on showing what is written to the file.
        Source::Written { dentry, extent, .. } if !mapping.vm_flags.contains(VmFlags::SHARED) => {
            Image::read(dentry.size(), |offset, into| extent.read(offset, into)).ok()?;
            extent.patch(dentry.size())
        }
        _ => None,
    }
}

/// The room to leave below a mapping that is not yet placed.
pub fn room_below(mapping: &Mapping) -> u64 {
    let from_the_start = (mapping.offset_at(0) == 0).then(|| current_content(mapping)?.patched);
    from_the_start.flatten().map_or(0, |patched| patched.trampolines.length)
}

pub fn needs_patches(space: &AddressSpace, mapping: &Mapping) -> bool {
    mapping.protection.contains(Protection::EXECUTE)
        && !space.is_counted
        && !must_show_file(mapping)
        && mapping.view.as_ref().is_some_and(|view| view.code_variant == CodeVariant::Original)
        && patches(mapping).is_some()
}

/// A copy that the program may have changed could never [give way to its file](without_copy).
fn must_show_file(mapping: &Mapping) -> bool {
    mapping.vm_flags.contains(VmFlags::WAS_WRITABLE) && mapping.extent().is_some()
}

/// Called just before `mapping` is made at `pages`.
pub fn choose_code_variant(kernel: &mut Kernel, pages: &Range<u64>, mapping: &mut Mapping) {
    if !needs_patches(kernel.spaces.memory_here(), mapping) {
        return;
    }
    patches(mapping).into_iter().for_each(|(_, patched)| kernel.traps.remember(patched.traps));
    let has_trampolines = !mapping.vm_flags.contains(VmFlags::WAS_WRITABLE)
        && provide_trampolines(kernel, pages, mapping).is_some();
    if let Some(view) = &mut mapping.view {
        view.set_code_variant(if has_trampolines {
            CodeVariant::Fast
        } else {
            CodeVariant::Standalone
        });
    }
}

/// A patched copy can't show stores through a shared mapping of its file. If there is one already,
/// the code that has just been mapped at `address` is treated as that of a file that changes.
pub fn heed_shared_stores(kernel: &mut Kernel, address: u64) {
    let Some((_, mapping)) = kernel.spaces.memory_here().at(address) else { return };
    let Some(Source::Written { extent, .. }) = mapping.source() else { return };
    let extent = extent.clone();
    if extent.is_code_copied.get() && kernel.may_write_through(&extent) {
        extent.is_code_copied.set(false);
        kernel.code_will_change(&extent);
    }
}

pub fn is_trampolines(mapping: &Mapping) -> bool {
    matches!(mapping.source(), Some(Source::Trampolines { .. }))
}

/// The numbers of the files that have trampolines in `pages`.
pub fn served_from(space: &AddressSpace, pages: Range<u64>) -> Vec<u64> {
    let file = |(_, mapping): (_, &Mapping)| match mapping.source()? {
        Source::Trampolines { file_number, .. } => Some(*file_number),
        _ => None,
    };
    space.within(pages).filter_map(file).collect()
}

/// `pages` are about to become writable. A trampoline would go on doing what the code used to say.
pub fn drop_detours_around(kernel: &mut Kernel, pages: Range<u64>) {
    let mappings = kernel.spaces.memory_here().within(pages);
    let files = Vec::from_iter(mappings.filter_map(|(_, mapping)| file_with_detours(mapping)));
    drop_detours_of(kernel, &files);
}

/// Has all the code of these files do without trampolines. None of it has ever been writable.
pub fn drop_detours_of(kernel: &mut Kernel, files: &[u64]) {
    if files.is_empty() {
        return;
    }
    let is_theirs =
        |mapping: &Mapping| file_with_detours(mapping).is_some_and(|file| files.contains(&file));
    change_variant(kernel, CodeVariant::Standalone, is_theirs);
}

/// An instruction has faulted at `rip`. If a detour has changed that byte, the program has jumped into the
/// middle of an instruction. Its file then does without detours, and this returns true.
pub fn undo_detour_at(kernel: &mut Kernel, rip: u64) -> bool {
    let platform = kernel.platform;
    let changed_file = kernel.spaces.memory_here().at(rip).and_then(|(_, mapping)| {
        let (file, (_, patched)) = (file_with_detours(mapping)?, patches(mapping)?);
        let offset = mapping.offset_at(rip).wrapping_sub(patched.code.offset);
        let byte_of = |copy: u64| {
            let mut byte = [0];
            platform.read_input(copy + offset, &mut byte);
            byte
        };
        // The shim gives a fault in a copy the address of the branch that leads there.
        let is_branch = |byte: [u8; 1]| matches!(byte, [0x2e | 0xe8 | 0xe9]);
        let byte = (offset < patched.code.length).then(|| byte_of(patched.direct))?;
        (!is_branch(byte) && byte != byte_of(patched.standalone)).then_some(file)
    });
    drop_detours_of(kernel, changed_file.as_slice());
    changed_file.is_some()
}

/// Has the program that runs here counted from now on. Its code loses its patches, unless it may hold changes.
/// The trampolines stay, since a thread may be in one.
pub fn count_running_program(kernel: &mut Kernel) {
    kernel.spaces.memory_here().is_counted = true;
    kernel.platform.start_counting();
    let is_unchanged = |mapping: &Mapping| !mapping.vm_flags.contains(VmFlags::WAS_WRITABLE);
    change_variant(kernel, CodeVariant::Original, is_unchanged);
}

/// Gives a debugged program the very code that it has in a run.
pub fn send_calls_direct(kernel: &mut Kernel) {
    change_variant(kernel, CodeVariant::Direct, |mapping| file_with_detours(mapping).is_some());
}

fn change_variant(kernel: &mut Kernel, variant: CodeVariant, is_meant: impl Fn(&Mapping) -> bool) {
    let space = kernel.spaces.memory_here();
    for (pages, mut mapping) in space.pieces(0..USER_END) {
        if is_meant(&mapping)
            && let Some(view) = mapping.view.as_mut().filter(|view| view.code_variant != variant)
        {
            view.set_code_variant(variant);
            mapping.realise(kernel.platform, pages.clone());
            space.set(pages, mapping);
        }
    }
}

fn file_with_detours(mapping: &Mapping) -> Option<u64> {
    let view = mapping.view.as_ref().filter(|view| view.code_variant.has_detours())?;
    Some(view.source.dentry()?.number)
}

fn provide_trampolines(kernel: &mut Kernel, pages: &Range<u64>, mapping: &Mapping) -> Option<()> {
    let (content, patched) = patches(mapping)?;
    if patched.trampolines.length == 0 {
        return Some(());
    }
    let start = load_bias(kernel.platform, &content, pages, mapping)?
        .wrapping_add(patched.trampolines_address);
    let place = start..start.checked_add(patched.trampolines.length)?;
    let file_number = mapping.dentry()?.number;
    let space = kernel.spaces.memory_here();
    if let Some((range, present)) = space.at(start) {
        let Source::Trampolines { file_number: theirs, .. } = *present.source()? else {
            return None;
        };
        return (theirs == file_number && *range == place).then_some(());
    }
    if !space.is_free(&place) || (place.start < pages.end && pages.start < place.end) {
        return None;
    }
    let source = Source::Trampolines {
        input_offset: patched.trampolines.offset,
        bytes: patched.trampolines.length,
        file_number,
        code: pages.start,
    };
    let trampolines =
        Mapping::of(source, 0, Protection::READ | Protection::EXECUTE, VmFlags::empty());
    super::map::install(kernel, place, trampolines.moved_by(start));
    Some(())
}

/// How far from its linked address the first code in `pages` would be.
fn load_bias(
    platform: &dyn Platform,
    content: &Content,
    pages: &Range<u64>,
    mapping: &Mapping,
) -> Option<u64> {
    let read =
        |offset, into: &mut [u8]| platform.read_input(content.original.offset + offset, into);
    let image = Image::read(content.original.length, read).ok()?;
    let offset = mapping.offset_at(pages.start);
    let code = image.segments.iter().find(|segment| {
        segment.protection.contains(Protection::EXECUTE)
            && offset < segment.offset + segment.file_bytes
    })?;
    let mapped_at = pages.start.wrapping_add(page_down(code.offset).wrapping_sub(offset));
    Some(mapped_at.wrapping_sub(page_down(code.address)))
}

/// If `mapping` runs a copy of its file's code, one that shows the file itself, and is treated like
/// generated code. A mapping that the program may have changed can't be replaced.
pub(super) fn without_copy(mapping: &Mapping) -> Option<Mapping> {
    let Source::Written { dentry, extent, code, is_program } = mapping.source()? else {
        return None;
    };
    let is_copy = code.get().is_some_and(Option::is_some) || is_program.get() == Some(&true);
    if !is_copy || mapping.vm_flags.contains(VmFlags::WAS_WRITABLE) {
        return None;
    }
    showing(mapping, dentry, extent)
}

/// `mapping`, as a view of the file in `extent` itself. What it runs counts as generated code.
pub(super) fn showing(mapping: &Mapping, dentry: &Dentry, extent: &Rc<Extent>) -> Option<Mapping> {
    let (dentry, extent) = (dentry.clone(), extent.clone());
    let source = Source::Written { dentry, extent, code: None.into(), is_program: false.into() };
    let mut mapping = mapping.clone();
    let view = mapping.view.as_mut()?;
    (view.source, view.code_variant) = (Rc::new(source), CodeVariant::Original);
    Some(mapping)
}

/// Unmapping a whole library takes its trampolines too.
pub fn with_trampolines(space: &AddressSpace, pages: Range<u64>) -> Range<u64> {
    let below = space.at(pages.start.wrapping_sub(1));
    match below.and_then(|(range, mapping)| Some((range, mapping.source()?))) {
        Some((range, Source::Trampolines { code, .. })) if pages.contains(code) => {
            range.start..pages.end
        }
        _ => pages,
    }
}

impl Kernel {
    /// The bytes at `address` as a run with no debugger has them, if they are code that uses trampolines.
    pub fn code_with_detours<const COUNT: usize>(&mut self, address: u64) -> Option<[u8; COUNT]> {
        let (_, mapping) = self.spaces.memory_here().at(address)?;
        let (_, patched) = file_with_detours(mapping).and_then(|_| patches(mapping))?;
        let offset = mapping.offset_at(address).checked_sub(patched.code.offset)?;
        (offset + COUNT as u64 <= patched.code.length).then(|| {
            let mut bytes = [0; COUNT];
            self.platform.read_input(patched.direct + offset, &mut bytes);
            bytes
        })
    }

    /// What the translator must know of `page`, if the guest may execute it, and whether the page
    /// must first be made the process's own copy.
    ///
    /// Code from a file that guests can write is aliased, and slow to run. But a program that was
    /// built or unpacked in the run should be quick. So it runs from a copy, as in a native run, until
    /// its file is written.
    pub fn code_page(&mut self, page: u64) -> Option<(CodePage, bool)> {
        let space = self.spaces.memory_here();
        let (pages, mapping) = space.at(page).filter(|_| !space.awaits_touch(page))?;
        if !mapping.protection.contains(Protection::EXECUTE) || page >= mapping.end_of_source(pages)
        {
            return None;
        }
        let needs_copy = match mapping.source() {
            Some(Source::Written { dentry, extent, is_program, .. }) => {
                let read = |offset, into: &mut [u8]| extent.read(offset, into);
                let needs_copy = !mapping.vm_flags.contains(VmFlags::SHARED)
                    && !must_show_file(mapping)
                    && *is_program.get_or_init(|| Image::read(dentry.size(), read).is_ok());
                extent.is_code_copied.update(|is_copied| is_copied || needs_copy);
                needs_copy
            }
            _ => false,
        };
        let is_aliased = mapping.extent().is_some() && !needs_copy;
        let is_writable = mapping.protection.contains(Protection::WRITE);
        Some((CodePage { is_writable, is_aliased, runs_natively: false }, needs_copy))
    }
}
