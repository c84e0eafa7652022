//! The little that the kernel reads of an ELF file's dynamic section. A damaged one counts as empty.

use linux_raw_sys::elf_uapi;
use linux_raw_sys::general::{NAME_MAX, PATH_MAX};

use super::program::read_image;
use crate::filesystem::Dentry;
use crate::platform::{Platform, Protection, Registers};
use crate::prelude::*;
use crate::user::text_of;

const DT_NULL: u64 = elf_uapi::DT_NULL as u64;
const DT_NEEDED: u64 = elf_uapi::DT_NEEDED as u64;
const DT_STRTAB: u64 = elf_uapi::DT_STRTAB as u64;
const DT_STRSZ: u64 = elf_uapi::DT_STRSZ as u64;
const DT_RPATH: u64 = elf_uapi::DT_RPATH as u64;
const DT_RUNPATH: u64 = 29;
const DT_AUXILIARY: u64 = 0x7fff_fffd;
const DT_FILTER: u64 = 0x7fff_ffff;
const MAX_ENTRIES: u64 = 4096;
const MAX_STRINGS_BYTES: u64 = 64 << 20;

struct Section {
    /// Tags and their values.
    entries: Vec<[u64; 2]>,
    /// Where the string table is in the file.
    strings: u64,
}

impl Section {
    fn read(platform: &dyn Platform, dentry: &Dentry) -> Option<Self> {
        let image = read_image(platform, dentry).ok()?.ok()?;
        let place = image.dynamic?;
        let count = (place.end - place.start) / size_of::<[u64; 2]>() as u64;
        let mut entries = vec![[0_u64; 2]; count.min(MAX_ENTRIES) as usize];
        dentry.read_at(platform, place.start, entries.as_mut_bytes()).ok()?;
        let section = Self { entries, strings: 0 };
        let address = section.values(DT_STRTAB).next()?;
        let segment =
            image.segments.iter().find(|it| address.wrapping_sub(it.address) < it.file_bytes)?;
        Some(Self { strings: segment.offset + (address - segment.address), ..section })
    }

    fn values(&self, wanted: u64) -> impl Iterator<Item = u64> {
        let entries = self.entries.iter().take_while(|[tag, _]| *tag != DT_NULL);
        entries.filter(move |[tag, _]| *tag == wanted).map(|[_, value]| *value)
    }
}

/// The libraries that are loaded with this one.
pub fn needed_libraries(platform: &dyn Platform, dentry: &Dentry) -> Vec<Vec<u8>> {
    strings_of(platform, dentry, &[DT_NEEDED, DT_AUXILIARY, DT_FILTER], NAME_MAX)
}

fn strings_of(
    platform: &dyn Platform,
    dentry: &Dentry,
    tags: &[u64],
    max_bytes: u32,
) -> Vec<Vec<u8>> {
    let Some(section) = Section::read(platform, dentry) else { return Vec::new() };
    let string = |offset: u64| {
        let mut bytes = vec![0; max_bytes as usize];
        dentry.read_at(platform, section.strings.checked_add(offset)?, &mut bytes).ok()?;
        Some(text_of(&bytes).to_vec())
    };
    let offsets = tags.iter().flat_map(|&tag| section.values(tag));
    offsets.map(string).collect::<Option<_>>().unwrap_or_default()
}

/// The directories that the caller's linker may search before its cache.
pub(super) fn search_directories(kernel: &mut Kernel) -> Vec<Vec<u8>> {
    let (platform, space) = (kernel.platform, &*kernel.spaces.memory_here());
    let settings = space.first_strings.split(|&byte| byte == 0);
    let lists = settings.filter_map(|it| it.strip_prefix(b"LD_LIBRARY_PATH="));
    let mut lists = Vec::from_iter(lists.map(|it| (it.to_vec(), space.executable.as_ref())));
    let code = space.iter().filter(|(_, it)| it.protection.contains(Protection::EXECUTE));
    for file in code.filter_map(|(_, mapping)| mapping.dentry()) {
        let own = strings_of(platform, file, &[DT_RPATH, DT_RUNPATH], PATH_MAX);
        lists.extend(own.into_iter().map(|list| (list, Some(file))));
    }
    let mut directories = Vec::new();
    for (list, file) in lists {
        let path = file.map(Dentry::path).unwrap_or_default();
        let origin = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
        directories.extend(list.split(|byte| b":;".contains(byte)).map(|entry| {
            match entry.strip_prefix(b"$ORIGIN").or(entry.strip_prefix(b"${ORIGIN}")) {
                Some(rest) => [origin, rest].concat(),
                None if entry.is_empty() => b".".to_vec(),
                None => entry.to_vec(),
            }
        }));
    }
    directories
}

/// The string table: the names of the libraries and symbols that the file imports or exports.
pub(super) fn dynamic_names(platform: &dyn Platform, dentry: &Dentry) -> Vec<u8> {
    let Some(section) = Section::read(platform, dentry) else { return Vec::new() };
    let bytes = section.values(DT_STRSZ).next().unwrap_or(0);
    let mut names = vec![0; bytes.min(dentry.size()).min(MAX_STRINGS_BYTES) as usize];
    let _stays_zeros = dentry.read_at(platform, section.strings, &mut names);
    names
}

/// The names that the linker may be looking for, but for those in `DT_NEEDED`, and other strings.
///
/// Whatever a function needs after a call is in a register that calls preserve, or in the stack. So
/// this follows every such word that could be a pointer, as a conservative collector does.
pub(super) fn possible_names(kernel: &mut Kernel) -> Vec<Vec<u8>> {
    /// Twice what the linker's functions use between looking for a name and opening its cache.
    const STACK_WORDS: usize = 96;
    let (registers, platform) = (kernel.context().registers, kernel.platform);
    let space = &*kernel.spaces.memory_here();
    let read = |address: u64, into: &mut [u8]| {
        let pieces = space.within(address..address.checked_add(into.len() as u64)?);
        let end = pieces.fold(address, |end, (part, mapping)| {
            let goes_on = part.start == end && !mapping.protection.is_empty();
            if goes_on { part.end } else { end }
        });
        let into = &mut into[..(end - address) as usize];
        (end > address && space.read_unseen(platform, address, into)).then_some(())
    };
    let mut stack = [0_u64; STACK_WORDS];
    read(registers.rsp, stack.as_mut_bytes());
    let Registers { rbx, rbp, r12, r13, r14, r15, .. } = registers;
    let string = |address: u64| {
        let mut bytes = [0; NAME_MAX as usize];
        read(address, &mut bytes).map(|()| text_of(&bytes).to_vec())
    };
    let held = [rbx, rbp, r12, r13, r14, r15].into_iter().chain(stack).filter_map(string);
    let lists = space.first_strings.split(|&byte| byte == 0).filter_map(|setting| {
        setting.strip_prefix(b"LD_PRELOAD=").or(setting.strip_prefix(b"LD_AUDIT="))
    });
    let listed = lists.flat_map(|list| list.split(|byte| b" :".contains(byte)));
    held.chain(listed.map(Vec::from)).collect()
}
