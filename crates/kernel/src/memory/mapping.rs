//! What is at an address. A [`Mapping`] holds no address of its own, only the distance between
//! addresses and offsets, so both halves of a split mapping are equal and equal neighbours merge.

use core::cell::OnceCell;
use core::ops::Range;

use tidelock_protocol::layout::PAGE_BYTES;
use tidelock_protocol::lower::{Content, Patched};

use super::{page_down, page_up};
use crate::filesystem::{Dentry, MappedFile};
use crate::memory_file::Extent;
use crate::platform::{Backing, Platform, Protection};
use crate::prelude::*;

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct VmFlags: u16 {
        const SHARED = 1 << 0;
        /// Shares a file that was opened for reading only.
        const NEVER_WRITABLE = 1 << 1;
        /// May hold private changes.
        const WAS_WRITABLE = 1 << 2;
        const LOCKED = 1 << 3;
        const NOT_INHERITED = 1 << 4;
        const WIPED_ON_FORK = 1 << 5;
        const GROWS_DOWN = 1 << 6;
        /// Is expected to stay mostly untouched, so it doesn't count as memory in use.
        const SPARSE = 1 << 7;
        const HEAP = 1 << 8;
        const MAIN_STACK = 1 << 9;
        const VDSO = 1 << 10;
        /// The pages of a kernel object, such as an io_uring. They can't be added to or removed.
        const DONT_EXPAND = 1 << 11;
        /// Maps a file on tmpfs that a load could change: it is shared, or has holes.
        const TOUCHES_TMPFS = 1 << 12;
        /// Is private, and maps a file that was opened for writing too.
        const OPENED_WRITABLE = 1 << 13;
        /// Is sparse, and no stack.
        const RESERVATION = 1 << 14;
    }
}

#[derive(Clone, PartialEq)]
pub struct Mapping {
    pub protection: Protection,
    pub vm_flags: VmFlags,
    /// The mode that `mbind` set. With one node it has no effect.
    pub policy: u16,
    /// `None` for private zeros.
    pub(super) view: Option<View>,
}

#[derive(Clone)]
pub(super) struct View {
    pub source: Rc<Source>,
    /// The open file that it was mapped through, if a guest did that.
    pub file: Option<MappedFile>,
    pub code_variant: CodeVariant,
    /// Added (wrapping) to an address, gives the offset in the source.
    pub shift: u64,
    /// The starts and ends of what lies around [`Content::native`], once they have been read.
    generated: OnceCell<Rc<[u64]>>,
}

pub(super) enum Source {
    Input {
        dentry: Dentry,
        content: Content,
    },
    Written {
        dentry: Dentry,
        extent: Rc<Extent>,
        /// A patched copy of the file as it was when it was first mapped as code.
        code: OnceCell<Option<Content>>,
        /// Whether it was an ELF file when a counted process first ran it.
        is_program: OnceCell<bool>,
    },
    Shared {
        name: Vec<u8>,
        extent: Rc<Extent>,
        bytes: u64,
    },
    /// They serve the patched code at `code`.
    Trampolines {
        input_offset: u64,
        bytes: u64,
        file_number: u64,
        code: u64,
    },
}

/// Which copy of a file's code is mapped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CodeVariant {
    Original,
    Fast,
    /// The same as `Fast` in any run without a debugger.
    Direct,
    Standalone,
}

impl CodeVariant {
    pub fn has_detours(self) -> bool {
        matches!(self, Self::Fast | Self::Direct)
    }
}

impl View {
    pub fn set_code_variant(&mut self, variant: CodeVariant) {
        (self.code_variant, self.generated) = (variant, OnceCell::new());
    }
}

impl PartialEq for View {
    fn eq(&self, other: &Self) -> bool {
        // Linux merges neighbours that were mapped through the same open file. Patched code has
        // trampolines for each time that it was mapped, so it stays apart.
        let is_same_file = || {
            self.file.is_some()
                && self.file == other.file
                && self.code_variant == CodeVariant::Original
                && self.source.extent().map(|it| it.id()) == other.source.extent().map(|it| it.id())
        };
        (Rc::ptr_eq(&self.source, &other.source) || is_same_file())
            && (self.code_variant, self.shift) == (other.code_variant, other.shift)
    }
}

impl Source {
    pub fn dentry(&self) -> Option<&Dentry> {
        match self {
            Self::Input { dentry, .. } | Self::Written { dentry, .. } => Some(dentry),
            Self::Shared { .. } | Self::Trampolines { .. } => None,
        }
    }

    pub fn extent(&self) -> Option<&Rc<Extent>> {
        match self {
            Self::Written { extent, .. } | Self::Shared { extent, .. } => Some(extent),
            Self::Input { .. } | Self::Trampolines { .. } => None,
        }
    }

    fn bytes(&self) -> u64 {
        match self {
            Self::Input { content, .. } => content.original.length,
            Self::Written { dentry, .. } => dentry.size(),
            Self::Shared { bytes, .. } | Self::Trampolines { bytes, .. } => *bytes,
        }
    }
}

impl Mapping {
    pub fn zeros(protection: Protection, vm_flags: VmFlags) -> Self {
        Self { protection, vm_flags, policy: 0, view: None }
    }

    /// A view of `source` from `offset`, as it would be at address zero.
    pub(super) fn of(
        source: Source,
        offset: u64,
        protection: Protection,
        vm_flags: VmFlags,
    ) -> Self {
        let view = View {
            source: Rc::new(source),
            file: None,
            code_variant: CodeVariant::Original,
            shift: offset,
            generated: OnceCell::new(),
        };
        Self { view: Some(view), ..Self::zeros(protection, vm_flags) }.with_protection(protection)
    }

    /// The same for a regular file.
    pub fn of_file(
        kernel: &mut Kernel,
        dentry: Dentry,
        offset: u64,
        protection: Protection,
        vm_flags: VmFlags,
    ) -> Result<Self> {
        use crate::filesystem::Pages;
        let writes_through =
            vm_flags.contains(VmFlags::SHARED) && !vm_flags.contains(VmFlags::NEVER_WRITABLE);
        let pages = dentry.pages(kernel, writes_through)?;
        let source = match pages {
            Pages::Input(content) => Source::Input { dentry, content },
            Pages::MemoryFile(extent) => Source::Written {
                dentry,
                extent,
                code: OnceCell::new(),
                is_program: OnceCell::new(),
            },
        };
        Ok(Self::of(source, offset, protection, vm_flags))
    }

    pub fn through(mut self, file: Option<MappedFile>) -> Self {
        if let Some(view) = &mut self.view {
            view.file = file;
        }
        self
    }

    /// The same contents, `distance` (wrapping) higher up.
    pub(super) fn moved_by(mut self, distance: u64) -> Self {
        if let Some(view) = &mut self.view {
            view.shift = view.shift.wrapping_sub(distance);
        }
        self
    }

    /// Every mapping that becomes writable comes this way, so its file is told here.
    pub(super) fn with_protection(mut self, protection: Protection) -> Self {
        self.protection = protection;
        if protection.contains(Protection::WRITE) && self.view.is_some() {
            if !self.vm_flags.contains(VmFlags::SHARED) {
                self.vm_flags |= VmFlags::WAS_WRITABLE;
            } else if let Some(dentry) = self.dentry() {
                dentry.expose();
            }
        }
        self
    }

    pub(super) fn source(&self) -> Option<&Source> {
        self.view.as_ref().map(|view| &*view.source)
    }

    pub fn dentry(&self) -> Option<&Dentry> {
        self.source()?.dentry()
    }

    pub fn file(&self) -> Option<&MappedFile> {
        self.view.as_ref()?.file.as_ref()
    }

    pub fn extent(&self) -> Option<&Rc<Extent>> {
        self.source()?.extent()
    }

    /// Whether it is shared and could be made writable: Linux's `VM_SHARED`.
    pub fn writes_through(&self) -> bool {
        self.vm_flags & (VmFlags::SHARED | VmFlags::NEVER_WRITABLE) == VmFlags::SHARED
    }

    /// Whether it shows what other processes store.
    pub fn is_shared_memory(&self) -> bool {
        self.vm_flags.contains(VmFlags::SHARED) && self.extent().is_some()
    }

    pub fn offset_at(&self, address: u64) -> u64 {
        self.view.as_ref().map_or(0, |view| address.wrapping_add(view.shift))
    }

    /// Whether its pages count as the process's own memory.
    pub fn is_committed(&self) -> bool {
        self.counts_when_written() && !self.vm_flags.contains(VmFlags::SPARSE)
    }

    /// Whether those that have been stored into count against a container's limit.
    pub(super) fn counts_when_written(&self) -> bool {
        let is_memory = matches!(self.source(), None | Some(Source::Shared { .. }));
        is_memory
            && self.protection.contains(Protection::WRITE)
            && self.vm_flags & (VmFlags::SPARSE | VmFlags::RESERVATION) != VmFlags::SPARSE
    }

    /// Where in `pages` the source ends. Touching what follows is a bus error.
    pub(crate) fn end_of_source(&self, pages: &Range<u64>) -> u64 {
        self.source().map_or(pages.end, |source| self.address_of(page_up(source.bytes()), pages))
    }

    /// The address in `pages` that is nearest to where `offset` is mapped.
    pub(super) fn address_of(&self, offset: u64, pages: &Range<u64>) -> u64 {
        let distance = page_down(offset).saturating_sub(self.offset_at(pages.start));
        pages.start + distance.min(pages.end - pages.start)
    }

    /// Makes the real mapping. Pages past the end of a file are inaccessible, because what really
    /// follows is another file or more zeros; the fault is turned into `SIGBUS` when it comes.
    pub(super) fn realise(&self, platform: &dyn Platform, pages: Range<u64>) {
        if let Some(extent) = self.extent() {
            extent.end_alias_epoch();
        }
        let (end, protection) = (self.end_of_source(&pages), self.real_protection(platform));
        let code = self.patched_code().map_or(0..0, |(offsets, _)| offsets);
        let [from, to] = [code.start, code.end].map(|at| self.address_of(at, &(pages.start..end)));
        for part in [pages.start..from, from..to, to..end] {
            self.map_backed(platform, part, protection);
        }
        self.close_generated(platform, pages.start..end, protection);
        let room_to_grow =
            self.extent().map_or(end, |extent| self.address_of(extent.bytes(), &pages));
        self.map_backed(platform, end..room_to_grow, Protection::empty());
        if room_to_grow < pages.end {
            platform.map(room_to_grow..pages.end, Protection::empty(), Backing::Zero);
        }
    }

    fn map_backed(&self, platform: &dyn Platform, mut pages: Range<u64>, protection: Protection) {
        while !pages.is_empty() {
            let offset = self.offset_at(pages.start);
            let bytes = self.extent().map_or(u64::MAX, |extent| extent.contiguous_bytes(offset));
            let end = pages.start + bytes.min(pages.end - pages.start);
            platform.map(pages.start..end, protection, self.backing_at(pages.start));
            pages.start = end;
        }
    }

    /// Drops the private changes to `pages`.
    pub(super) fn discard(&self, platform: &dyn Platform, pages: Range<u64>) {
        if let Some(Source::Input { .. }) = self.source() {
            self.realise(platform, pages.clone());
            self.realise_protection(platform, pages);
        } else {
            platform.discard(pages);
        }
    }

    /// The processor may not run [generated code](super::generated). Some pages of a mapping that
    /// has never been writable may have less than this.
    pub(crate) fn real_protection(&self, platform: &dyn Platform) -> Protection {
        match self.is_all_generated() && !platform.runs_code_in_place() {
            true => self.protection.in_effect() - Protection::EXECUTE,
            false => self.protection.in_effect(),
        }
    }

    /// `pages` have just been given `protection`. Those of generated code lose the right to run.
    fn close_generated(&self, platform: &dyn Platform, pages: Range<u64>, protection: Protection) {
        if protection.contains(Protection::EXECUTE) {
            for part in self.generated_parts(platform, pages) {
                platform.protect(part, protection.in_effect() - Protection::EXECUTE);
            }
        }
    }

    /// The pages of a file are taken to be [clean](super::watch).
    pub(super) fn realise_protection(&self, platform: &dyn Platform, pages: Range<u64>) {
        let mut protection = self.real_protection(platform);
        if self.hides_clean_pages() {
            protection = Protection::empty();
        } else if self.is_watched() {
            protection -= Protection::WRITE;
        }
        self.protect_as(platform, pages.clone(), protection);
        self.close_generated(platform, pages.start..self.end_of_source(&pages), protection);
    }

    pub(super) fn protect_as(
        &self,
        platform: &dyn Platform,
        pages: Range<u64>,
        protection: Protection,
    ) {
        let end = self.end_of_source(&pages);
        if pages.start < end {
            platform.protect(pages.start..end, protection);
        }
        if end < pages.end {
            platform.protect(end..pages.end, Protection::empty());
        }
    }

    /// Changes a byte, whatever the protection.
    pub(crate) fn poke(&self, platform: &dyn Platform, address: u64, byte: u8) {
        let page = page_down(address)..page_down(address) + PAGE_BYTES;
        platform.protect(page.clone(), Protection::READ | Protection::WRITE);
        platform.write(address, &[byte]).expect("the page is writable");
        platform.protect(page.clone(), self.real_protection(platform));
        self.close_generated(platform, page, self.real_protection(platform));
    }

    /// Whether it is executable, and the patcher has seen none of it as it may now be.
    pub(super) fn is_all_generated(&self) -> bool {
        match self.source() {
            _ if !self.protection.contains(Protection::EXECUTE) => false,
            _ if self.vm_flags.contains(VmFlags::WAS_WRITABLE) => true,
            Some(Source::Trampolines { .. }) => false,
            _ => self.swept_content().is_none() && !self.vm_flags.contains(VmFlags::VDSO),
        }
    }

    pub(super) fn swept_content(&self) -> Option<Content> {
        match self.source()? {
            Source::Input { content, .. } => Some(*content),
            Source::Written { code, .. } => *code.get()?,
            Source::Shared { .. } | Source::Trampolines { .. } => None,
        }
    }

    /// The parts of `pages`, which are executable, that run from the translator's cache.
    pub(super) fn generated_parts(
        &self,
        platform: &dyn Platform,
        pages: Range<u64>,
    ) -> impl Iterator<Item = Range<u64>> {
        let offsets: &[[u64; 2]] = match (&self.view, self.swept_content()) {
            _ if platform.runs_code_in_place() => &[],
            _ if self.is_all_generated() => &[[0, u64::MAX]],
            (Some(view), Some(Content { native, patched, .. })) => {
                let fast = patched.filter(|_| view.code_variant.has_detours());
                let native = fast.map_or(native, |patched| patched.fast_native);
                let bounds = view.generated.get_or_init(|| {
                    let mut bounds = vec![0_u64; native.length as usize / size_of::<u64>()];
                    platform.read_input(native.offset, bounds.as_mut_bytes());
                    [0].into_iter().chain(bounds).chain([u64::MAX]).collect()
                });
                bounds.as_chunks().0
            }
            _ => &[],
        };
        let (first, bytes, last) =
            (self.offset_at(pages.start), pages.end - pages.start, pages.end);
        let onward = offsets[offsets.partition_point(|&[_, end]| end <= first)..].iter();
        let parts = onward.map(move |bounds| {
            let [start, end] = bounds.map(|it| pages.start + it.saturating_sub(first).min(bytes));
            start..end
        });
        parts.take_while(move |part| part.start < last).filter(|part| !part.is_empty())
    }

    pub(super) fn backing_at(&self, address: u64) -> Backing {
        let Some(view) = &self.view else { return Backing::Zero };
        let offset = self.offset_at(address);
        let start = match (&*view.source, self.patched_code()) {
            (_, Some((code, copy))) if code.contains(&offset) => copy.wrapping_sub(code.start),
            (Source::Written { extent, .. } | Source::Shared { extent, .. }, _) => {
                return extent.backing(offset, self.vm_flags.contains(VmFlags::SHARED));
            }
            (Source::Trampolines { input_offset, .. }, _) => *input_offset,
            (Source::Input { content, .. }, _) => content.original.offset,
        };
        Backing::Input { offset: start.wrapping_add(offset) }
    }

    /// If a patched copy of the code is mapped: the file offsets that it covers, and where that
    /// copy is in the inputs.
    fn patched_code(&self) -> Option<(Range<u64>, u64)> {
        let view = self.view.as_ref().filter(|view| view.code_variant != CodeVariant::Original)?;
        let (_, Patched { code, fast, direct, standalone, .. }) = super::code::patches(self)?;
        let copy = match view.code_variant {
            CodeVariant::Fast => fast,
            CodeVariant::Direct => direct,
            _ => standalone,
        };
        Some((code.offset..code.offset + code.length, copy))
    }

    /// Whether the real mapping of `old` will do for this one, as it does for a library's
    /// constants, which a dynamic linker maps twice.
    pub(super) fn is_realised_by(&self, old: &Self) -> bool {
        let constants = |mapping: &Self| {
            let view =
                mapping.view.as_ref().filter(|view| view.code_variant == CodeVariant::Original)?;
            let Source::Input { content, .. } = &*view.source else { return None };
            (mapping.protection == Protection::READ && mapping.vm_flags.is_empty())
                .then_some((content.original, view.shift))
        };
        constants(self).is_some_and(|new| Some(new) == constants(old))
    }
}
