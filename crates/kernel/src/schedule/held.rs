//! What a blocked call owns.
//!
//! A handler has no stack to sleep on, so it is called again each time that its thread is woken.
//! Linux, though, reads a call's descriptors, flags, timeout and arguments once, and other threads
//! may change any of them while it sleeps. So the first attempt takes them, and later attempts are
//! given what it took. A call that never blocks allocates nothing here, and counts no reference.

use core::any::{Any, TypeId};

use smallvec::SmallVec;
use tidelock_protocol::prefetch;

use super::Scheduler;
use crate::prelude::*;
use crate::time::Deadline;

/// The key of a file that is held for its own sake, and not for a descriptor.
const NO_DESCRIPTOR: Fd = Fd(i32::MIN);

pub(super) type NamedFiles = SmallVec<[(Fd, FileId); 2]>;

#[derive(Default)]
pub(super) struct Held {
    /// Each is a reference, which keeps the file open even if the descriptor is closed.
    files: NamedFiles,
    pub deadline: Option<Deadline>,
    /// At most one of each type.
    states: Vec<Box<dyn Any>>,
}

/// The strings that a call has read, which its record shows when it ends.
struct Strings(Vec<u8>);

impl Held {
    /// For [`Self::prefetch_states`].
    pub fn prefetch_list(&self) {
        prefetch::value(self.states.as_slice());
    }

    pub fn prefetch_states(&self) {
        self.states.iter().for_each(|state| prefetch::value(&**state));
    }

    #[inline]
    fn take<State: 'static>(&mut self) -> Option<Box<State>> {
        if self.states.is_empty() {
            None
        } else {
            self.search(TypeId::of::<State>())?.downcast().ok()
        }
    }

    #[inline(never)]
    fn search(&mut self, wanted: TypeId) -> Option<Box<dyn Any>> {
        let place = self.states.iter().rposition(|state| (**state).type_id() == wanted)?;
        Some(self.states.swap_remove(place))
    }

    #[inline(never)]
    fn keep(&mut self, state: Box<dyn Any>) {
        self.states.push(state);
    }
}

impl Kernel {
    /// Runs the part of a call that may block. `enter` reads all that Linux reads once, and is
    /// called in the first attempt only. If `attempt` blocks, it gets the same state next time, with
    /// whatever progress it has noted there. The state is dropped when the call ends for any reason.
    ///
    /// Uses may nest if their types of state differ.
    #[inline(always)]
    pub(crate) fn with_state<State: 'static, T>(
        &mut self,
        enter: impl FnOnce(&mut Self) -> Result<State>,
        attempt: impl FnOnce(&mut Self, &mut State) -> Result<T>,
    ) -> Result<T> {
        let (mut kept, mut fresh) = (self.scheduler.held.take::<State>(), None);
        let state = match &mut kept {
            Some(kept) => &mut **kept,
            None => fresh.insert(enter(self)?),
        };
        let outcome = attempt(self, state);
        if let Err(Error::Block(_)) = outcome
            && let Some(state) = kept.or_else(|| fresh.map(Box::new))
        {
            self.scheduler.held.keep(state);
        }
        outcome
    }

    /// Has every [`Kernel::with_state`] that is nested in the present one enter anew.
    pub(crate) fn forget_inner_states(&mut self) {
        self.scheduler.held.states.clear();
    }

    /// The call's timeout, which `read` gives in the first attempt. It needs no allocation, and
    /// outlasts a stop if the call blocks with [`Interruption::ResumesUnlessHandled`].
    #[inline]
    pub(crate) fn call_deadline(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<Deadline>,
    ) -> Result<Deadline> {
        let deadline = self.scheduler.held.deadline.map_or_else(|| read(self), Ok)?;
        self.scheduler.held.deadline = Some(deadline);
        Ok(deadline)
    }

    /// The open file that `fd` named when the present call first asked. A call that blocks keeps
    /// all such files, so it must not have closed one itself.
    #[inline]
    pub(crate) fn file(&mut self, fd: Fd) -> Result<FileId, Errno> {
        let mut held = self.scheduler.held.files.iter();
        if let Some(&(_, file)) = held.find(|held| held.0 == fd && fd != NO_DESCRIPTOR) {
            return Ok(file);
        }
        let file = self.process().descriptors.get(fd)?.file;
        self.scheduler.named.push((fd, file));
        Ok(file)
    }

    /// Keeps `file` open until the present call ends.
    pub(crate) fn hold_file(&mut self, file: FileId) {
        self.files.retain(file);
        self.scheduler.held.files.push((NO_DESCRIPTOR, file));
    }

    /// The first file that the present call asked for.
    pub(super) fn first_file(&self) -> Option<FileId> {
        self.scheduler.held.files.first().or(self.scheduler.named.first()).map(|named| named.1)
    }

    /// The present attempt blocks, so it must own all that it has only looked at.
    pub(super) fn hold_all(&mut self) {
        let Scheduler { held, named, .. } = &mut self.scheduler;
        for &(fd, file) in named.iter() {
            self.files.retain(file);
            held.files.push((fd, file));
        }
        if !self.user.text().is_empty() {
            held.take::<Strings>();
            held.keep(Box::new(Strings(self.user.text().into())));
        }
    }

    /// For the record of a call that has blocked, whose last attempt may have read no string.
    pub(super) fn recall_strings(&mut self) {
        if let Some(strings) = self.scheduler.held.take::<Strings>() {
            self.user.recall_text(strings.0);
        }
    }

    /// Gives up what the present attempt has not left to its call.
    #[inline]
    pub(super) fn end_attempt(&mut self) {
        self.scheduler.held.deadline = None;
        if !self.scheduler.held.states.is_empty() {
            self.forget_inner_states();
        }
        while let Some((_, file)) = self.scheduler.held.files.pop() {
            self.release_file(file);
        }
    }

    /// For a thread that ends while it is blocked.
    pub(super) fn release_held(&mut self, held: Held) {
        held.files.into_iter().for_each(|(_, file)| self.release_file(file));
    }
}
