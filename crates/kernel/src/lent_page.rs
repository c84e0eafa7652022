//! `splice`, `sendfile` and `vmsplice` don't copy bytes into a pipe or a socket, but lend it their pages. So
//! the reader sees what is written there meanwhile, until the page is cut out of its file or mapping.

use alloc::rc::{Rc, Weak};
use alloc::vec::Vec;
use core::cell::RefCell;
use core::ops::Range;

use tidelock_net::{LentBytes, LentParts};

use crate::page::page_down;

/// The bytes of a file, or of shared memory.
pub trait Lender {
    fn read(&self, offset: u64, into: &mut [u8]);
}

/// Bytes that lie within one page.
pub struct LentPage {
    /// What they are while they have no lender to follow.
    pub copy: RefCell<Vec<u8>>,
    place: RefCell<Option<(Rc<dyn Lender>, u64)>>,
}

impl LentPage {
    pub fn new(bytes: &[u8]) -> Rc<Self> {
        Rc::new(Self { copy: RefCell::new(bytes.to_vec()), place: RefCell::default() })
    }

    /// From now on they are those at `offset` in `lender`.
    pub fn follow(&self, lender: Rc<dyn Lender>, offset: u64) {
        self.place.replace(Some((lender, offset)));
    }

    /// They stay as they are now.
    fn stop_following(&self) {
        if let Some((lender, offset)) = self.place.take() {
            lender.read(offset, &mut self.copy.borrow_mut());
        }
    }

    pub fn as_parts(self: &Rc<Self>) -> LentParts {
        LentParts::of(self.clone(), self.copy.borrow().len())
    }
}

impl LentBytes for LentPage {
    fn read(&self, offset: usize, into: &mut [u8]) {
        match &*self.place.borrow() {
            Some((lender, start)) => lender.read(start + offset as u64, into),
            None => into.copy_from_slice(&self.copy.borrow()[offset..][..into.len()]),
        }
    }
}

/// What one file or address space has lent, each with its offset or address.
#[derive(Clone, Default)]
pub struct Loans(Vec<(u64, Weak<LentPage>)>);

impl Loans {
    pub fn add(&mut self, offset: u64, page: &Rc<LentPage>) {
        if self.0.len() == self.0.capacity() {
            self.retain(|_, _| true);
            self.0.reserve(self.0.len());
        }
        self.0.push((offset, Rc::downgrade(page)));
    }

    /// Those that somebody still holds.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Rc<LentPage>)> {
        self.0.iter().filter_map(|(offset, page)| Some((*offset, page.upgrade()?)))
    }

    pub fn retain(&mut self, mut stays: impl FnMut(u64, &LentPage) -> bool) {
        self.0.retain(|(offset, page)| page.upgrade().is_some_and(|page| stays(*offset, &page)));
    }

    /// The pages that start in `range` are the lender's no longer, and keep their bytes.
    pub fn end(&mut self, range: Range<u64>) {
        self.retain(|offset, page| {
            let ends = range.contains(&page_down(offset));
            if ends {
                page.stop_following();
            }
            !ends
        });
    }
}
