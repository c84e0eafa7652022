//! `splice` and `sendfile` don't copy a file's bytes into a pipe, but lend it their pages. So the reader
//! sees what is written to the file meanwhile, until the page is cut out of the file.

use alloc::rc::Weak;
use core::cell::RefCell;
use core::ops::Range;

use crate::page::page_down;
use crate::prelude::*;

/// Bytes that lie within one page of a file.
pub type LentBytes = Rc<RefCell<Vec<u8>>>;

/// What one file has lent, each with its offset.
#[derive(Default)]
pub struct Loans(Vec<(u64, Weak<RefCell<Vec<u8>>>)>);

impl Loans {
    pub fn add(&mut self, offset: u64, bytes: &LentBytes) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|(_, lent)| lent.strong_count() > 0);
        }
        self.0.push((offset, Rc::downgrade(bytes)));
    }

    pub fn are_any_out(&self) -> bool {
        self.0.iter().any(|(_, lent)| lent.strong_count() > 0)
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.edit(offset..offset + bytes.len() as u64, |at, part| {
            part.copy_from_slice(&bytes[(at - offset) as usize..][..part.len()]);
        });
    }

    /// Whole pages leave the file, and keep their bytes. Parts of pages are cleared.
    pub fn erase(&mut self, range: Range<u64>) {
        self.end(range.start..page_down(range.end));
        self.edit(range, |_, part| part.fill(0));
    }

    /// The pages that start in `range` are the file's no longer.
    pub fn end(&mut self, range: Range<u64>) {
        self.0.retain(|(offset, _)| !range.contains(&page_down(*offset)));
    }

    /// Gives `change` each lent part of `range`, with its offset.
    fn edit(&mut self, range: Range<u64>, change: impl Fn(u64, &mut [u8])) {
        self.0.retain(|(offset, lent)| {
            let Some(lent) = lent.upgrade() else { return false };
            let bytes = &mut *lent.borrow_mut();
            let (start, end) =
                (range.start.max(*offset), range.end.min(offset + bytes.len() as u64));
            if start < end {
                change(start, &mut bytes[(start - offset) as usize..(end - offset) as usize]);
            }
            true
        });
    }
}
