//! The half of `execve` that may fail: finding the program behind any `#!` lines, and its dynamic
//! linker, and checking that they will load. It changes nothing.

use core::ops::Range;

use linux_raw_sys::general::RLIMIT_STACK;
use tidelock_protocol::layout::{PAGE_BYTES, SHIM};

use super::elf::{self, Header, Image, Malformed, Segment};
use super::mapping::{Mapping, VmFlags};
use super::space::LOWEST_ADDRESS;
use super::{HOST_BYTES, page_up};
use crate::filesystem::{self, Dentry};
use crate::platform::{Platform, Protection};
use crate::prelude::*;
use crate::signal::{FatalSignals, Signal};
use crate::task::{InstalledProgram, Process};
use crate::user::text_of;

/// Linux tells a file's format from this much, and cuts a `#!` line there.
const HEAD_BYTES: usize = 256;
/// How many scripts may name one another.
const MAX_SCRIPTS: usize = 5;
/// An image that may be moved must leave room for the rest.
const MAX_IMAGE_BYTES: u64 = 1 << 40;

pub struct Program {
    /// The ELF file, which for a script is its interpreter.
    pub dentry: Dentry,
    pub arguments: Vec<Vec<u8>>,
    pub environment: Vec<Vec<u8>>,
    /// `AT_SECURE`: whether it must distrust its environment. Known once it has its credentials.
    pub is_secure: bool,
    pub installed: Option<Rc<InstalledProgram>>,
    /// As the caller named it.
    pub(super) path: Vec<u8>,
    pub(super) main: Binary,
    pub(super) linker: Option<Binary>,
}

pub(super) struct Binary {
    pub image: Image,
    /// The whole file at address zero.
    pub file: Mapping,
}

/// What is left for arguments and environment, and for the pointers to them.
pub struct StringRoom(usize);

impl StringRoom {
    /// Of one string, with its NUL.
    pub const MAX_STRING_BYTES: usize = 128 << 10;
    const MAX_BYTES: usize = 6 << 20;

    /// A quarter of the stack.
    pub fn of_caller(process: &Process) -> Self {
        let stack_bytes = process.limits.current(RLIMIT_STACK) as usize;
        Self((stack_bytes / 4).clamp(Self::MAX_STRING_BYTES, Self::MAX_BYTES))
    }

    pub fn take(&mut self, string: &[u8]) -> Result<(), Errno> {
        let left = self.0.checked_sub(string.len() + 1 + size_of::<Text>());
        self.0 = left.filter(|_| string.len() < Self::MAX_STRING_BYTES).ok_or(Errno::E2BIG)?;
        Ok(())
    }
}

pub fn prepare(
    kernel: &mut Kernel,
    directory: Fd,
    path: &[u8],
    at_flags: u32,
    arguments: Vec<Vec<u8>>,
    environment: Vec<Vec<u8>>,
) -> Result<Program> {
    let program = find(kernel, directory, path, at_flags, arguments, environment);
    // This closes the scripts, and after a failure the other files too.
    filesystem::release_unmapped(kernel);
    program
}

fn find(
    kernel: &mut Kernel,
    directory: Fd,
    path: &[u8],
    at_flags: u32,
    mut arguments: Vec<Vec<u8>>,
    environment: Vec<Vec<u8>>,
) -> Result<Program> {
    let (mut dentry, mut opened) = filesystem::open_executable(kernel, directory, path, at_flags)?;
    let is_by_descriptor = directory != Fd::WORKING_DIRECTORY && !path.starts_with(b"/");
    let path = if is_by_descriptor { path_through(directory, path) } else { path.to_vec() };
    if arguments.is_empty() {
        arguments.push(Vec::new());
    }
    let installed = dentry.input().map(|input| Rc::new(InstalledProgram::new(&input, &arguments)));
    let mut script = path.clone();
    for _ in 0..=MAX_SCRIPTS {
        let mut room = StringRoom::of_caller(kernel.process());
        arguments.iter().chain(&environment).try_for_each(|string| room.take(string))?;
        let mut head = [0; HEAD_BYTES];
        dentry.read_at(kernel.platform, 0, &mut head)?;
        if !head.starts_with(b"#!") {
            refuse_32_bit(&head)?;
            refuse_file_capabilities(kernel, &dentry)?;
            let (mut main, linker) = read_binaries(kernel, &dentry)?;
            main.file = main.file.through(Some(opened));
            let is_secure = false;
            return Ok(Program {
                dentry,
                arguments,
                environment,
                is_secure,
                installed,
                path,
                main,
                linker,
            });
        }
        let words = interpreter_line(&head).ok_or(Errno::ENOEXEC)?;
        if is_by_descriptor && kernel.process().descriptors.get(directory)?.close_on_exec {
            // The interpreter couldn't open the script.
            return Err(Errno::ENOENT.into());
        }
        (dentry, opened) =
            filesystem::open_executable(kernel, Fd::WORKING_DIRECTORY, &words[0], 0)?;
        arguments[0] = core::mem::replace(&mut script, words[0].clone());
        arguments.splice(..0, words);
    }
    Err(Errno::ELOOP.into())
}

fn path_through(directory: Fd, path: &[u8]) -> Vec<u8> {
    let separator = if path.is_empty() { "" } else { "/" };
    [format!("/dev/fd/{}{separator}", directory.0).as_bytes(), path].concat()
}

/// The interpreter's path, and the rest of the line as one argument if there is any.
fn interpreter_line(head: &[u8; HEAD_BYTES]) -> Option<Vec<Vec<u8>>> {
    let is_blank = |byte: &u8| matches!(byte, b' ' | b'\t');
    let trim = |text: &[u8]| {
        let start = text.iter().position(|byte| !is_blank(byte))?;
        Some(text[start..=text.iter().rposition(|byte| !is_blank(byte))?].to_vec())
    };
    let end = head.iter().position(|byte| matches!(byte, b'\n' | 0));
    let line = trim(&head[2..end.unwrap_or(HEAD_BYTES - 1)])?;
    match line.iter().position(is_blank) {
        Some(blank) => Some(vec![line[..blank].to_vec(), trim(&line[blank..])?]),
        // An argument may be cut short, but not the path.
        None if end.is_none() && !is_blank(&head[HEAD_BYTES - 2]) => None,
        None => Some(vec![line]),
    }
}

fn refuse_32_bit(head: &[u8]) -> Result<()> {
    match Header::read_from_prefix(head) {
        Ok((header, _)) if header.magic == elf::MAGIC && header.machine == elf::EM_386 => {
            Err(Error::unsupported("execve:ia32", Errno::ENOEXEC))
        }
        _ => Ok(()),
    }
}

/// They could add nothing to root's.
fn refuse_file_capabilities(kernel: &Kernel, dentry: &Dentry) -> Result<()> {
    const FEATURE: &str = "execve:file_capabilities";
    let caller = kernel.credentials();
    let would_gain = dentry.extended_attributes.borrow().contains_key(&b"security.capability"[..])
        && caller.uid.effective != 0
        && !caller.has_no_new_privileges;
    match would_gain && !kernel.may_do_without(FEATURE) {
        true => Err(Error::unsupported(FEATURE, Errno::EPERM)),
        false => Ok(()),
    }
}

/// A program and its linker.
fn read_binaries(kernel: &mut Kernel, dentry: &Dentry) -> Result<(Binary, Option<Binary>)> {
    let main = read_binary(kernel, dentry)?;
    let name = match &main {
        Ok(main) => main.image.interpreter.clone(),
        Err(Malformed::Segments { interpreter }) => interpreter.clone(),
        Err(Malformed::Headers) => return Err(Errno::ENOEXEC.into()),
    };
    match (main, name.map(|name| read_linker(kernel, dentry, name)).transpose()?.transpose()) {
        (Ok(main), Ok(linker)) => Ok((main, linker)),
        (_, Err(Malformed::Headers)) => Err(Errno::ELIBBAD.into()),
        // The scenario starts its programs with no call, and is told why one didn't start.
        _ if kernel.context().call().is_none() => Err(Errno::ENOEXEC.into()),
        _ => {
            kernel.die_of(Signal::SIGSEGV);
            Err(Error::NoReturn)
        }
    }
}

/// The segments of a program may reach beyond its file, and fault when they are touched there. The loader
/// itself touches a page of which it must clear the rest.
fn read_loadable_image(
    platform: &dyn Platform,
    dentry: &Dentry,
) -> Result<Result<Image, Malformed>> {
    let mut has_headers = Ok(true);
    let image = Image::read(i64::MAX as u64, |offset, into| {
        if let Ok(true) = has_headers {
            has_headers = dentry.read_at(platform, offset, into).map(|bytes| bytes == into.len());
        }
    });
    let faults_loader = |segment: &Segment| {
        let end = segment.offset.saturating_add(segment.file_bytes);
        segment.protection.contains(Protection::WRITE)
            && (1..segment.memory_bytes).contains(&segment.file_bytes)
            && !end.is_multiple_of(PAGE_BYTES)
            && end > page_up(dentry.size())
    };
    Ok(match image {
        _ if !has_headers? => Err(Malformed::Headers),
        Ok(Image { segments, interpreter, .. }) if segments.iter().any(faults_loader) => {
            Err(Malformed::Segments { interpreter })
        }
        image => image,
    })
}

pub(super) fn read_image(
    platform: &dyn Platform,
    dentry: &Dentry,
) -> Result<Result<Image, Malformed>> {
    let mut outcome = Ok(());
    let image = Image::read(dentry.size(), |offset, into| {
        if let Err(error) = dentry.read_at(platform, offset, into) {
            outcome = Err(error);
        }
    });
    outcome.map(|()| image)
}

fn read_binary(kernel: &mut Kernel, dentry: &Dentry) -> Result<Result<Binary, Malformed>> {
    let image = match read_loadable_image(kernel.platform, dentry)? {
        Ok(image) => image,
        Err(malformed) => return Ok(Err(malformed)),
    };
    let zeros = image.segments.iter().map(|segment| segment.memory_bytes - segment.file_bytes);
    let has_room = match image.movable {
        true => image.extent.end.max(image.alignment) <= MAX_IMAGE_BYTES,
        false => image.extent.start >= LOWEST_ADDRESS && image.extent.end < SHIM.start,
    };
    if !has_room || zeros.sum::<u64>() > HOST_BYTES {
        return Err(Errno::ENOMEM.into());
    }
    let file = Mapping::of_file(kernel, dentry.clone(), 0, Protection::empty(), VmFlags::empty())?;
    Ok(Ok(Binary { image, file }))
}

/// `name` is where in `program` the linker's path is.
fn read_linker(
    kernel: &mut Kernel,
    program: &Dentry,
    name: Range<u64>,
) -> Result<Result<Binary, Malformed>> {
    let mut bytes = vec![0; (name.end - name.start) as usize];
    if program.read_at(kernel.platform, name.start, &mut bytes)? < bytes.len() {
        return Err(Errno::EIO.into());
    }
    let path = text_of(bytes.strip_suffix(&[0]).ok_or(Errno::ENOEXEC)?);
    let (dentry, opened) = filesystem::open_executable(kernel, Fd::WORKING_DIRECTORY, path, 0)?;
    if dentry.size() < size_of::<Header>() as u64 {
        return Err(Errno::EIO.into());
    }
    let linker = read_binary(kernel, &dentry)?;
    Ok(linker.map(|Binary { image, file }| Binary { image, file: file.through(Some(opened)) }))
}
