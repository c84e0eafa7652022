//! Calls that make, change and remove mappings.

use core::ops::Range;

use linux_raw_sys::general::*;
use tidelock_protocol::layout::{PAGE_BYTES, USER_END};

use crate::filesystem::{self, MappedFile};
use crate::memory::{
    self, Advice, Destination, HOST_BYTES, Mapping, Placement, VmFlags, page_down, page_up,
};
use crate::platform::Protection;
use crate::prelude::*;
use crate::user::IoVec;

syscalls![
    brk,
    mmap(_, _, Protection, Map, _, _),
    munmap,
    mprotect(_, _, Protection),
    mremap,
    madvise(_, _, Advice),
    msync,
    mincore,
    mlock,
    mlock2,
    munlock,
    mlockall,
    munlockall,
    pkey_mprotect,
    pkey_alloc,
    pkey_free,
    process_vm_readv,
    process_vm_writev
];

/// The flags that `MAP_SHARED_VALIDATE` lets through. The other types ignore what they don't know.
const KNOWN_FLAGS: u32 = MAP_TYPE
    | MAP_FIXED
    | MAP_ANONYMOUS
    | MAP_32BIT
    | MAP_GROWSDOWN
    | MAP_DENYWRITE
    | MAP_EXECUTABLE
    | MAP_LOCKED
    | MAP_NORESERVE
    | MAP_POPULATE
    | MAP_NONBLOCK
    | MAP_STACK
    | MAP_HUGETLB
    | MAP_FIXED_NOREPLACE;

fn brk(kernel: &mut Kernel, address: u64) -> SyscallResult {
    Ok(memory::move_break(kernel, address))
}

fn mmap(
    kernel: &mut Kernel,
    address: u64,
    length: usize,
    protection: u32,
    flags: u32,
    fd: Fd,
    offset: u64,
) -> SyscallResult {
    if !offset.is_multiple_of(PAGE_BYTES) {
        return Err(Errno::EINVAL.into());
    }
    let file = if flags & MAP_ANONYMOUS == 0 { Some(kernel.usable_file(fd)?) } else { None };
    let (bytes, protection) = (page_up(length as u64), Protection::from_bits_truncate(protection));
    let vm_flags = traits_of(flags, bytes, file.is_some())?;
    let placement = match flags {
        _ if flags & MAP_FIXED_NOREPLACE != 0 => Placement::Exactly(address),
        _ if flags & MAP_FIXED != 0 => Placement::Over(address),
        _ if flags & MAP_32BIT != 0 => Placement::Low(address),
        _ => Placement::Near(address),
    };
    let mapping = match file {
        Some(_) if offset.saturating_add(bytes) > i64::MAX as u64 => {
            return Err(Errno::EOVERFLOW.into());
        }
        Some(file) => {
            file_mapping(kernel, file, placement, offset..offset + bytes, protection, vm_flags)?
        }
        None => anonymous_mapping(kernel, placement, bytes, protection, vm_flags)?,
    };
    let address = memory::map(kernel, placement, bytes, mapping);
    // Also if it is refused, since `mapping` may hold its file.
    filesystem::release_unmapped(kernel);
    let space = kernel.spaces.memory_here();
    let is_locked = match space.future_vm_flags.contains(VmFlags::LOCKED) {
        true => !space.locks_on_fault,
        false => vm_flags.contains(VmFlags::LOCKED),
    };
    if let Ok(start) = address
        && (is_locked || flags & (MAP_POPULATE | MAP_NONBLOCK) == MAP_POPULATE)
    {
        memory::bring_in(kernel, start..start + bytes);
    }
    address
}

fn traits_of(flags: u32, bytes: u64, is_file: bool) -> Result<VmFlags, Errno> {
    let mut vm_flags = match flags & MAP_TYPE {
        _ if bytes == 0 => return Err(Errno::EINVAL),
        MAP_PRIVATE => VmFlags::empty(),
        MAP_SHARED => VmFlags::SHARED,
        MAP_SHARED_VALIDATE if is_file && flags & !KNOWN_FLAGS != 0 => {
            return Err(Errno::EOPNOTSUPP);
        }
        MAP_SHARED_VALIDATE if is_file => VmFlags::SHARED,
        _ => return Err(Errno::EINVAL),
    };
    if flags & MAP_HUGETLB != 0 {
        // No huge pages are set aside, as on a machine that nobody has tuned.
        return Err(if is_file { Errno::EINVAL } else { Errno::ENOMEM });
    }
    if flags & MAP_GROWSDOWN != 0 && (is_file || !vm_flags.is_empty()) {
        return Err(Errno::EINVAL);
    }
    vm_flags.set(VmFlags::LOCKED, flags & MAP_LOCKED != 0);
    vm_flags.set(VmFlags::GROWS_DOWN, flags & MAP_GROWSDOWN != 0);
    // Allocators pass `MAP_NORESERVE` for memory that they will fill, too. Size tells them from
    // a sanitizer's shadow.
    let is_reservation = flags & MAP_NORESERVE != 0 && bytes > HOST_BYTES / 4;
    let is_stack = flags & (MAP_STACK | MAP_GROWSDOWN) != 0;
    vm_flags.set(VmFlags::SPARSE, is_reservation || is_stack);
    vm_flags.set(VmFlags::RESERVATION, is_reservation && !is_stack);
    Ok(vm_flags)
}

fn anonymous_mapping(
    kernel: &mut Kernel,
    placement: Placement,
    bytes: u64,
    protection: Protection,
    vm_flags: VmFlags,
) -> Result<Mapping> {
    let zeros = Mapping::zeros(protection, vm_flags);
    if !vm_flags.contains(VmFlags::SHARED) {
        return Ok(zeros);
    }
    // Extents are never reused, so a call that is refused must take none.
    memory::require_room(kernel, placement, bytes, &zeros)?;
    Ok(memory::share_zeros(&mut kernel.memory_file, bytes, protection, vm_flags))
}

fn file_mapping(
    kernel: &mut Kernel,
    file: FileId,
    placement: Placement,
    offsets: Range<u64>,
    protection: Protection,
    mut vm_flags: VmFlags,
) -> Result<Mapping> {
    let (mapped, id, file) = (MappedFile::of(&kernel.files, file), file, &kernel.files[file]);
    let is_read_only = vm_flags.contains(VmFlags::SHARED) && !file.is_writable();
    if !file.is_readable() || (is_read_only && protection.contains(Protection::WRITE)) {
        return Err(Errno::EACCES.into());
    }
    vm_flags.set(VmFlags::NEVER_WRITABLE, is_read_only);
    let is_opened_writable = file.is_writable() && !vm_flags.contains(VmFlags::SHARED);
    let Some(dentry) = file.dentry.clone() else {
        let (extent, bytes) = file.object.memory_at(offsets.start)?;
        let name = file.object.describe(kernel);
        let mapping = memory::share_object(name, extent, bytes, protection, vm_flags);
        return Ok(mapping.through(Some(MappedFile::holding(kernel, id))));
    };
    if dentry.is_zero_device() {
        let bytes = offsets.end - offsets.start;
        return anonymous_mapping(kernel, placement, bytes, protection, vm_flags);
    }
    vm_flags.set(VmFlags::OPENED_WRITABLE, is_opened_writable);
    if is_opened_writable && protection.contains(Protection::WRITE) {
        dentry.copy_up(kernel)?;
    }
    filesystem::on_mapping(kernel, &dentry);
    let offset = offsets.start;
    // Programs and libraries have no holes, so theirs are left alone.
    let may_change = || vm_flags.contains(VmFlags::SHARED) || dentry.has_hole_in(offsets);
    let touches_tmpfs = !dentry.is_on_disk() && may_change();
    vm_flags.set(VmFlags::TOUCHES_TMPFS, touches_tmpfs);
    let mapping = match Mapping::of_file(kernel, dentry.clone(), offset, protection, vm_flags) {
        // A file that is sealed against writing can still be shared for reading.
        Err(Error::Errno(Errno::EPERM)) if !protection.contains(Protection::WRITE) => {
            Mapping::of_file(
                kernel,
                dentry.clone(),
                offset,
                protection,
                vm_flags | VmFlags::NEVER_WRITABLE,
            )
        }
        result => result,
    }?;
    Ok(mapping.through(mapped))
}

/// The pages that a call names by an aligned address and a length.
pub(super) fn pages(address: u64, length: usize) -> Result<Range<u64>, Errno> {
    let end =
        address.checked_add(page_up(length as u64)).filter(|_| address.is_multiple_of(PAGE_BYTES));
    Ok(address..end.ok_or(Errno::EINVAL)?)
}

fn munmap(kernel: &mut Kernel, address: u64, length: usize) -> SyscallResult {
    let pages = pages(address, length)?;
    if pages.is_empty() || pages.end > USER_END {
        return Err(Errno::EINVAL.into());
    }
    memory::unmap(kernel, pages);
    filesystem::release_unmapped(kernel);
    Ok(0)
}

fn mprotect(kernel: &mut Kernel, address: u64, length: usize, protection: u32) -> SyscallResult {
    let mut pages = pages(address, length)?;
    if pages.is_empty() {
        return Ok(0);
    }
    let access =
        Protection::from_bits(protection & !(PROT_SEM | PROT_GROWSDOWN)).ok_or(Errno::EINVAL)?;
    if protection & PROT_GROWSDOWN != 0 {
        let space = kernel.spaces.memory_here();
        let first = space.within(pages.clone()).next().and_then(|(part, _)| space.at(part.start));
        let (whole, mapping) = first.ok_or(Errno::ENOMEM)?;
        if !mapping.vm_flags.contains(VmFlags::GROWS_DOWN) {
            return Err(Errno::EINVAL.into());
        }
        pages.start = whole.start;
    }
    memory::protect(kernel, pages, access)?;
    Ok(0)
}

fn mremap(
    kernel: &mut Kernel,
    address: u64,
    old_length: usize,
    new_length: usize,
    flags: u32,
    new_address: u64,
) -> SyscallResult {
    const MOVE_TO: u32 = MREMAP_MAYMOVE | MREMAP_FIXED;
    const TAKE: u32 = MREMAP_MAYMOVE | MREMAP_DONTUNMAP;
    const TAKE_TO: u32 = MOVE_TO | TAKE;
    let (old, new_bytes) = (pages(address, old_length)?, page_up(new_length as u64));
    let keeps_old = flags & MREMAP_DONTUNMAP != 0;
    let destination = match flags {
        _ if new_bytes == 0 || new_bytes > USER_END || old.end > USER_END => {
            return Err(Errno::EINVAL.into());
        }
        _ if keeps_old && new_bytes != old.end - old.start => return Err(Errno::EINVAL.into()),
        0 => Destination::InPlace,
        MREMAP_MAYMOVE => Destination::Anywhere,
        TAKE => Destination::Elsewhere { placement: Placement::Near(new_address), keeps_old },
        MOVE_TO | TAKE_TO => {
            Destination::Elsewhere { placement: Placement::Over(new_address), keeps_old }
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    let address = memory::remap(kernel, old, new_bytes, destination)?;
    filesystem::release_unmapped(kernel);
    Ok(address)
}

fn madvise(kernel: &mut Kernel, address: u64, length: usize, advice: i32) -> SyscallResult {
    let advice = match advice as u32 {
        MADV_NORMAL | MADV_RANDOM | MADV_SEQUENTIAL | MADV_WILLNEED | MADV_MERGEABLE
        | MADV_UNMERGEABLE | MADV_HUGEPAGE | MADV_NOHUGEPAGE | MADV_DONTDUMP | MADV_DODUMP
        | MADV_COLD | MADV_PAGEOUT | MADV_COLLAPSE => Advice::Hint,
        MADV_DONTNEED => Advice::Discard,
        MADV_DONTNEED_LOCKED => Advice::DiscardEvenIfLocked,
        MADV_FREE => Advice::Free,
        MADV_REMOVE => Advice::Remove,
        MADV_POPULATE_READ => Advice::Populate(Protection::READ),
        MADV_POPULATE_WRITE => Advice::Populate(Protection::WRITE),
        MADV_DONTFORK => Advice::Set(VmFlags::NOT_INHERITED, true),
        MADV_DOFORK => Advice::Set(VmFlags::NOT_INHERITED, false),
        MADV_WIPEONFORK => Advice::Set(VmFlags::WIPED_ON_FORK, true),
        MADV_KEEPONFORK => Advice::Set(VmFlags::WIPED_ON_FORK, false),
        MADV_HWPOISON | MADV_SOFT_OFFLINE => {
            return Err(Error::unsupported("madvise:MADV_HWPOISON", Errno::EINVAL));
        }
        _ => return Err(Errno::EINVAL.into()),
    };
    memory::advise(kernel, pages(address, length)?, advice)?;
    Ok(0)
}

fn msync(kernel: &mut Kernel, address: u64, length: usize, flags: u32) -> SyscallResult {
    let pages = pages(address, length)?;
    if !matches!(flags & !MS_INVALIDATE, 0 | MS_ASYNC | MS_SYNC) {
        return Err(Errno::EINVAL.into());
    }
    let pieces = kernel.spaces.memory_here().pieces(pages.clone());
    let mut submitted = Default::default();
    if flags & MS_SYNC != 0 {
        let written = pieces.iter().filter(|(_, mapping)| mapping.writes_through());
        let start = written.clone().map(|(part, mapping)| mapping.offset_at(part.start)).min();
        let end = written.clone().map(|(part, mapping)| mapping.offset_at(part.end)).max();
        let bytes = start.unwrap_or(0)..end.unwrap_or(0);
        let files = Vec::from_iter(written.filter_map(|(_, mapping)| mapping.dentry().cloned()));
        submitted = crate::filesystem::disk::delays::wait_to_sync(kernel, &files, bytes)?;
    }
    for (part, mapping) in pieces {
        if flags & MS_INVALIDATE != 0 && mapping.vm_flags.contains(VmFlags::LOCKED) {
            return Err(Errno::EBUSY.into());
        }
        if flags & MS_SYNC != 0
            && mapping.writes_through()
            && let (Some(dentry), Some(file)) = (mapping.dentry(), mapping.file())
        {
            let offsets = mapping.offset_at(part.start)..mapping.offset_at(part.end);
            file.sync(kernel, dentry, offsets, &submitted)?;
        }
    }
    kernel.spaces.memory_here().require_mapped(pages)?;
    Ok(0)
}

fn mincore(kernel: &mut Kernel, address: u64, length: usize, vector: UserPtr<u8>) -> SyscallResult {
    const BYTES_AT_ONCE: u64 = 4096 * PAGE_BYTES;
    let pages = pages(address, length.min(USER_END as usize))?;
    kernel.spaces.memory_here().require_mapped(pages.clone())?;
    let mut vector = Buffer::new(vector, ((pages.end - pages.start) / PAGE_BYTES) as usize);
    for start in pages.clone().step_by(BYTES_AT_ONCE as usize) {
        let part = start..pages.end.min(start + BYTES_AT_ONCE);
        let answers = kernel.spaces.memory_here().resident_pages(Some(kernel.platform), part);
        vector.put(&kernel.user, &answers)?;
    }
    Ok(0)
}

/// As on Linux, the length wraps round when it is rounded up.
fn pages_to_lock(address: u64, length: usize) -> Range<u64> {
    let bytes = page_down((length as u64).wrapping_add(address % PAGE_BYTES + PAGE_BYTES - 1));
    page_down(address)..page_down(address).wrapping_add(bytes)
}

fn set_locked(kernel: &mut Kernel, address: u64, length: usize, is_locked: bool) -> SyscallResult {
    let pages = pages_to_lock(address, length);
    if is_locked {
        memory::may_lock(kernel, pages.clone(), pages.end.wrapping_sub(pages.start))?;
    }
    if pages.end < pages.start {
        return Err(Errno::EINVAL.into());
    }
    let mapped = kernel.spaces.memory_here().mapped_prefix(pages.clone());
    memory::set_traits(kernel, mapped.clone(), VmFlags::LOCKED, is_locked);
    if mapped == pages { Ok(0) } else { Err(Errno::ENOMEM.into()) }
}

fn mlock(kernel: &mut Kernel, address: u64, length: usize) -> SyscallResult {
    set_locked(kernel, address, length, true)?;
    // It then brings the pages in, which fails for those that can't be touched.
    let pages = pages_to_lock(address, length);
    memory::bring_in(kernel, pages.clone());
    let can_be_touched = kernel.spaces.memory_here().within(pages).all(|(part, mapping)| {
        !mapping.protection.is_empty() && mapping.end_of_source(&part) == part.end
    });
    if can_be_touched { Ok(0) } else { Err(Errno::ENOMEM.into()) }
}

fn mlock2(kernel: &mut Kernel, address: u64, length: usize, flags: u32) -> SyscallResult {
    super::allow_only(flags, MLOCK_ONFAULT)?;
    if flags == 0 {
        mlock(kernel, address, length)
    } else {
        set_locked(kernel, address, length, true)
    }
}

fn munlock(kernel: &mut Kernel, address: u64, length: usize) -> SyscallResult {
    set_locked(kernel, address, length, false)
}

fn mlockall(kernel: &mut Kernel, flags: u32) -> SyscallResult {
    if flags & !(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0 || flags & !MCL_ONFAULT == 0 {
        return Err(Errno::EINVAL.into());
    }
    let mapped = kernel.spaces.memory_here().mapped_bytes();
    memory::may_lock(kernel, 0..USER_END, if flags & MCL_CURRENT != 0 { mapped } else { 0 })?;
    if flags & MCL_CURRENT != 0 {
        memory::set_traits(kernel, 0..USER_END, VmFlags::LOCKED, true);
    }
    if flags & (MCL_CURRENT | MCL_ONFAULT) == MCL_CURRENT {
        memory::bring_in(kernel, 0..USER_END);
    }
    let space = kernel.spaces.memory_here();
    space.future_vm_flags.set(VmFlags::LOCKED, flags & MCL_FUTURE != 0);
    space.locks_on_fault = flags & MCL_ONFAULT != 0;
    Ok(0)
}

fn munlockall(kernel: &mut Kernel) -> SyscallResult {
    memory::set_traits(kernel, 0..USER_END, VmFlags::LOCKED, false);
    kernel.spaces.memory_here().future_vm_flags.remove(VmFlags::LOCKED);
    Ok(0)
}

/// Programs use this on themselves, to probe an address without the risk of a fault.
fn copy_within(
    kernel: &Kernel,
    pid: i32,
    from: (UserPtr<IoVec>, usize),
    to: (UserPtr<IoVec>, usize),
    is_source_remote: bool,
    flags: u32,
) -> SyscallResult {
    super::allow_only(flags, 0)?;
    let (mut from, mut to) =
        (Buffer::gather(&kernel.user, from.0, from.1)?, Buffer::gather(&kernel.user, to.0, to.1)?);
    let other = if pid == 0 { Err(Errno::ESRCH) } else { kernel.find_thread(pid) }?;
    if kernel.scheduler.get(other).is_none_or(|other| other.space() != kernel.spaces.here()) {
        return Err(Error::unsupported("process_vm_readv:other_process", Errno::EPERM));
    }
    let mut page = [0; PAGE_BYTES as usize];
    while from.remaining() > 0 && to.remaining() > 0 {
        let piece = &mut page[..from.left_in_page().min(to.left_in_page())];
        let user = &kernel.user;
        let copied = match is_source_remote {
            true => {
                user.without_growth(|it| from.take(it, piece)).and_then(|()| to.put(user, piece))
            }
            false => {
                from.take(user, piece).and_then(|()| user.without_growth(|it| to.put(it, piece)))
            }
        };
        if let Err(error) = copied {
            return if to.done() > 0 { Ok(to.done() as u64) } else { Err(error.into()) };
        }
    }
    Ok(to.done() as u64)
}

fn process_vm_readv(
    kernel: &mut Kernel,
    pid: i32,
    local: UserPtr<IoVec>,
    local_count: usize,
    remote: UserPtr<IoVec>,
    remote_count: usize,
    flags: u32,
) -> SyscallResult {
    copy_within(kernel, pid, (remote, remote_count), (local, local_count), true, flags)
}

fn process_vm_writev(
    kernel: &mut Kernel,
    pid: i32,
    local: UserPtr<IoVec>,
    local_count: usize,
    remote: UserPtr<IoVec>,
    remote_count: usize,
    flags: u32,
) -> SyscallResult {
    copy_within(kernel, pid, (local, local_count), (remote, remote_count), false, flags)
}

// The simulated processor has no protection keys. These are Linux's answers on such a one.

fn pkey_mprotect(
    kernel: &mut Kernel,
    address: u64,
    length: usize,
    protection: u32,
    key: i32,
) -> SyscallResult {
    if key == -1 {
        mprotect(kernel, address, length, protection)
    } else {
        Err(Errno::EINVAL.into())
    }
}

fn pkey_alloc(_: &mut Kernel, flags: u32, rights: u32) -> SyscallResult {
    let is_valid = flags == 0 && rights & !(PKEY_DISABLE_ACCESS | PKEY_DISABLE_WRITE) == 0;
    Err(if is_valid { Errno::ENOSPC } else { Errno::EINVAL }.into())
}

fn pkey_free(_: &mut Kernel, _key: i32) -> SyscallResult {
    Err(Errno::EINVAL.into())
}
