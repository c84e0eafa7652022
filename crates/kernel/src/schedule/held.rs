//! What a blocked call owns.
//!
//! A handler has no stack to sleep on, so it is called again each time that its thread is woken.
//! Linux, though, reads a call's descriptors, flags, timeout and arguments once, and other threads
//! may change any of them while it sleeps. So the first attempt takes them, and later attempts are
//! given what it took. A call that never blocks allocates nothing here, and counts no reference.

use core::any::Any;

use smallvec::SmallVec;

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
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.deadline.is_none() && self.states.is_empty()
    }

    #[inline]
    fn take<State: 'static>(&mut self) -> Option<State> {
        let place = self.states.iter().position(|state| state.is::<State>())?;
        self.states.swap_remove(place).downcast().ok().map(|state| *state)
    }
}

impl Kernel {
    /// Runs the part of a call that may block. `enter` reads all that Linux reads once, and is
    /// called in the first attempt only. If `attempt` blocks, it gets the same state next time, with
    /// whatever progress it has noted there. The state is dropped when the call ends for any reason.
    ///
    /// Uses may nest if their types of state differ.
    #[inline]
    pub(crate) fn with_state<State: 'static, T>(
        &mut self,
        enter: impl FnOnce(&mut Self) -> Result<State>,
        attempt: impl FnOnce(&mut Self, &mut State) -> Result<T>,
    ) -> Result<T> {
        let mut state = match self.scheduler.held.take() {
            Some(state) => state,
            None => enter(self)?,
        };
        let outcome = attempt(self, &mut state);
        if let Err(Error::Block(_)) = outcome {
            self.scheduler.held.states.push(Box::new(state));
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
        Ok(*self.scheduler.held.deadline.insert(deadline))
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

    /// All that the present attempt, which blocks, leaves to the next.
    pub(super) fn take_held(&mut self) -> Held {
        let mut held = core::mem::take(&mut self.scheduler.held);
        for &(fd, file) in &self.scheduler.named {
            self.files.retain(file);
            held.files.push((fd, file));
        }
        if !self.user.text().is_empty() {
            held.take::<Strings>();
            held.states.push(Box::new(Strings(self.user.text().into())));
        }
        held
    }

    /// For the record of a call that has blocked, whose last attempt may have read no string.
    pub(super) fn recall_strings(&mut self) {
        if let Some(Strings(strings)) = self.scheduler.held.take() {
            self.user.recall_text(strings);
        }
    }

    pub(super) fn release_held(&mut self, held: Held) {
        held.files.into_iter().for_each(|(_, file)| self.release_file(file));
    }
}

impl From<Option<Deadline>> for Held {
    fn from(deadline: Option<Deadline>) -> Self {
        Self { deadline, ..Self::default() }
    }
}
