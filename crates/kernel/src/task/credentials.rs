//! Users, groups and capabilities, and how they change: see capabilities(7).

use linux_raw_sys::general::{CAP_KILL, CAP_LAST_CAP};

use crate::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ids {
    pub real: u32,
    pub effective: u32,
    pub saved: u32,
    pub filesystem: u32,
}

impl Ids {
    pub const fn all(id: u32) -> Self {
        Self { real: id, effective: id, saved: id, filesystem: id }
    }

    pub fn holds(&self, id: u32) -> bool {
        [self.real, self.effective, self.saved].contains(&id)
    }
}

/// Each is a set, with a bit for each `CAP_*`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Capabilities {
    pub effective: u64,
    pub permitted: u64,
    pub inheritable: u64,
    pub bounding: u64,
    pub ambient: u64,
}

impl Capabilities {
    pub const ALL: u64 = (2 << CAP_LAST_CAP) - 1;
    /// Those that follow the file-system user: `CHOWN` to `FSETID`, `LINUX_IMMUTABLE`, `MKNOD`
    /// and `MAC_OVERRIDE`.
    const FILESYSTEM: u64 = 0x1f | 1 << 9 | 1 << 27 | 1 << 32;
}

#[derive(Clone, Debug)]
pub struct Credentials {
    pub uid: Ids,
    pub gid: Ids,
    /// Sorted.
    pub groups: Vec<u32>,
    pub capabilities: Capabilities,
    pub secure_bits: u32,
    pub has_no_new_privileges: bool,
    pub session_keyring: Option<i32>,
}

impl Credentials {
    // The secure bits. The bit above each locks it.
    const NO_ROOT: u32 = 1 << 0;
    const NO_SETUID_FIXUP: u32 = 1 << 2;
    pub const KEEP_CAPABILITIES: u32 = 1 << 4;
    pub const NO_AMBIENT_RAISE: u32 = 1 << 6;

    /// A user whose only group has the same number.
    pub fn of_user(id: u32) -> Self {
        let mut credentials = Self {
            uid: Ids::all(id),
            gid: Ids::all(id),
            groups: Vec::new(),
            capabilities: Capabilities { bounding: Capabilities::ALL, ..Capabilities::default() },
            secure_bits: 0,
            has_no_new_privileges: false,
            session_keyring: None,
        };
        credentials.exec(None, None);
        credentials
    }

    pub fn can(&self, capability: u32) -> bool {
        self.capabilities.effective >> capability & 1 != 0
    }

    pub fn require(&self, capability: u32) -> Result<(), Errno> {
        if self.can(capability) { Ok(()) } else { Err(Errno::EPERM) }
    }

    pub fn in_group(&self, gid: u32) -> bool {
        self.gid.filesystem == gid || self.groups.binary_search(&gid).is_ok()
    }

    pub fn may_signal(&self, target: &Ids) -> bool {
        let matches = |id| id == target.real || id == target.saved;
        matches(self.uid.real) || matches(self.uid.effective) || self.can(CAP_KILL)
    }

    /// Whether all of `other`'s ids are this one's real ids, which lets it look inside the other.
    pub fn is_same_user(&self, other: &Self) -> bool {
        let is_only = |ids: Ids, id| [ids.real, ids.effective, ids.saved] == [id; 3];
        is_only(other.uid, self.uid.real) && is_only(other.gid, self.gid.real)
    }

    pub fn set_secure_bits(&mut self, bits: u64) -> Result<(), Errno> {
        let locks = self.secure_bits & 0xaa;
        let changed = bits ^ u64::from(self.secure_bits);
        if bits > 0xff || changed & u64::from(locks | locks >> 1) != 0 {
            return Err(Errno::EPERM);
        }
        self.secure_bits = bits as u32;
        Ok(())
    }

    /// Leaving root, or coming back to it, moves the capabilities along.
    pub fn change_user(&mut self, new: Ids) {
        let old = core::mem::replace(&mut self.uid, new);
        let sets = &mut self.capabilities;
        if self.secure_bits & Self::NO_SETUID_FIXUP != 0 {
            return;
        }
        if old.holds(0) && !new.holds(0) {
            sets.ambient = 0;
            if self.secure_bits & Self::KEEP_CAPABILITIES == 0 {
                (sets.permitted, sets.effective) = (0, 0);
            }
        }
        let moves = [
            (old.effective, new.effective, Capabilities::ALL),
            (old.filesystem, new.filesystem, Capabilities::FILESYSTEM),
        ];
        for (from, to, affected) in moves {
            match (from, to) {
                (0, 1..) => sets.effective &= !affected,
                (1.., 0) => sets.effective |= sets.permitted & affected,
                _ => {}
            }
        }
    }

    /// Whether a program that starts with these has other rights than its caller, really or effectively.
    pub fn are_raised_from(&self, caller: &Self) -> bool {
        [caller.uid.real, caller.uid.effective] != [self.uid.effective; 2]
            || self.gid.effective != caller.gid.real
            || !caller.in_group(self.gid.effective)
    }

    /// `user` and `group` are those of a program that is set-user-id or set-group-id.
    pub fn exec(&mut self, user: Option<u32>, group: Option<u32>) {
        for (ids, given) in [(&mut self.uid, user), (&mut self.gid, group)] {
            if let Some(id) = given.filter(|&id| !self.has_no_new_privileges && id != ids.effective)
            {
                (ids.effective, self.capabilities.ambient) = (id, 0);
            }
            (ids.saved, ids.filesystem) = (ids.effective, ids.effective);
        }
        let is_root = self.secure_bits & Self::NO_ROOT == 0 && self.uid.holds(0);
        let sets = &mut self.capabilities;
        let mut granted = if is_root { sets.inheritable | sets.bounding } else { 0 };
        if self.has_no_new_privileges {
            granted &= sets.permitted;
        }
        sets.permitted = granted | sets.ambient;
        sets.effective = if self.uid.effective == 0 { sets.permitted } else { sets.ambient };
        self.secure_bits &= !Self::KEEP_CAPABILITIES;
    }
}
