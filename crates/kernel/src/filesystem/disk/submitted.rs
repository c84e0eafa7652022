//! The pages that a sync has handed to a slow or hung device, as they were when it began.
//!
//! When its wait is over, the sync writes just those. What other threads have written meanwhile stays dirty,
//! as on Linux, even within the same page.

use alloc::rc::Weak;
use core::cell::RefCell;
use core::ops::Range;

use rangemap::RangeSet;

use crate::filesystem::image::Image;
use crate::filesystem::inode::Inode;
use crate::prelude::*;

pub(super) struct Submission {
    /// Those that the device has not been given in a later state since.
    pub pages: RangeSet<u64>,
    /// Has their bytes, and the size that the file had.
    pub image: Image,
    /// The pages that are known to have been written to since.
    pub rewritten: RangeSet<u64>,
    /// The wait is over, and the call goes on to have its effect.
    pub is_due: bool,
}

/// The submissions of one call. They count for as long as the call holds this.
#[derive(Default)]
pub struct Submitted {
    pub(super) submissions: Vec<Rc<RefCell<Submission>>>,
    /// The files that they are of, by inode number.
    pub(super) files: BTreeMap<u64, Weak<Inode>>,
    /// When the call began to wait, if it had to.
    pub(super) since: Option<Instant>,
}

impl Submitted {
    pub(super) fn has_waited(&self) -> bool {
        self.since.is_some()
    }

    pub(super) fn into_due(self) -> Self {
        self.submissions.iter().for_each(|submission| submission.borrow_mut().is_due = true);
        self
    }
}

/// The submissions of one file, oldest first.
#[derive(Default)]
pub(super) struct Submissions(Vec<Weak<RefCell<Submission>>>);

impl Submissions {
    pub fn add(&mut self, submission: Submission) -> Rc<RefCell<Submission>> {
        let submission = Rc::new(RefCell::new(submission));
        self.0.retain(|other| other.strong_count() > 0);
        self.0.push(Rc::downgrade(&submission));
        submission
    }

    pub fn on_dirtied(&self, pages: &Range<u64>) {
        self.all().for_each(|submission| submission.borrow_mut().rewritten.insert(pages.clone()));
    }

    /// The device has been given `pages` in a state that is no older than any of these.
    pub fn on_written(&self, pages: &Range<u64>) {
        self.all().for_each(|submission| submission.borrow_mut().pages.remove(pages.clone()));
    }

    pub fn due(&self) -> Option<Rc<RefCell<Submission>>> {
        self.all().find(|submission| submission.borrow().is_due)
    }

    /// Takes out the one that is due, and those that are newer.
    pub fn split_at_due(&mut self) -> Option<(Rc<RefCell<Submission>>, Self)> {
        let due = self.due()?;
        let place = self.0.iter().position(|other| other.ptr_eq(&Rc::downgrade(&due)))?;
        let newer = self.0.split_off(place + 1);
        self.0.pop();
        Some((due, Self(newer)))
    }

    pub fn append(&mut self, newer: Self) {
        self.0.extend(newer.0);
    }

    fn all(&self) -> impl Iterator<Item = Rc<RefCell<Submission>>> {
        self.0.iter().filter_map(Weak::upgrade)
    }
}
