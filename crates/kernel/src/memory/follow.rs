//! Mappings that follow changes in their files. Only a process can change its own real mappings,
//! so each that is affected is visited before any thread runs again.

use core::ops::Range;

use super::code::{showing, without_copy};
use super::map::install;
use super::mapping::{Mapping, Source, VmFlags};
use super::{AddressSpace, page_up};
use crate::filesystem::{Dentry, Mappings, Pages};
use crate::memory_file::Extent;
use crate::platform::Protection;
use crate::prelude::*;

/// A process's own pages pass through the kernel's heap in pieces of at most this size.
const MOVED_BYTES: usize = 1 << 20;

impl Mappings for Kernel {
    fn file_resized(&mut self, extent: &Rc<Extent>, old_bytes: u64, new_bytes: u64) {
        file_resized(self, extent, old_bytes, new_bytes);
    }

    fn files_grew(&mut self) {
        if self.memory_file.has_stranded() {
            self.spaces.do_last(super::spilling::move_stranded);
        }
    }

    fn file_will_change(&mut self, file: &Dentry) {
        file_will_change(self, file);
    }

    fn pages_cleaned(&self, file: Option<&Dentry>, bytes: Range<u64>) {
        super::watch::clean_everywhere(self, file, bytes);
    }

    fn code_will_change(&mut self, extent: &Rc<Extent>) {
        code_will_change(self, extent);
    }

    fn may_write_through(&self, extent: &Extent) -> bool {
        let mut views = self.spaces.in_use().flat_map(|(_, space)| space.views_of(extent));
        views.any(|(_, mapping)| mapping.writes_through())
    }

    fn mapped_pages(&self, file: &Dentry) -> Vec<Range<u64>> {
        let views = self.spaces.in_use().flat_map(|(_, space)| views_of_file(space, file));
        views.map(|(pages, it)| it.offset_at(pages.start)..it.offset_at(pages.end)).collect()
    }

    fn is_mapped_otherwise(
        &self,
        file: &Dentry,
        own: Option<crate::filesystem::MappedFile>,
    ) -> bool {
        let mut views = self.spaces.in_use().flat_map(|(_, space)| views_of_file(space, file));
        views.any(|(_, mapping)| mapping.file() != own.as_ref())
    }

    fn all_mapped_files(&self) -> impl Iterator<Item = (&Dentry, &crate::filesystem::MappedFile)> {
        let mappings = self.spaces.in_use().flat_map(|(_, space)| space.iter());
        mappings.filter_map(|(_, mapping)| mapping.dentry().zip(mapping.file()))
    }

    fn is_running(&self, file: &Dentry) -> bool {
        let mut programs = self.spaces.in_use().filter_map(|(_, space)| space.executable.as_ref());
        programs.any(|program| program.is_same_file(file))
    }

    fn is_caller_the_linker(&mut self) -> bool {
        let caller = self.context().registers.rip;
        self.spaces.memory_here().linker.contains(&caller)
    }

    fn mapped_files(&mut self, protection: Protection) -> impl Iterator<Item = &Dentry> {
        let mappings = self.spaces.memory_here().iter().map(|(_, mapping)| mapping);
        mappings.filter(move |it| it.protection.contains(protection)).filter_map(Mapping::dentry)
    }

    fn needed_libraries(&mut self, file: &Dentry) -> Vec<Vec<u8>> {
        super::dynamic::needed_libraries(self.platform, file)
    }

    fn possible_library_names(&mut self) -> Vec<Vec<u8>> {
        super::dynamic::possible_names(self)
    }

    fn search_directories(&mut self) -> Vec<Vec<u8>> {
        super::dynamic::search_directories(self)
    }

    fn replace_mapped_file(&mut self, old: &Dentry, new: &Dentry) -> u64 {
        let (views, mut end) = (views_of_file(self.spaces.memory_here(), old), 0);
        for (pages, old) in Vec::from_iter(views.map(|(pages, it)| (pages.clone(), it.clone()))) {
            let (offset, file) = (old.offset_at(0), old.file().cloned());
            end = end.max(old.offset_at(pages.end));
            if let Ok(new) =
                Mapping::of_file(self, new.clone(), offset, old.protection, old.vm_flags)
            {
                install(self, pages, new.through(file));
            }
        }
        end
    }
}

/// Moves the start of the inaccessible pages, in every process that has mapped that far.
/// Pages that are cut off lose their private changes too.
fn file_resized(kernel: &mut Kernel, extent: &Rc<Extent>, old_bytes: u64, new_bytes: u64) {
    let changed = page_up(old_bytes.min(new_bytes))..page_up(old_bytes.max(new_bytes));
    if changed.is_empty() || Rc::strong_count(extent) == 1 {
        return;
    }
    let mut affected = Vec::new();
    for (id, space) in kernel.spaces.in_use() {
        for (pages, mapping) in space.views_of(extent) {
            let part =
                mapping.address_of(changed.start, pages)..mapping.address_of(changed.end, pages);
            affected.extend((!part.is_empty()).then_some((id, part)));
        }
    }
    for (id, part) in affected {
        kernel.spaces.do_in(id, move |kernel| {
            let space = kernel.spaces.memory_here();
            if new_bytes < old_bytes {
                space.break_pins(&part);
            }
            for (pages, mapping) in space.within(part) {
                if new_bytes < old_bytes && !mapping.vm_flags.contains(VmFlags::SHARED) {
                    mapping.discard(kernel.platform, pages.clone());
                }
                mapping.realise_protection(kernel.platform, pages);
            }
        });
    }
}

/// Processes that run a copy of the file's code go over to the file itself, and so see the change.
fn code_will_change(kernel: &mut Kernel, extent: &Rc<Extent>) {
    let spaces = kernel.spaces.in_use();
    let affected = spaces.filter_map(|(id, space)| space.views_of(extent).next().map(|_| id));
    for id in Vec::from_iter(affected) {
        let extent = extent.clone();
        kernel.spaces.do_in(id, move |kernel| {
            let views = kernel.spaces.memory_here().views_of(&extent);
            let followers =
                views.filter_map(|(pages, it)| Some((pages.clone(), without_copy(it)?)));
            for (pages, mapping) in Vec::from_iter(followers) {
                install(kernel, pages, mapping);
            }
        });
    }
}

fn views_of_file<'a>(
    space: &'a AddressSpace,
    file: &'a Dentry,
) -> impl Iterator<Item = (&'a Range<u64>, &'a Mapping)> {
    space.iter().filter(|(_, mapping)| mapping.dentry().is_some_and(|it| it.is_same_file(file)))
}

/// A lower-layer file is about to be copied up, and all who have mapped it must see the copy.
fn file_will_change(kernel: &mut Kernel, file: &Dentry) {
    let spaces = kernel.spaces.in_use();
    let affected = spaces.filter_map(|(id, space)| views_of_file(space, file).next().map(|_| id));
    for id in Vec::from_iter(affected) {
        let file = file.clone();
        kernel.spaces.do_in(id, move |kernel| move_to_copy(kernel, &file));
    }
}

/// Private mappings among `pages` are about to become writable. See [`Dentry::copy_up`].
pub(super) fn will_be_writable(kernel: &mut Kernel, pages: Range<u64>) -> Result<(), Errno> {
    for (_, mapping) in kernel.spaces.memory_here().pieces(pages) {
        if mapping.vm_flags.contains(VmFlags::OPENED_WRITABLE)
            && let Some(Source::Input { dentry, .. }) = mapping.source()
        {
            dentry.copy_up(kernel)?;
            move_to_copy(kernel, dentry);
        }
    }
    Ok(())
}

/// Each mapping of the file as it was installed goes over to the copy, and takes along the pages that are its own.
fn move_to_copy(kernel: &mut Kernel, file: &Dentry) {
    let Ok(Pages::MemoryFile(extent)) = file.pages(kernel, false) else { return };
    let views = views_of_file(kernel.spaces.memory_here(), file);
    let views = views.filter(|(_, old)| matches!(old.source(), Some(Source::Input { .. })));
    for (pages, old) in Vec::from_iter(views.map(|(pages, it)| (pages.clone(), it.clone()))) {
        let new = match old.protection.contains(Protection::EXECUTE) {
            true => showing(&old, file, &extent),
            false => Mapping::of_file(
                kernel,
                file.clone(),
                old.offset_at(0),
                old.protection,
                old.vm_flags,
            )
            .map(|new| Mapping { policy: old.policy, ..new.through(old.file().cloned()) })
            .ok(),
        };
        let Some(new) = new else { continue };
        let mut rest = pages.clone();
        if old.vm_flags.contains(VmFlags::WAS_WRITABLE) {
            super::require_first_stores(kernel);
            let end = old.end_of_source(&pages).min(new.end_of_source(&pages));
            for run in kernel.platform.own_pages(pages.start..end) {
                for start in run.clone().step_by(MOVED_BYTES) {
                    let own = start..run.end.min(start + MOVED_BYTES as u64);
                    install_keeping(kernel, rest.start..own.end, &new, own.clone());
                    rest.start = own.end;
                }
            }
        }
        if !rest.is_empty() {
            install(kernel, rest, new);
        }
    }
}

/// Puts `mapping` at `pages`. Those that are the process's `own` keep their bytes.
fn install_keeping(kernel: &mut Kernel, pages: Range<u64>, mapping: &Mapping, own: Range<u64>) {
    let (platform, mut bytes) = (kernel.platform, vec![0; (own.end - own.start) as usize]);
    platform.protect(own.clone(), Protection::READ);
    platform.read(own.start, &mut bytes).expect("the pages are readable");
    install(kernel, pages, mapping.clone());
    platform.protect(own.clone(), Protection::READ | Protection::WRITE);
    platform.write(own.start, &bytes).expect("the pages are writable");
    mapping.realise_protection(platform, own);
}
