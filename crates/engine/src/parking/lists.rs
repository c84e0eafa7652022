//! The lists that processes hold, by their numbers. Processes count themselves in and out when they fork and
//! exit, so a list lasts exactly as long as some process could bring one of its pages back.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};

use slab::Slab;

use super::history::History;

/// Zero is the empty list, so a list's number is one more than its key.
#[derive(Default)]
pub struct Lists(Slab<History>);

impl Lists {
    pub fn get(&self, number: u32) -> Option<&History> {
        self.0.get((number as usize).checked_sub(1)?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &History> {
        self.0.iter().map(|(_, history)| history)
    }

    /// One process is to hold `history`. Returns its number.
    pub fn add(&mut self, holders: &[AtomicU32], history: History) -> u32 {
        let number = self.0.insert(history) + 1;
        holders[number].store(1, Release);
        number as u32
    }

    /// A process that is stopped in a visit gives up this list, and gets its history for itself.
    pub fn take(&mut self, holders: &[AtomicU32], number: u32) -> Option<History> {
        let history = self.get(number)?;
        match holders[number as usize].fetch_sub(1, AcqRel) {
            1 => Some(self.0.remove(number as usize - 1)),
            _ => Some(history.clone()),
        }
    }

    /// Drops the lists whose processes have all exited.
    pub fn drop_unheld(&mut self, holders: &[AtomicU32]) {
        self.0.retain(|key, _| holders[key + 1].load(Acquire) != 0);
    }
}
