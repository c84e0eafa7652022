//! What the engine knows of a list: which pages it parks, and how those that came back have behaved.
//!
//! Linux doesn't tell an ordinary user which pages are in use, so parking finds out by trying. A page that has
//! never been parked is taken to be cold. One that has come back is expected to stay away for as long as it did
//! last time, and is slowly given the benefit of the doubt: half as fast each time that it returns.

use std::sync::Arc;

use tidelock_protocol::parking::{ParkedPage, State};

use super::store::{Key, PageStore};

const MAX_RETURNS: u8 = 10;
/// A page that has come back this often is in use, and was not just read through once.
pub const RESTLESS_RETURNS: u8 = 2;

#[derive(Clone, Copy)]
pub struct Away {
    pub key: Key,
    pub since_ms: u32,
    pub returns: u8,
}

#[derive(Clone, Copy)]
pub struct Back {
    pub address: u64,
    since_ms: u32,
    last_stay_ms: u32,
    pub returns: u8,
}

impl Back {
    pub fn expected_stay_ms(self, now_ms: u32) -> u32 {
        self.last_stay_ms.saturating_add(now_ms.wrapping_sub(self.since_ms) >> self.returns)
    }
}

pub struct History {
    store: Arc<PageStore>,
    /// One for each entry of the list, with a reference to its page.
    pub away: Vec<Away>,
    /// By address.
    pub back: Vec<Back>,
}

impl History {
    pub fn new(store: Arc<PageStore>) -> Self {
        Self { store, away: Vec::new(), back: Vec::new() }
    }

    /// Learns from the list as a process now has it. Returns the entries that are still parked, and how many
    /// of the others keep coming back.
    pub fn catch_up(&mut self, list: &[ParkedPage]) -> (Vec<ParkedPage>, u64) {
        let (mut shown, mut parked) = (list.iter(), Vec::new());
        let known = self.back.len();
        self.away.retain(|away| {
            let page = *shown.next().expect("the list has an entry for each");
            match page.state() {
                State::Leaving | State::Parked => {
                    parked.push(page);
                    return true;
                }
                State::CameBack => self.back.push(Back {
                    address: page.address(),
                    since_ms: page.slot.unit,
                    last_stay_ms: page.slot.unit.wrapping_sub(away.since_ms),
                    returns: (away.returns + 1).min(MAX_RETURNS),
                }),
                State::Dropped => {}
            }
            self.store.release(away.key);
            false
        });
        let restless =
            self.back[known..].iter().filter(|back| back.returns > RESTLESS_RETURNS).count();
        self.back.sort_by_key(|back| back.address);
        (parked, restless as u64)
    }

    pub fn of(&self, address: u64) -> Option<Back> {
        Some(self.back[self.back.binary_search_by_key(&address, |back| back.address).ok()?])
    }
}

impl Clone for History {
    fn clone(&self) -> Self {
        self.away.iter().for_each(|away| self.store.retain(away.key));
        Self { store: self.store.clone(), away: self.away.clone(), back: self.back.clone() }
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.away.iter().for_each(|away| self.store.release(away.key));
    }
}
