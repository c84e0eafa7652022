//! The engine's side of one visit: chooses pages of a process, stores them, and gives it the new list.

use std::cmp::Reverse;

use tidelock_protocol::layout::{PAGE_BYTES, PLACES};
use tidelock_protocol::parking::{BATCH_PAGES, ListHeader, MAX_PAGES, Names, ParkedPage, State};
use xxhash_rust::xxh3::xxh3_128;

use super::desk::{Desk, holders};
use super::history::{Away, Habit, History, News};
use super::resident::{self, Resident, ResidentPage};
use super::{Key, ParkedPages};
use crate::{Error, cannot};

/// Every process of a host mirrors the heap's runs, however many real mappings it has of its own.
pub const MAX_HEAP_MAPPINGS: u64 = 4096;
/// So few that `--disturb` often uses them up.
const MAX_RANDOM_MAPPINGS: u64 = 400;
const MAX_RANDOM_PAGES: usize = 2048;

#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// The pages that are expected to stay away for at least this long.
    Cold {
        stay_ms: u32,
    },
    /// All pages, even those that the process shares since a fork. Such a page frees memory only once every process that
    /// has it has parked it, and comes back as a copy for each.
    All,
    Random,
    Nothing,
}

pub struct Outcome {
    pub pid: u32,
    pub names: Names,
    /// The number of the new list.
    pub list: u32,
    pub parked_pages: u64,
    /// The pages that keep coming back, and have done so again since the last visit.
    pub restless_pages: u64,
    pub mappings: u64,
}

impl ParkedPages {
    /// Returns `None` if the process has gone, or has declined.
    pub(super) fn visit(
        &self,
        desk: &mut Desk,
        pid: u32,
        is_heap: bool,
        choice: Choice,
    ) -> Result<Option<Outcome>, Error> {
        desk.papers().is_for_heap = is_heap.into();
        if !desk.summon(pid) || desk.papers().has_declined != 0 {
            return Ok(None);
        }
        let (holders, papers) = (holders(&self.shared), desk.papers());
        let (names, header, place) = (papers.names, papers.header, papers.place);
        let history = match header.number {
            0 => Some(History::new(self.store.clone())),
            number => self.lists.lock().take(holders, number),
        };
        let mut history = history
            .filter(|history| {
                history.away.len() == header.length as usize && PLACES.contains(&place)
            })
            .ok_or_else(|| {
                Error::Guest("a wild write has damaged a list of parked pages".into())
            })?;
        let (parked, mut news) = history.catch_up(&papers.list[..header.length as usize]);
        let parked = &parked[..];

        // A machine that hides these files gets no page parked, and the run then says what it needed.
        let Resident { mut pages, mappings } = match is_heap {
            true => resident::heap(pid, place, papers.heap_bytes),
            false => resident::private(pid, place, matches!(choice, Choice::All | Choice::Random)),
        }
        .unwrap_or_default();
        // A process that waits on a doorbell in a parked page of the heap has Linux fill the hole.
        pages.retain(|page| !is_listed(parked, page.address));
        let is_resident =
            |address| pages.binary_search_by_key(&address, |page| page.address).is_ok();
        history.back.retain(|back| is_resident(back.address));
        self.choose(&mut pages, &history, choice);
        pages.truncate(MAX_PAGES - parked.len());
        let most_for_runs = match choice {
            Choice::Random => fastrand::u64(..MAX_RANDOM_MAPPINGS),
            _ if is_heap => MAX_HEAP_MAPPINGS,
            _ => u64::MAX,
        };
        let other_mappings = mappings.saturating_sub(mappings_of(parked));
        // Half of `vm.max_map_count` is left for the guest. After a fork Linux may not merge the mappings of
        // runs that are joined, so what they seem to give back is trusted only up to three quarters.
        let spare_mappings = |list: &[ParkedPage]| {
            let allowed =
                most_for_runs.min((*self.max_mappings / 2).saturating_sub(other_mappings));
            let at_worst = mappings.max(other_mappings + mappings_of(list));
            allowed
                .saturating_sub(mappings_of(list))
                .min((*self.max_mappings / 4 * 3).saturating_sub(at_worst))
        };
        let pages = within_mappings(&pages, parked, spare_mappings(parked) / 2);

        let Some(list) = self.store_pages(desk, pid, &pages, parked, &mut history, &mut news)?
        else {
            return Ok(None);
        };
        let number = self.lists.lock().add(holders, history);
        let papers = desk.papers();
        papers.list[..list.len()].copy_from_slice(&list);
        papers.header = ListHeader {
            number,
            length: list.len() as u32,
            spare_mappings: spare_mappings(&list).try_into().unwrap_or(u32::MAX),
        };
        papers.wanted_count = 0;
        let (parked_pages, mut report) = ((list.len() - parked.len()) as u64, self.report.lock());
        report.visits += 1;
        report.parked_pages += parked_pages;
        report.returned_pages += u64::from(header.length) - parked.len() as u64;
        drop(report);
        Ok(desk.pass(pid).then_some(Outcome {
            pid,
            names,
            list: number,
            parked_pages,
            restless_pages: news.restless_pages,
            mappings: other_mappings + mappings_of(&list),
        }))
    }

    fn choose(&self, pages: &mut Vec<ResidentPage>, history: &History, choice: Choice) {
        match choice {
            Choice::Cold { stay_ms } => {
                let now_ms = self.now_ms();
                pages.retain(|page| {
                    history
                        .of(page.address)
                        .is_none_or(|back| back.expected_stay_ms(now_ms) >= stay_ms)
                });
            }
            Choice::Random => {
                let (mean_run, mut is_taken) = (1 << fastrand::u32(1..10), fastrand::bool());
                pages.retain(|_| {
                    is_taken ^= fastrand::u32(..mean_run) == 0;
                    is_taken
                });
                pages.drain(..fastrand::usize(..=pages.len().saturating_sub(MAX_RANDOM_PAGES)));
                pages.truncate(MAX_RANDOM_PAGES);
            }
            Choice::All => {}
            Choice::Nothing => pages.clear(),
        }
    }

    /// Adds `pages` to the store and to `history`. Returns the new list, unless the process has gone.
    fn store_pages(
        &self,
        desk: &mut Desk,
        pid: u32,
        pages: &[ResidentPage],
        parked: &[ParkedPage],
        history: &mut History,
        news: &mut News,
    ) -> Result<Option<Vec<ParkedPage>>, Error> {
        let (mut list, since_ms) = (parked.to_vec(), self.now_ms());
        for batch in pages.chunks(BATCH_PAGES) {
            let papers = desk.papers();
            papers.wanted_count = batch.len() as u64;
            papers.wanted.iter_mut().zip(batch).for_each(|(wanted, page)| *wanted = page.address);
            if !desk.pass(pid) {
                return Ok(None);
            }
            for (page, copy) in batch.iter().zip(&desk.papers().copies) {
                let (ResidentPage { address, protection }, hash) = (*page, xxh3_128(copy));
                let key = Key(hash as u64);
                let (is_in_store, slot) = match news.take_unchanged(address, key) {
                    Some((away, slot)) => (away.is_in_store, slot),
                    None => {
                        let added = self.store.add_as(hash, copy);
                        let Some((_, slot)) = added.map_err(cannot("park pages on the disk"))?
                        else {
                            continue;
                        };
                        (true, slot)
                    }
                };
                let habit = history.of(address).map_or(Habit::default(), |back| back.habit);
                history.away.push(Away { key, is_in_store, since_ms, habit });
                list.push(ParkedPage::new(address, State::Leaving, protection, slot, key.0));
            }
        }
        let mut both = Vec::from_iter(list.into_iter().zip(history.away.drain(..)));
        both.sort_by_key(|(page, _)| page.address());
        (list, history.away) = both.into_iter().unzip();
        history.back.retain(|back| !is_listed(&list, back.address));
        history.back.shrink_to_fit();
        Ok(Some(list))
    }
}

/// Each run of parked pages splits a real mapping in three.
pub fn mappings_of(list: &[ParkedPage]) -> u64 {
    2 * list.chunk_by(|one, next| one.address() + PAGE_BYTES == next.address()).count() as u64
}

fn is_listed(list: &[ParkedPage], address: u64) -> bool {
    list.binary_search_by_key(&address, |page| page.address()).is_ok()
}

/// As many of `pages` as `spare_mappings` pay for, longest runs first. To lengthen a run that is `parked` is free.
fn within_mappings(
    pages: &[ResidentPage],
    parked: &[ParkedPage],
    mut spare_mappings: u64,
) -> Vec<ResidentPage> {
    let mut runs =
        Vec::from_iter(pages.chunk_by(|one, next| one.address + PAGE_BYTES == next.address));
    runs.sort_by_key(|run| Reverse(run.len()));
    runs.retain(|run| {
        let neighbours =
            [run[0].address.wrapping_sub(PAGE_BYTES), run[run.len() - 1].address + PAGE_BYTES];
        let cost =
            if neighbours.into_iter().any(|address| is_listed(parked, address)) { 0 } else { 2 };
        spare_mappings.checked_sub(cost).map(|left| spare_mappings = left).is_some()
    });
    runs.sort_by_key(|run| run[0].address);
    runs.concat()
}
