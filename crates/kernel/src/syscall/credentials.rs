//! Users, groups and capabilities. As on Linux, each thread has its own.

use linux_raw_sys::general::{self as linux, CAP_SETGID, CAP_SETPCAP, CAP_SETUID, NGROUPS_MAX};

use crate::prelude::*;
use crate::task::{Capabilities, Credentials, Ids};

syscalls![
    getuid, geteuid, getgid, getegid, getresuid, getresgid, setuid, setgid, setreuid, setregid,
    setresuid, setresgid, setfsuid, setfsgid, getgroups, setgroups, capget, capset,
];

/// The calls for users and for groups follow the same rules.
#[derive(Clone, Copy)]
enum Kind {
    User,
    Group,
}

/// In place of an id: leave it as it is.
const KEEP: i32 = -1;

fn ids(kernel: &Kernel, kind: Kind) -> (Ids, bool) {
    let credentials = kernel.credentials();
    match kind {
        Kind::User => (credentials.uid, credentials.can(CAP_SETUID)),
        Kind::Group => (credentials.gid, credentials.can(CAP_SETGID)),
    }
}

fn commit(kernel: &mut Kernel, kind: Kind, new: Ids) -> SyscallResult {
    let (old, _) = ids(kernel, kind);
    if (old.effective, old.filesystem) != (new.effective, new.filesystem) {
        let process = kernel.process();
        (process.is_dumpable, process.parent_death_signal) = (false, None);
    }
    kernel.change_credentials(|credentials| match kind {
        Kind::User => credentials.change_user(new),
        Kind::Group => credentials.gid = new,
    });
    Ok(0)
}

fn set_all_three(kernel: &mut Kernel, kind: Kind, wanted: [i32; 3]) -> SyscallResult {
    let (old, is_privileged) = ids(kernel, kind);
    if !is_privileged && wanted.iter().any(|&id| id != KEEP && !old.holds(id as u32)) {
        return Err(Errno::EPERM.into());
    }
    let choose = |place: usize, old| if wanted[place] == KEEP { old } else { wanted[place] as u32 };
    let (real, effective, saved) =
        (choose(0, old.real), choose(1, old.effective), choose(2, old.saved));
    commit(kernel, kind, Ids { real, effective, saved, filesystem: effective })
}

fn set_one(kernel: &mut Kernel, kind: Kind, id: i32) -> SyscallResult {
    match ids(kernel, kind) {
        _ if id == KEEP => Err(Errno::EINVAL.into()),
        (_, true) => set_all_three(kernel, kind, [id; 3]),
        (old, _) if [old.real, old.saved].contains(&(id as u32)) => {
            set_all_three(kernel, kind, [KEEP, id, KEEP])
        }
        _ => Err(Errno::EPERM.into()),
    }
}

fn set_two(kernel: &mut Kernel, kind: Kind, real: i32, effective: i32) -> SyscallResult {
    let (old, is_privileged) = ids(kernel, kind);
    if !is_privileged && ![KEEP, old.real as i32, old.effective as i32].contains(&real) {
        return Err(Errno::EPERM.into());
    }
    let new_effective = if effective == KEEP { old.effective as i32 } else { effective };
    let saves = real != KEEP || ![KEEP, old.real as i32].contains(&effective);
    set_all_three(kernel, kind, [real, effective, if saves { new_effective } else { KEEP }])
}

/// Returns the old id, whether or not it may be changed.
fn set_filesystem(kernel: &mut Kernel, kind: Kind, id: i32) -> SyscallResult {
    let (old, is_privileged) = ids(kernel, kind);
    if id != KEEP && (is_privileged || old.holds(id as u32)) {
        commit(kernel, kind, Ids { filesystem: id as u32, ..old })?;
    }
    Ok(old.filesystem.into())
}

fn get_all_three(kernel: &Kernel, ids: Ids, into: [UserPtr<u32>; 3]) -> SyscallResult {
    for (pointer, id) in into.into_iter().zip([ids.real, ids.effective, ids.saved]) {
        kernel.user.write(pointer, &id)?;
    }
    Ok(0)
}

fn getuid(kernel: &mut Kernel) -> SyscallResult {
    Ok(kernel.credentials().uid.real.into())
}

fn geteuid(kernel: &mut Kernel) -> SyscallResult {
    Ok(kernel.credentials().uid.effective.into())
}

fn getgid(kernel: &mut Kernel) -> SyscallResult {
    Ok(kernel.credentials().gid.real.into())
}

fn getegid(kernel: &mut Kernel) -> SyscallResult {
    Ok(kernel.credentials().gid.effective.into())
}

fn getresuid(
    kernel: &mut Kernel,
    real: UserPtr<u32>,
    effective: UserPtr<u32>,
    saved: UserPtr<u32>,
) -> SyscallResult {
    get_all_three(kernel, kernel.credentials().uid, [real, effective, saved])
}

fn getresgid(
    kernel: &mut Kernel,
    real: UserPtr<u32>,
    effective: UserPtr<u32>,
    saved: UserPtr<u32>,
) -> SyscallResult {
    get_all_three(kernel, kernel.credentials().gid, [real, effective, saved])
}

fn setuid(kernel: &mut Kernel, id: i32) -> SyscallResult {
    set_one(kernel, Kind::User, id)
}

fn setgid(kernel: &mut Kernel, id: i32) -> SyscallResult {
    set_one(kernel, Kind::Group, id)
}

fn setreuid(kernel: &mut Kernel, real: i32, effective: i32) -> SyscallResult {
    set_two(kernel, Kind::User, real, effective)
}

fn setregid(kernel: &mut Kernel, real: i32, effective: i32) -> SyscallResult {
    set_two(kernel, Kind::Group, real, effective)
}

fn setresuid(kernel: &mut Kernel, real: i32, effective: i32, saved: i32) -> SyscallResult {
    set_all_three(kernel, Kind::User, [real, effective, saved])
}

fn setresgid(kernel: &mut Kernel, real: i32, effective: i32, saved: i32) -> SyscallResult {
    set_all_three(kernel, Kind::Group, [real, effective, saved])
}

fn setfsuid(kernel: &mut Kernel, id: i32) -> SyscallResult {
    set_filesystem(kernel, Kind::User, id)
}

fn setfsgid(kernel: &mut Kernel, id: i32) -> SyscallResult {
    set_filesystem(kernel, Kind::Group, id)
}

fn getgroups(kernel: &mut Kernel, room: i32, into: u64) -> SyscallResult {
    let groups = &kernel.credentials().groups;
    match room {
        0 => {}
        1.. if room as usize >= groups.len() => kernel.user.write_bytes(into, groups.as_bytes())?,
        _ => return Err(Errno::EINVAL.into()),
    }
    Ok(groups.len() as u64)
}

fn setgroups(kernel: &mut Kernel, count: i32, list: UserPtr<u32>) -> SyscallResult {
    kernel.credentials().require(CAP_SETGID)?;
    if count as u32 > NGROUPS_MAX {
        return Err(Errno::EINVAL.into());
    }
    let mut groups = kernel.user.read_array(list, count as usize)?;
    if groups.contains(&(KEEP as u32)) {
        return Err(Errno::EINVAL.into());
    }
    groups.sort_unstable();
    kernel.change_credentials(|credentials| credentials.groups = groups);
    Ok(0)
}

/// Half of each of the effective, permitted and inheritable sets.
type Halves = [u32; 3];

/// How many halves the caller's version has. One that Linux doesn't know is corrected.
fn read_version(kernel: &Kernel, header: UserPtr<u32>) -> Result<Option<usize>> {
    Ok(match kernel.user.read(header)? {
        linux::_LINUX_CAPABILITY_VERSION_1 => Some(1),
        linux::_LINUX_CAPABILITY_VERSION_2 | linux::_LINUX_CAPABILITY_VERSION_3 => Some(2),
        _ => kernel.user.write(header, &linux::_LINUX_CAPABILITY_VERSION_3).map(|()| None)?,
    })
}

fn capget(kernel: &mut Kernel, header: UserPtr<u32>, into: UserPtr<Halves>) -> SyscallResult {
    let halves = read_version(kernel, header)?;
    if into.is_null() {
        return Ok(0);
    }
    let (Some(halves), id @ 0..) = (halves, kernel.user.read(header.at(1))? as i32) else {
        return Err(Errno::EINVAL.into());
    };
    let tid = kernel.find_thread(id)?;
    let sets = kernel.thread_of(tid).credentials.capabilities;
    for half in 0..halves {
        let bits = [sets.effective, sets.permitted, sets.inheritable];
        kernel.user.write(into.at(half), &bits.map(|set| (set >> (32 * half)) as u32))?;
    }
    Ok(0)
}

fn capset(kernel: &mut Kernel, header: UserPtr<u32>, from: UserPtr<Halves>) -> SyscallResult {
    let halves = read_version(kernel, header)?.ok_or(Errno::EINVAL)?;
    let is_own = [0, kernel.view().show(kernel.tid().0)].contains(&kernel.user.read(header.at(1))?);
    let halves = kernel.user.read_array(from, halves)?;
    let [effective, permitted, inheritable] = [0, 1, 2].map(|set| {
        halves.iter().rev().fold(0, |bits, half| bits << 32 | u64::from(half[set]))
            & Capabilities::ALL
    });
    let caller: &Credentials = kernel.credentials();
    let old = caller.capabilities;
    let addable =
        old.bounding & if caller.can(CAP_SETPCAP) { Capabilities::ALL } else { old.permitted };
    let excess = inheritable & !(old.inheritable | addable)
        | permitted & !old.permitted
        | effective & !permitted;
    if !is_own || excess != 0 {
        return Err(Errno::EPERM.into());
    }
    let ambient = old.ambient & permitted & inheritable;
    let new = Capabilities { effective, permitted, inheritable, ambient, ..old };
    kernel.change_credentials(|credentials| credentials.capabilities = new);
    Ok(0)
}
