//! What the engine knows of a list: which pages it parks, and how those that came back have behaved.
//!
//! Linux doesn't tell an ordinary user which pages are in use, so parking finds out by trying. A page that has
//! never been parked is taken to be cold. One that has come back is expected to stay away for as long as it usually
//! has, and is slowly given the benefit of the doubt: a quarter as fast each time that it returns.

use std::sync::Arc;

use tidelock_protocol::parking::{ParkedPage, Slot, State};

use super::store::{Key, PageStore};

const MAX_RETURNS: u8 = 10;
/// A page that has come back this often is in use, and was not just read through once.
pub const RESTLESS_RETURNS: u8 = 2;
/// A page's usual stay is about the mean of so many of its latest.
const STAYS_IN_MEAN: u8 = 4;

/// What a page has done so far. The default is that of a page which has never come back.
#[derive(Clone, Copy, Default)]
#[repr(C, packed)]
pub struct Habit {
    /// In units of [`Self::UNIT_MS`]. A run has millions of these.
    usual_stay: u16,
    pub returns: u8,
}

#[derive(Clone, Copy)]
pub struct Away {
    pub key: Key,
    /// Otherwise the page is in the snapshot, and this holds no reference.
    pub is_in_store: bool,
    pub since_ms: u32,
    pub habit: Habit,
}

#[derive(Clone, Copy)]
pub struct Back {
    pub address: u64,
    since_ms: u32,
    pub habit: Habit,
}

impl Habit {
    const UNIT_MS: u32 = 16;

    fn after_stay(self, stay_ms: u32) -> Self {
        let earlier = u32::from(self.returns.min(STAYS_IN_MEAN - 1));
        let mean = (stay_ms / Self::UNIT_MS + earlier * u32::from(self.usual_stay)) / (earlier + 1);
        let returns = (self.returns + 1).min(MAX_RETURNS);
        Self { usual_stay: mean.try_into().unwrap_or(u16::MAX), returns }
    }
}

impl Back {
    pub fn expected_stay_ms(self, now_ms: u32) -> u32 {
        let doubt_ms = now_ms.wrapping_sub(self.since_ms) >> (2 * self.habit.returns + 1);
        u32::from(self.habit.usual_stay) * Habit::UNIT_MS + doubt_ms
    }
}

pub struct History {
    store: Arc<PageStore>,
    /// One for each entry of the list, with a reference to its page.
    pub away: Vec<Away>,
    /// By address.
    pub back: Vec<Back>,
}

/// The pages that have left a list since the last visit.
pub struct News {
    /// How many of them keep coming back.
    pub restless_pages: u64,
    /// Their addresses and slots, in order. The slots stay valid while `gone` lives, which has an entry for each.
    returned: Vec<(u64, Slot)>,
    gone: History,
}

impl News {
    /// Returns the slot that still holds the page at `address`, if that has come back and has the same `key` as before.
    /// The entry that it had goes to the caller, with its reference.
    pub fn take_unchanged(&mut self, address: u64, key: Key) -> Option<(Away, Slot)> {
        let index = self.returned.binary_search_by_key(&address, |&(address, _)| address).ok()?;
        let away = Some(self.gone.away[index]).filter(|away| away.key == key)?;
        self.gone.away[index].is_in_store = false;
        Some((away, self.returned[index].1))
    }
}

impl History {
    pub fn new(store: Arc<PageStore>) -> Self {
        Self { store, away: Vec::new(), back: Vec::new() }
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        self.away.iter().filter(|away| away.is_in_store).map(|away| away.key)
    }

    /// Learns from the list as a process now has it. Returns the entries that are still parked, and news of the others.
    pub fn catch_up(&mut self, list: &[ParkedPage]) -> (Vec<ParkedPage>, News) {
        let (mut shown, mut parked) = (list.iter(), Vec::new());
        let (mut gone, mut returned) = (Self::new(self.store.clone()), Vec::new());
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
                    since_ms: page.hash as u32,
                    habit: away.habit.after_stay((page.hash as u32).wrapping_sub(away.since_ms)),
                }),
                State::Dropped => {}
            }
            gone.away.push(*away);
            returned.push((page.address(), page.slot));
            false
        });
        let restless =
            self.back[known..].iter().filter(|back| back.habit.returns > RESTLESS_RETURNS).count();
        self.back.sort_by_key(|back| back.address);
        (parked, News { restless_pages: restless as u64, returned, gone })
    }

    pub fn of(&self, address: u64) -> Option<Back> {
        Some(self.back[self.back.binary_search_by_key(&address, |back| back.address).ok()?])
    }
}

impl Clone for History {
    fn clone(&self) -> Self {
        self.keys().for_each(|key| self.store.retain(key));
        Self { store: self.store.clone(), away: self.away.clone(), back: self.back.clone() }
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.keys().for_each(|key| self.store.release(key));
    }
}

#[test]
fn one_long_stay_does_not_make_a_busy_page_cold() {
    let back_after = |stays_ms: &[u32]| {
        let habit = stays_ms.iter().fold(Habit::default(), |habit, &ms| habit.after_stay(ms));
        Back { address: 0, since_ms: 0, habit }
    };
    assert_eq!(back_after(&[64_000]).expected_stay_ms(0), 64_000);
    assert_eq!(back_after(&[0, 0, 0, 64_000]).expected_stay_ms(0), 16_000);
    assert_eq!(back_after(&[0]).expected_stay_ms(64_000), 8_000);
    assert_eq!(back_after(&[0, 0]).expected_stay_ms(64_000), 2_000);
}
