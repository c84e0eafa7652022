//! Leases, as fcntl(2) describes them: whoever holds one is signalled when another opens the file,
//! and the other waits until the lease has been given up or has run out.

use linux_raw_sys::general::*;

use super::dentry::Dentry;
use super::{Filesystem, MappedFile, Mappings};
use crate::file::owner;
use crate::prelude::*;
use crate::task::View;
use crate::wait::Waits;

/// Linux's `lease-break-time`.
const GRACE: Span = Span::from_secs(45);

#[derive(Default)]
pub struct Leases {
    held: Vec<Lease>,
    /// The process, the inode and the demand of each thread that has waited.
    breakers: BTreeMap<Tid, (Pid, u64, u32)>,
    /// Tells of each lease that is weakened or given up.
    channel: Option<Channel>,
}

impl Leases {
    pub(super) fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// For `/proc/locks`: the line of each lease, and those of who waits for it.
    pub(super) fn rows(&self, waits: &Waits, view: &View) -> impl Iterator<Item = Vec<String>> {
        self.held.iter().map(move |&Lease { inode, shown, device, taker, kind, demand, file }| {
            let state = if demand.is_some() { "BREAKING" } else { "ACTIVE" };
            let access = match demand.map_or(kind, |(kind, _)| kind) {
                F_RDLCK => "READ",
                F_WRLCK => "WRITE",
                _ => "UNLCK",
            };
            let (pid, major, minor) = (view.show(taker.0), device >> 8, device & 0xff);
            let mut rows = vec![format!(
                "LEASE  {state:<9} {access} {pid} {major:02x}:{minor:02x}:{shown} 0 EOF"
            )];
            let first = self.held.iter().find(|it| it.inode == inode && it.demand.is_some());
            for (&tid, &(pid, wanted, needed)) in &self.breakers {
                let is_waiting = self.channel.is_some_and(|it| waits.is_waiting(it, tid));
                if is_waiting && wanted == inode && first.is_some_and(|it| it.file == file) {
                    let access = if needed == F_RDLCK { "READ" } else { "WRITE" };
                    rows.push(format!(
                        "-> LEASE  BREAKER   {access} {} <none>:0 0 EOF",
                        view.show(pid.0)
                    ));
                }
            }
            rows
        })
    }
}

struct Lease {
    file: FileId,
    inode: u64,
    /// What `/proc/locks` calls the inode.
    shown: u64,
    device: u64,
    taker: Pid,
    /// `F_RDLCK` or `F_WRLCK`.
    kind: u32,
    /// What it must become, which may be `F_UNLCK`, and by when.
    demand: Option<(u32, Instant)>,
}

pub fn get(filesystem: &Filesystem, file: FileId) -> u32 {
    let lease = filesystem.leases.held.iter().find(|lease| lease.file == file);
    lease.map_or(F_UNLCK, |lease| lease.demand.map_or(lease.kind, |(kind, _)| kind))
}

pub fn set(kernel: &mut Kernel, fd: Fd, file: FileId, kind: u32) -> SyscallResult {
    let dentry = super::dentry_of(kernel, file);
    super::hard_links::join(kernel, &dentry);
    let credentials = kernel.credentials();
    if credentials.uid.filesystem != dentry.owner().0 && !credentials.can(CAP_LEASE) {
        return Err(Errno::EACCES.into());
    } else if dentry.regular().is_none() || !matches!(kind, F_RDLCK | F_WRLCK | F_UNLCK) {
        return Err(Errno::EINVAL.into());
    }
    let is_held = kernel.filesystem.leases.held.iter().any(|lease| lease.file == file);
    if kind == F_UNLCK && !is_held || is_contested(kernel, &dentry, file, kind) {
        return Err(Errno::EAGAIN.into());
    }
    if !is_held {
        let (inode, device, taker) = (dentry.number, dentry.device(), kernel.pid());
        let lease =
            Lease { file, inode, shown: dentry.shown_number(), device, taker, kind, demand: None };
        kernel.filesystem.leases.held.push(lease);
        owner::adopt(kernel, file, fd);
    }
    change(kernel, file, kind);
    Ok(0)
}

fn is_contested(kernel: &Kernel, dentry: &Dentry, file: FileId, kind: u32) -> bool {
    let mut opens = kernel.files.iter().filter(|(_, open)| {
        open.flags & O_PATH == 0 && open.dentry.as_ref().is_some_and(|it| it.is_same_file(dentry))
    });
    let is_ending = |lease: &Lease| {
        lease.inode == dentry.number
            && lease.file != file
            && get(&kernel.filesystem, lease.file) == F_UNLCK
    };
    match kind {
        F_WRLCK => {
            opens.any(|(other, _)| other != file)
                || kernel.is_mapped_otherwise(dentry, MappedFile::of(&kernel.files, file))
        }
        F_RDLCK => {
            opens.any(|(_, open)| open.is_writable())
                || kernel.filesystem.leases.held.iter().any(is_ending)
        }
        _ => false,
    }
}

fn change(kernel: &mut Kernel, file: FileId, kind: u32) {
    let leases = &mut kernel.filesystem.leases;
    let Some(lease) = leases.held.iter_mut().find(|lease| lease.file == file) else { return };
    lease.kind = kind;
    lease.demand.take_if(|(demanded, _)| *demanded == kind);
    if kind == F_UNLCK {
        leases.held.retain(|lease| lease.file != file);
        kernel.files[file].owner = owner::Owner::default();
    }
    if let Some(channel) = kernel.filesystem.leases.channel {
        kernel.notify(channel, Events::READABLE);
    }
}

/// Succeeds once no lease stands in the way of opening `dentry` with `flags`.
pub fn await_break(kernel: &mut Kernel, dentry: &Dentry, flags: u32) -> Result<()> {
    let needed = if flags & O_ACCMODE == O_RDONLY { F_RDLCK } else { F_UNLCK };
    let in_the_way = |lease: &Lease| lease.inode == dentry.number && lease.kind != needed;
    let (now, mut told, mut overdue, mut soonest) = (kernel.now, Vec::new(), Vec::new(), None);
    for lease in kernel.filesystem.leases.held.iter_mut().filter(|lease| in_the_way(lease)) {
        match lease.demand {
            Some((kind, due)) if kind == needed || kind == F_UNLCK => {
                if due <= now {
                    overdue.push((lease.file, kind));
                    continue;
                }
            }
            _ => {
                lease.demand = Some((needed, now + GRACE));
                told.push(lease.file);
            }
        }
        soonest = lease.demand.map(|(_, due)| due).into_iter().chain(soonest).min();
    }
    told.into_iter().for_each(|file| owner::send_message(kernel, file));
    overdue.into_iter().for_each(|(file, kind)| change(kernel, file, kind));
    let Some(due) = soonest else { return Ok(()) };
    if flags & O_NONBLOCK != 0 {
        return Err(Errno::EAGAIN.into());
    }
    let channel = *kernel.filesystem.leases.channel.get_or_insert_with(|| kernel.waits.channel());
    let (tid, breaker) = (kernel.tid(), (kernel.pid(), dentry.number, needed));
    let breakers = &mut kernel.filesystem.leases.breakers;
    breakers.retain(|&tid, _| kernel.waits.is_waiting(channel, tid));
    breakers.insert(tid, breaker);
    kernel.wake_at(due);
    Err(kernel.block_on(channel, Events::READABLE))
}

pub fn on_release(kernel: &mut Kernel, file: FileId) {
    change(kernel, file, F_UNLCK);
}
