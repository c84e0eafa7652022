//! Follows a sign of readiness through pipes, so that in `server | tee log` it is the server that has given it.

use tidelock_protocol::world::lifecycle::Readiness;

use super::daemons::{self, FailedChild};
use super::family;
use super::service::{service, view};
use crate::prelude::*;
use crate::task::Owner;

#[derive(Default)]
pub struct PipedSigns {
    /// By the number of each pipe, who first wrote the latest sign that has gone into it.
    authors: BTreeMap<u64, Pid>,
    /// The authors that have ended, each with its failure if that is a server's once the sign comes out.
    ended: BTreeMap<Pid, Option<FailedChild>>,
}

impl PipedSigns {
    pub fn is_author(&self, pid: Pid) -> bool {
        self.authors.values().any(|&author| author == pid) && !self.ended.contains_key(&pid)
    }

    pub fn end_author(&mut self, pid: Pid, failure: Option<FailedChild>) {
        self.ended.insert(pid, failure);
    }
}

pub fn lacks_announcer(kernel: &Kernel) -> bool {
    !kernel.plan.watches.is_empty()
        && kernel.tasks.process(kernel.pid()).is_some_and(|caller| {
            caller.owner == Owner::Service && {
                let (own, plan) = view(kernel, caller.origin);
                plan.lifecycle.ready == Readiness::Line && own.start.announcer.is_none()
            }
        })
}

/// Who has written a sign that the caller may have read from its stdin.
fn author_of_input(kernel: &Kernel, place: u32) -> Option<Pid> {
    let input = family::pipe_at(kernel, kernel.pid(), Fd(0)).filter(|pipe| pipe.was_read())?;
    view(kernel, place).0.start.piped_signs.authors.get(&input.number()).copied()
}

/// The caller has written the sign of the service at `place` to a `pipe`.
pub fn on_write(kernel: &mut Kernel, place: u32, pipe: u64) {
    if kernel.process().origin == place {
        let (caller, earlier) = (kernel.pid(), author_of_input(kernel, place));
        let signs = &mut service(kernel, place).start.piped_signs;
        signs.ended.remove(&caller);
        signs.authors.insert(pipe, earlier.unwrap_or(caller));
    }
}

/// The caller has printed the sign of its service.
pub fn on_print(kernel: &mut Kernel, place: u32) {
    let Some(author) = author_of_input(kernel, place) else { return };
    match service(kernel, place).start.piped_signs.ended.get_mut(&author).map(Option::take) {
        None => daemons::note_author(kernel, place, author),
        Some(Some(failure)) => daemons::blame_author(kernel, place, author, &failure),
        Some(None) => {}
    }
}
