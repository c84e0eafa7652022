//! How often each call site has been passed.

use hashbrown::HashTable;
use syscalls::Sysno;
use tidelock_protocol::world::strike::{Phase, Site};

/// What a call does to files, as far as chaos aims at it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Sync,
    /// Renames, truncates or removes one.
    Reshape,
    /// May create one, or write to one.
    Write,
    Other,
}

impl Role {
    pub fn of(call: Sysno) -> Self {
        use Sysno::*;
        match call {
            fsync | fdatasync | sync_file_range | msync | syncfs | sync => Self::Sync,
            rename | renameat | renameat2 | ftruncate | truncate | fallocate | unlink
            | unlinkat => Self::Reshape,
            write | writev | pwrite64 | pwritev | pwritev2 | io_submit | io_uring_enter | mkdir
            | mkdirat => Self::Write,
            _ => Self::Other,
        }
    }

    pub fn is_storage(self) -> bool {
        matches!(self, Self::Sync | Self::Reshape)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Passes {
    /// The number of the latest pass, since the run began.
    pub pass: u64,
    /// How many of the passes count towards the site's rarity.
    pub weighed: u32,
    key: u32,
}

#[derive(Default)]
pub struct Sites {
    /// Never iterated, so its order can't be seen.
    passes: HashTable<Passes>,
    /// How many different sites have been weighed: before or in any call, and at syncs and storage.
    pub all: u32,
    pub syncs: u32,
    pub storage: u32,
}

impl Sites {
    /// The pass is weighed if the role of the site's newest call is given.
    pub fn count(&mut self, site: Site, role: Option<Role>) -> Passes {
        let key = site.key();
        let entry = self.passes.entry(spread(key), |it| it.key == key, |it| spread(it.key));
        let passes = entry.or_insert(Passes { key, ..Passes::default() }).into_mut();
        passes.pass += 1;
        // Other returns are reported only if the scenario lists a fault for them.
        if let Some(role) = role.filter(|role| role.is_storage() || site.phase != Phase::After) {
            if passes.weighed == 0 {
                self.all += u32::from(site.phase != Phase::After);
                self.syncs += u32::from(role == Role::Sync);
                self.storage += u32::from(role.is_storage());
            }
            passes.weighed = passes.weighed.saturating_add(1);
        }
        *passes
    }
}

/// A hash whose high and low bits all depend on all of `key`.
pub fn spread(key: u32) -> u64 {
    let product = u64::from(key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 32
}
