//! What a host says about itself, and its random bytes.

use linux_raw_sys::general::{CAP_SYS_ADMIN, GRND_INSECURE, GRND_NONBLOCK, GRND_RANDOM};

use crate::memory::{self, HOST_BYTES};
use crate::prelude::*;
use crate::task::{RELEASE, VERSION};
use crate::time::Clock;

syscalls![uname, sethostname, setdomainname, sysinfo, getrandom(Data, _, _), ioperm, iopl];

const MAX_NAME_BYTES: usize = 64;

fn uname(kernel: &mut Kernel, into: UserPtr<[[u8; MAX_NAME_BYTES + 1]; 6]>) -> SyscallResult {
    let (host, domain) = (&kernel.hostname()[..], &kernel.tasks.names().domain[..]);
    let fields = [b"Linux", host, RELEASE.as_bytes(), VERSION.as_bytes(), b"x86_64", domain];
    let padded = fields.map(|text| {
        let (mut field, length) = ([0; _], text.len().min(MAX_NAME_BYTES));
        field[..length].copy_from_slice(&text[..length]);
        field
    });
    kernel.user.write(into, &padded)?;
    Ok(0)
}

fn read_name(kernel: &Kernel, name: UserPtr<u8>, length: i32) -> Result<Vec<u8>> {
    kernel.credentials().require(CAP_SYS_ADMIN)?;
    if length as usize > MAX_NAME_BYTES {
        return Err(Errno::EINVAL.into());
    }
    Ok(kernel.user.read_array(name, length as usize)?)
}

fn sethostname(kernel: &mut Kernel, name: UserPtr<u8>, length: i32) -> SyscallResult {
    kernel.tasks.names().host = read_name(kernel, name, length)?;
    Ok(0)
}

fn setdomainname(kernel: &mut Kernel, name: UserPtr<u8>, length: i32) -> SyscallResult {
    kernel.tasks.names().domain = read_name(kernel, name, length)?;
    Ok(0)
}

#[derive(Default, IntoBytes, Immutable)]
#[repr(C)]
struct SysInfo {
    uptime_s: u64,
    loads: [u64; 3],
    total_memory: u64,
    free_memory: u64,
    shared_buffers_and_swap: [u64; 4],
    threads: u64,
    high_memory: [u64; 2],
    memory_unit_bytes: u64,
}

fn sysinfo(kernel: &mut Kernel, into: UserPtr<SysInfo>) -> SyscallResult {
    let info = SysInfo {
        uptime_s: kernel.clock(Clock::Monotonic).as_secs(),
        total_memory: HOST_BYTES,
        free_memory: memory::free_bytes(kernel)?,
        threads: kernel.tasks.threads().len() as u64,
        memory_unit_bytes: 1,
        ..SysInfo::default()
    };
    kernel.user.write(into, &info)?;
    Ok(0)
}

fn getrandom(kernel: &mut Kernel, into: UserPtr<u8>, length: usize, flags: u32) -> SyscallResult {
    let sources = GRND_RANDOM | GRND_INSECURE;
    if flags & !(GRND_NONBLOCK | sources) != 0 || flags & sources == sources {
        return Err(Errno::EINVAL.into());
    }
    let (mut buffer, mut piece) =
        (Buffer::new(into, length.min(Buffer::MAX_BYTES)).in_user_space()?, [0; 256]);
    while buffer.remaining() > 0 {
        let piece = &mut piece[..buffer.remaining().min(256)];
        kernel.entropy().fill(piece);
        if kernel.call().arguments[3] == u64::from(crate::filesystem::assertions::CHOICE_MARK)
            && let Ok(number) = <&mut [u8; 8]>::try_from(&mut *piece)
        {
            *number = kernel.skew_choice(u64::from_le_bytes(*number)).to_le_bytes();
        }
        match buffer.put_until_fault(&kernel.user, piece) {
            Err(error) if buffer.done() == 0 => return Err(error.into()),
            Ok(bytes) if bytes == piece.len() => {}
            _ => break,
        }
    }
    Ok(buffer.done() as u64)
}

/// A host has no ports to give, so it refuses root too, as a locked-down Linux does.
fn ioperm(_: &mut Kernel, first: usize, count: usize, is_wanted: i32) -> SyscallResult {
    const PORTS: usize = 1 << 16;
    match is_wanted {
        _ if count == 0 || first.saturating_add(count) > PORTS => Err(Errno::EINVAL.into()),
        0 => Ok(0),
        _ => Err(Errno::EPERM.into()),
    }
}

fn iopl(_: &mut Kernel, level: i32) -> SyscallResult {
    match level {
        0 => Ok(0),
        1..=3 => Err(Errno::EPERM.into()),
        _ => Err(Errno::EINVAL.into()),
    }
}
