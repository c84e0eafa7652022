//! One seed's notes, and the one state that follows from them.
//!
//! Exactly-once is decided here, by readers, and not by writers racing for a name. A seed may be
//! run any number of times; equal digests are one result, and unequal ones are none.

use std::collections::BTreeMap;

use tidelock_trace::Outcome;

use crate::note::{Event, Note, Part, RunCopy};
use crate::queue::Policy;
use crate::store::Object;
use crate::{Answer, Error, Look, Result, Sweep, traces};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrutiny {
    /// A part must be there and have its size. It is read only if it is newer than its note.
    Quick,
    /// Every part is read, and must match its checksum.
    Thorough,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub seed: u64,
    /// In the order of their attempts.
    pub(crate) entries: Vec<Entry>,
    pub(crate) damage: Vec<Damage>,
    pub(crate) damaged_notes: Vec<Object>,
}

/// Why a note, or the trace that it names, doesn't count.
#[derive(Clone, Debug)]
pub(crate) struct Damage {
    pub problem: String,
    /// The copy that lacks a part, if that is all that is wrong.
    pub incomplete: Option<RunCopy>,
}

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub object: Object,
    pub note: Note,
    /// Whether it names a trace, and all of that is there.
    pub has_trace: bool,
}

#[derive(Clone, Debug)]
pub enum State<'a> {
    Pending,
    Waiting(&'a Look),
    SetAside(&'a str),
    /// It passed, and its trace was not kept.
    Screened(&'a Answer),
    Finished(&'a Answer),
    /// An answer for each digest, and for each verdict that a checker gave of one digest.
    Diverged(Vec<&'a Answer>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    Result,
    Rerun,
}

impl History {
    pub(crate) async fn read(
        sweep: &Sweep,
        seed: u64,
        objects: Vec<Object>,
        scrutiny: Scrutiny,
    ) -> Result<Self> {
        let mut history = Self { seed, ..Self::default() };
        let by_key = objects.iter().map(|object| (&*object.key, object)).collect();
        for object in objects.iter().filter(|object| Note::is_key(&object.key)) {
            let read = sweep.store.get_json::<Note>(&object.key).await;
            history
                .damaged_notes
                .extend(matches!(read, Err(Error::Damaged(_))).then(|| object.clone()));
            let Some((_, note)) = history.unless_damaged(read, None)? else { continue };
            if (note.sweep, note.seed) != (sweep.id, seed) {
                continue;
            }
            let mut has_trace = false;
            if let Some((copy, answer)) = note.answer().filter(|(_, it)| !it.parts.is_empty()) {
                let trusted_ms = (scrutiny == Scrutiny::Quick).then_some(object.modified_ms);
                let checked = check(sweep, copy, &answer.parts, &by_key, trusted_ms).await;
                has_trace = history.unless_damaged(checked, Some(copy))?.is_some();
            }
            history.entries.push(Entry { object: object.clone(), note, has_trace });
        }
        history.entries.sort_by_key(|entry| entry.note.attempt);
        Ok(history)
    }

    fn unless_damaged<T>(&mut self, result: Result<T>, copy: Option<RunCopy>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => {
                let incomplete = copy.filter(|_| matches!(error, Error::Missing(_)));
                self.damage.push(Damage { problem: error.to_string(), incomplete });
            }
            result => return result.map(Some),
        }
        Ok(None)
    }

    pub fn state(&self) -> State<'_> {
        let distinct: BTreeMap<_, _> =
            self.answers().map(|it| ((it.digest, &it.failures), it)).collect();
        if distinct.len() > 1 {
            return State::Diverged(distinct.into_values().collect());
        }
        if let Some((_, first)) = self.copies().min_by_key(|(_, answer)| answer.finished_ms) {
            return State::Finished(first);
        }
        if let Some(answer) = self.answers().find(|it| it.parts.is_empty() && !it.is_rerun) {
            return State::Screened(answer);
        }
        let obstacle = self.set_aside().map(State::SetAside);
        obstacle.or(self.waits().last().map(State::Waiting)).unwrap_or(State::Pending)
    }

    /// Whether it gave a result other than a pass, or two results.
    pub fn has_failed(&self) -> bool {
        match self.state() {
            State::Finished(answer) => answer.outcome != Outcome::Passed,
            state => matches!(state, State::Diverged(_)),
        }
    }

    pub fn was_rerun(&self) -> bool {
        self.answers().any(|answer| answer.is_rerun)
    }

    pub(crate) fn need(&self, policy: &Policy) -> Option<Need> {
        match self.state() {
            _ if self.set_aside().is_some() => None,
            State::Diverged(_) | State::SetAside(_) => None,
            State::Pending | State::Waiting(_) => Some(Need::Result),
            State::Screened(_) => policy.keeps_passing.then_some(Need::Result),
            State::Finished(_) => {
                (policy.samples(self.seed) && !self.was_rerun()).then_some(Need::Rerun)
            }
        }
    }

    pub(crate) fn events(&self) -> impl Iterator<Item = &Event> {
        self.entries.iter().map(|entry| &entry.note.event)
    }

    pub(crate) fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.entries.iter().filter_map(|entry| Some(entry.note.answer()?.1))
    }

    /// The traces that are whole.
    pub(crate) fn copies(&self) -> impl Iterator<Item = (RunCopy, &Answer)> {
        self.entries.iter().filter(|it| it.has_trace).filter_map(|entry| entry.note.answer())
    }

    /// Whether a later copy of the same run is whole.
    pub(crate) fn supersedes(&self, copy: RunCopy) -> bool {
        self.copies().any(|(it, _)| it.digest == copy.digest && it.attempt > copy.attempt)
    }

    pub(crate) fn waits(&self) -> impl Iterator<Item = &Look> {
        self.events().filter_map(|event| match event {
            Event::Waiting(look) => Some(look),
            _ => None,
        })
    }

    fn set_aside(&self) -> Option<&str> {
        self.events().find_map(|event| match event {
            Event::SetAside(reason) => Some(&**reason),
            _ => None,
        })
    }
}

/// A part that is listed with its size, and not modified after `trusted_ms`, is taken on trust.
async fn check(
    sweep: &Sweep,
    copy: RunCopy,
    parts: &[Part],
    listed: &BTreeMap<&str, &Object>,
    trusted_ms: Option<i64>,
) -> Result<()> {
    for &part in parts {
        match listed.get(&*copy.key(part.hash)) {
            Some(object) if object.bytes != part.bytes => {
                return Err(Error::Damaged(object.key.clone()));
            }
            Some(object) if Some(object.modified_ms) <= trusted_ms => {}
            // A listing that began before the part was written may lack it, yet have its note.
            _ => drop(traces::get_part(&sweep.store, copy, part).await?),
        }
    }
    Ok(())
}
