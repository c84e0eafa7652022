//! Address spaces. Each is one real process, and the kernel runs in one of them at a time. The
//! shim may pack many into one, which the kernel can't tell.
//!
//! Real processes are made and ended by the shim, never under a kernel frame: a handler only
//! leaves [`DeferredWork`], which is done before any thread runs again.

use core::cell::Cell;
use tidelock_protocol::prefetch;

use super::Scheduler;
use super::context::TaskWork;
use crate::id_map::IdMap;
use crate::platform::Platform;
use crate::prelude::*;

/// As many as the programs of a usual pipeline.
const MAX_SPARES: usize = 4;
/// A host that has made so many address spaces will make more, as a shell script does.
const MANY_SPACES: u32 = 16;
/// With more hosts than this, their spares would take too many process ids.
const FEW_HOSTS: usize = 64;

#[derive(Default)]
struct Space<Memory> {
    memory: Memory,
    /// The threads that run in it.
    users: u32,
    /// The thread whose `CpuState` is in the real process's registers.
    loaded: Option<Tid>,
    /// It began as a copy of another, and not empty.
    is_fork: bool,
}

pub enum DeferredWork {
    Fork {
        child: SpaceId,
        is_empty: bool,
    },
    Work(TaskWork),
    /// Its last thread has left it.
    Release,
}

/// `Memory` is what a higher layer knows of the mappings in each.
pub struct Spaces<Memory> {
    all: IdMap<SpaceId, Space<Memory>>,
    here: SpaceId,
    /// Real processes that stay, empty, for the next programs. A host's last one does, to run its
    /// kernel. So do a few that have run counted programs, for the sake of their code caches, and
    /// one in a host that starts many programs, which saves a real fork and exit for each.
    spares: Vec<SpaceId>,
    deferred: VecDeque<(SpaceId, DeferredWork)>,
    last_work: Option<fn(&mut Kernel)>,
    last_id: u32,
    /// See [`Kernel::sole_alias`].
    pub alias_epoch: Rc<Cell<u64>>,
}

impl<Memory: Default> Default for Spaces<Memory> {
    fn default() -> Self {
        let mut all = IdMap::default();
        all.insert(SpaceId::FIRST, Space::default());
        Self {
            all,
            here: SpaceId::FIRST,
            spares: vec![SpaceId::FIRST],
            deferred: VecDeque::new(),
            last_work: None,
            last_id: SpaceId::FIRST.0,
            alias_epoch: Rc::default(),
        }
    }
}

impl<Memory: Default> Spaces<Memory> {
    pub fn here(&self) -> SpaceId {
        self.here
    }

    pub fn prefetch(&self, prefetch_memory: fn(&Memory)) {
        if let Some(space) = self.all.recent() {
            prefetch::value(&space.loaded);
            prefetch_memory(&space.memory);
        }
    }

    pub fn memory(&self, id: SpaceId) -> &Memory {
        &self.all.get(id).expect("the address space is live").memory
    }

    /// The mappings of the real process that is running, the only ones that can be changed.
    pub fn memory_here(&mut self) -> &mut Memory {
        &mut self.space(self.here).memory
    }

    /// A copy of this real process as it will be when the handler returns. Give it a thread.
    pub fn fork(&mut self, copy: Memory) -> SpaceId {
        self.alias_epoch.update(|epoch| epoch + 1);
        self.add(Some(copy))
    }

    /// Those that have a thread.
    pub fn in_use(&self) -> impl Iterator<Item = (SpaceId, &Memory)> {
        self.all.iter().filter(|(_, space)| space.users > 0).map(|(id, space)| (id, &space.memory))
    }

    /// Does `work` in the real process `id`, with no current thread, before any thread runs again.
    pub fn do_in(&mut self, id: SpaceId, work: impl FnOnce(&mut Kernel) + 'static) {
        self.deferred.push_back((id, DeferredWork::Work(Box::new(work))));
    }

    /// Does `work` once no other is deferred, before any thread runs again.
    pub fn do_last(&mut self, work: fn(&mut Kernel)) {
        self.last_work = Some(work);
    }

    /// An address space with nothing in it. Give it a thread.
    pub fn empty(&mut self) -> SpaceId {
        self.spares.pop().unwrap_or_else(|| self.add(None))
    }

    /// Whether other threads run in this address space too, as after `vfork`.
    pub fn is_shared(&self) -> bool {
        self.all.get(self.here).is_some_and(|space| space.users > 1)
    }

    /// Whether this real process began as a copy of another.
    pub fn is_fork(&self) -> bool {
        self.all.get(self.here).is_some_and(|space| space.is_fork)
    }

    fn add(&mut self, copy: Option<Memory>) -> SpaceId {
        self.last_id += 1;
        let (id, is_fork) = (SpaceId(self.last_id), copy.is_some());
        self.deferred.push_front((self.here, DeferredWork::Fork { child: id, is_empty: !is_fork }));
        self.all
            .insert(id, Space { memory: copy.unwrap_or_default(), is_fork, ..Space::default() });
        id
    }

    fn space(&mut self, id: SpaceId) -> &mut Space<Memory> {
        self.all.get_mut(id).expect("the address space is live")
    }

    /// The next deferred work, or the real process that must run first for it to be done.
    #[inline]
    pub fn next_deferred(&mut self) -> Option<Result<DeferredWork, SpaceId>> {
        match self.deferred.front() {
            None => self.last_work.take().map(|work| Ok(DeferredWork::Work(Box::new(work)))),
            Some(&(place, _)) if place != self.here => Some(Err(place)),
            _ => self.deferred.pop_front().map(|(_, work)| Ok(work)),
        }
    }

    /// The next work that waits for this real process, for a call that can't go on without it.
    pub fn take_work_here(&mut self) -> Option<TaskWork> {
        let is_here = |(place, it): &(SpaceId, DeferredWork)| {
            *place == self.here && matches!(it, DeferredWork::Work(_))
        };
        let index = self.deferred.iter().position(is_here)?;
        let Some((_, DeferredWork::Work(work))) = self.deferred.remove(index) else { return None };
        Some(work)
    }

    /// Forgets this real process, and returns one in which to go on. Or it becomes a spare, and the
    /// caller must empty it. A fork's code cache is only a copy of its parent's, and isn't worth that.
    pub fn release_here(&mut self, has_code_cache: bool, hosts: usize) -> Option<SpaceId> {
        let here = self.here;
        assert_eq!(self.space(here).users, 0, "an address space ends under a thread");
        let starts_many = self.last_id > MANY_SPACES && hosts <= FEW_HOSTS;
        let most = if has_code_cache { MAX_SPARES } else { starts_many.into() };
        let is_wanted = !self.is_fork() && self.spares.len() < most;
        let successor = self.all.ids().find(|&other| other != here).filter(|_| !is_wanted);
        match successor {
            Some(_) => drop(self.all.remove(here)),
            None => self.spares.push(here),
        }
        successor
    }

    /// Brings the `CpuState` of the thread that last ran here up to date.
    pub(super) fn unload_cpu(&mut self, scheduler: &mut Scheduler, platform: &dyn Platform) {
        if let Some(tid) = self.space(self.here).loaded.take() {
            platform.save_cpu(&mut scheduler.context_of(tid).cpu);
        }
    }

    /// Prepares the real processor for the current thread.
    pub fn load_cpu(&mut self, scheduler: &mut Scheduler, platform: &dyn Platform) {
        if self.space(self.here).loaded != Some(scheduler.tid()) {
            self.unload_cpu(scheduler, platform);
            platform.load_cpu(&scheduler.current().cpu);
            self.space(self.here).loaded = Some(scheduler.tid());
        }
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        assert!(scheduler.threads().all(|(_, it)| self.all.get(it.space).is_some()));
        for (id, space) in self.all.iter() {
            let users = || scheduler.threads().filter(|(_, it)| it.space == id).map(|it| it.0);
            assert_eq!(space.users as usize, users().count(), "the users of {id:?}");
            assert!(space.loaded.is_none_or(|loaded| users().any(|tid| tid == loaded)));
        }
    }

    pub fn loaded_in(&self, id: SpaceId) -> Option<Tid> {
        self.all.get(id)?.loaded
    }

    pub fn arrive(&mut self, id: SpaceId) {
        self.here = id;
    }

    pub fn join(&mut self, id: SpaceId) {
        self.space(id).users += 1;
    }

    pub fn leave(&mut self, id: SpaceId, tid: Tid) {
        let space = self.space(id);
        space.loaded.take_if(|loaded| *loaded == tid);
        space.users = space.users.checked_sub(1).expect("the thread had joined");
        if space.users == 0 {
            self.deferred.push_back((id, DeferredWork::Release));
        }
    }
}
