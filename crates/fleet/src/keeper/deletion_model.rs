//! Tries the rules of deletion against random histories of one fleet, whose true order only the model knows.
//!
//! Users start, order and delete stores with wrong dates, and set the retention. One keeper's clock is wrong. At any time
//! the keepers found a cluster on any of the journals that they have ever had, which covers backups, snapshots, empty
//! disks and skipped keepers. Any such journal may join later, and any receipts may be offered. At first some keepers
//! are of 0.11.0. The model has its own journals, and every decision is the real code's.
//!
//! A store may go only if its owner's latest word allowed that. Every order of merging must give one catalog, but for a
//! store that [was deleted twice](is_deleted_twice).

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use fastrand::Rng;
use tidelock_ledger::{Body, Catalog, Deletion, Fact, Hash, Id, Naming, Note, Objection, Order};
use tidelock_ledger::{Retention, Runs, Uses, number_of};
use tidelock_store::{Counted, StoreEntry};

use super::FleetTime;
use crate::audit::Contents;
use crate::audit::retention::{Rule, idle_since_ms, note_of_idleness};

const NAMES: [&str; 2] = ["nightly", "release"];
const STEPS: usize = 60;
const DAY_MS: u64 = 86_400_000;

type Judge = fn(&Deletion, &Uses, &Catalog) -> Option<Objection>;
type Outcome = Result<(), String>;

#[derive(Clone, Default)]
struct Journal(Vec<Fact>);

impl Journal {
    fn deletion_of(&self, sweep: Hash) -> Option<&Fact> {
        self.0.iter().find(|it| it.sweep == Some(sweep) && deletion_in(it).is_some())
    }

    fn lacks(&self, fact: &Fact) -> bool {
        !self.0.contains(fact)
            && fact.mortal_sweep().is_none_or(|it| self.deletion_of(it).is_none())
    }

    fn add(&mut self, fact: &Fact) {
        if self.lacks(fact) {
            self.0.push(Fact::decode(&fact.encode()).unwrap());
        }
    }

    fn uses(&self, sweep: Hash) -> Uses {
        let mut uses = Uses::default();
        for fact in self.0.iter().filter(|fact| fact.sweep == Some(sweep)) {
            uses.apply(fact);
        }
        uses
    }

    fn census(&self) -> Counted {
        let mut census = Counted::default();
        for fact in &self.0 {
            census.note(fact.clone());
        }
        census
    }

    /// Adds the facts of `other`, up to a deletion to which it has an objection that `counts`. Returns that deletion.
    fn pull(
        &mut self,
        other: &Self,
        judge: Judge,
        counts: fn(Objection, &Uses) -> bool,
    ) -> Option<Fact> {
        for fact in &other.0 {
            if let Some((sweep, deletion)) = deletion_in(fact)
                && self.deletion_of(sweep).is_none()
                && let uses = self.uses(sweep)
                && judge(deletion, &uses, &self.census().fleet).is_some_and(|it| counts(it, &uses))
            {
                return Some(fact.clone());
            }
            self.add(fact);
        }
        None
    }

    /// What a position names: the facts that no deletion absorbs.
    fn contents(&self) -> BTreeSet<Hash> {
        let counts =
            |fact: &&Fact| fact.mortal_sweep().is_none_or(|it| self.deletion_of(it).is_none());
        self.0.iter().filter(counts).map(Fact::id).collect()
    }

    /// What users are shown.
    fn catalog(&self) -> (Vec<Hash>, Retention, bool) {
        let census = self.census();
        let stores = census.stores().iter().map(|store| store.id).collect();
        (stores, census.fleet.retentions().merged(), census.fleet.retentions().is_doubted())
    }
}

fn deletion_in(fact: &Fact) -> Option<(Hash, &Deletion)> {
    let Body::StoreDeleted(deletion) = &fact.body else { return None };
    Some((fact.sweep?, deletion))
}

/// Whether `journals` have two deletions of `sweep`, from ledgers that were apart. A keeper judges one at a time, so if
/// each lacks a use that the other has, the store may be kept in one order and not in another.
fn is_deleted_twice(journals: &[Journal], sweep: Hash) -> bool {
    let deletions = journals.iter().flat_map(|journal| &journal.0).filter_map(deletion_in);
    let uses = deletions.filter(|(of, _)| *of == sweep).map(|(_, deletion)| &deletion.uses);
    BTreeSet::from_iter(uses).len() > 1
}

/// Lets the `journals` pull from each other in a random order until they are equal.
fn merge(mut journals: Vec<Journal>, judge: Judge, random: &mut Rng) -> Journal {
    while journals.iter().any(|journal| journal.contents() != journals[0].contents()) {
        let [me, other] = [(); 2].map(|()| random.usize(..journals.len()));
        let other = journals[other].clone();
        if let Some(overruled) = journals[me].pull(&other, judge, |_, _| true) {
            for journal in &mut journals {
                journal.0.retain(|fact| *fact != overruled);
            }
        }
    }
    journals.swap_remove(0)
}

struct World {
    random: Rng,
    judge: Judge,
    now_ms: u64,
    founding: u64,
    ledger: Journal,
    /// Every journal that may still turn up.
    disks: Vec<Journal>,
    /// Every fact that users have asked for, with the true time of that.
    receipts: Vec<Fact>,
    true_ms: HashMap<Hash, u64>,
    /// Whether keepers of 0.11.0 still take some calls.
    is_mixed: bool,
    /// Whether the keepers have gone back to snapshots of whole disks since the last setting, which they can't know.
    is_deceived: bool,
    latest_setting: Retention,
    counts: BTreeMap<&'static str, usize>,
}

impl World {
    fn new(seed: u64, judge: Judge) -> Self {
        let (ledger, disks, receipts, true_ms, latest_setting, counts) = Default::default();
        Self {
            random: Rng::with_seed(seed),
            judge,
            now_ms: 1000 * DAY_MS,
            founding: 0,
            ledger,
            disks,
            receipts,
            true_ms,
            is_mixed: true,
            is_deceived: false,
            latest_setting,
            counts,
        }
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn is_by_old_keeper(&mut self) -> bool {
        self.is_mixed && self.random.bool()
    }

    fn wrong_date_ms(&mut self) -> u64 {
        self.now_ms + self.random.u64(..3) * 100 * DAY_MS - 100 * DAY_MS
    }

    /// One of three clocks may be wrong, and another may not answer.
    fn fleet_time(&mut self) -> FleetTime {
        let mut times = vec![self.wrong_date_ms(), self.now_ms];
        times.extend(self.random.bool().then_some(self.now_ms));
        FleetTime::of(times, 2).unwrap()
    }

    fn add_with_notes(&mut self, fact: &Fact) {
        for fact in fact.notes_of_use(self.founding, self.now_ms).iter().chain([fact]) {
            self.ledger.add(fact);
        }
    }

    fn confirm(&mut self, fact: Fact) {
        self.ledger.add(&fact);
        self.true_ms.entry(fact.id()).or_insert(self.now_ms);
        self.receipts.push(fact);
    }

    /// Starts the store if need be, and has an order of it finished.
    fn use_store(&mut self, name: &str) {
        let (sweep, is_unnoted) = (Hash::of(name.as_bytes()), self.is_by_old_keeper());
        if self.ledger.deletion_of(sweep).is_some() {
            return;
        }
        // Keepers of 0.11.0 go by the submitter's date.
        let placed_ms = if is_unnoted { self.now_ms } else { self.wrong_date_ms() };
        let (id, runs) = (Id(self.random.u128(..).to_le_bytes()), Runs::Seeds(Vec::new()));
        let (user, policy, scenario) = Default::default();
        let naming = Naming { name: name.into(), scenario, start: self.random.u64(..) };
        let is_new = self.ledger.census().stores().iter().all(|store| store.id != sweep);
        let order = Body::Order(Order { id, user, runs, policy, build: None, placed_ms });
        let bodies = [order, Body::Withdrawn { orders: vec![id] }];
        for body in is_new.then_some(Body::Named(naming)).into_iter().chain(bodies) {
            let fact = Fact::of_sweep(sweep, body);
            if !is_unnoted {
                self.add_with_notes(&fact);
                self.receipts.extend(fact.notes_of_use(self.founding, self.now_ms));
            }
            self.confirm(fact);
        }
    }

    fn delete(&mut self, store: &StoreEntry, by: Option<String>) {
        let (uses, fleet) = (self.ledger.uses(store.id), self.ledger.census().fleet);
        let mut deletion = Deletion::new(store.name.clone(), by, self.now_ms, &uses, &fleet);
        if self.is_by_old_keeper() {
            deletion.past = Default::default();
        }
        self.confirm(Fact::of_sweep(store.id, Body::StoreDeleted(deletion)));
    }

    fn set_retention(&mut self) {
        let fleet = self.ledger.census().fleet;
        let days = self.random.u64(..4);
        let wanted = Retention {
            version: fleet.retentions().merged().version + 1,
            delete_after: (days > 0).then(|| Duration::from_millis(days * DAY_MS)),
            kept: NAMES.iter().filter(|_| self.random.u8(..3) == 0).map(|&it| it.into()).collect(),
            succession: None,
        };
        if self.is_by_old_keeper() {
            self.confirm(Fact::of_fleet(Body::Retention(wanted.clone())));
        } else {
            self.confirm(fleet.retentions().replacement(&wanted).unwrap());
            assert_eq!(self.ledger.catalog().1, wanted, "a new setting replaces all others");
            assert!(!self.ledger.catalog().2, "and ends every doubt");
        }
        (self.latest_setting, self.is_deceived) = (wanted, false);
    }

    /// The true time of the last fact in `journals` that `is_such`.
    fn last_ms(&self, journals: &[Journal], is_such: impl Fn(&Fact) -> bool) -> Option<u64> {
        let facts = journals.iter().flat_map(|journal| &journal.0).filter(|fact| is_such(fact));
        facts.map(|fact| self.true_ms[&fact.id()]).max()
    }

    fn last_use_ms(&self, journals: &[Journal], sweep: Hash) -> Option<u64> {
        let kept = journals.iter().filter(|journal| journal.deletion_of(sweep).is_none());
        let is_use = |fact: &Fact| fact.sweep == Some(sweep) && fact.use_of_store().is_some();
        self.last_ms(&Vec::from_iter(kept.cloned()), is_use)
    }

    /// One look of the elected keeper.
    fn apply_retention(&mut self) -> Outcome {
        let (census, contents) = (self.ledger.census(), Contents::default());
        for store in census.stores().iter().filter(|store| store.standing_orders == 0) {
            let now = self.fleet_time();
            let Some(idle_ms) = idle_since_ms(store, &contents, now.earliest_ms) else {
                self.ledger.add(&note_of_idleness(store, &contents, now));
                continue;
            };
            let rule = Rule::of(&census.fleet).ok().flatten();
            let deadline_ms = rule.and_then(|rule| rule.deadline_ms(store, idle_ms));
            if deadline_ms.is_none_or(|deadline_ms| deadline_ms > now.earliest_ms) {
                continue;
            }
            let used_ms = self.last_use_ms(std::slice::from_ref(&self.ledger), store.id).unwrap();
            let Retention { delete_after, kept, .. } = &self.latest_setting;
            let idle = Duration::from_millis(self.now_ms - used_ms);
            let is_allowed =
                delete_after.is_some_and(|it| it <= idle) && !kept.contains(&store.name);
            if !is_allowed && !self.is_deceived {
                return Err(format!("the retention has deleted {} unasked", store.name));
            }
            self.count("deleted by the retention");
            self.delete(store, None);
        }
        Ok(())
    }

    /// Fails if the ledger, which was made of `sources`, has a deletion that is older than a use in one of them.
    fn check_deletions(&mut self, sources: &[Journal]) -> Outcome {
        for name in NAMES {
            let sweep = Hash::of(name.as_bytes());
            let is_deletion = |fact: &Fact| deletion_in(fact).is_some_and(|(it, _)| it == sweep);
            let deleted_ms = self.last_ms(sources, is_deletion);
            let used_ms = self.last_use_ms(sources, sweep);
            match (self.ledger.deletion_of(sweep), deleted_ms) {
                (Some(_), _) if deleted_ms < used_ms => {
                    return Err(format!("an old deletion has taken a later use of {name}"));
                }
                (Some(_), _) if used_ms.is_some() => self.count("a deletion has stood"),
                (None, Some(_)) => self.count("a deletion was refused"),
                _ => {}
            }
        }
        Ok(())
    }

    fn any_disk(&mut self) -> Journal {
        self.random.choice(&self.disks).cloned().unwrap_or_default()
    }

    fn begin_cluster(&mut self, is_on_copies: bool) {
        (self.founding, self.is_mixed) = (self.random.u64(..), false);
        if is_on_copies {
            self.ledger.add(&Note::Restored { founding: self.founding }.of_fleet());
        }
    }

    /// All keepers stop, and found a cluster on whatever disks they then have.
    fn found(&mut self) -> Outcome {
        self.disks.push(self.ledger.clone());
        let mut journals = Vec::from_iter((0..self.random.usize(1..=3)).map(|_| self.any_disk()));
        let is_complete = self.random.u8(..3) == 0;
        journals.extend(is_complete.then(|| self.ledger.clone()));
        let [one, other] = [(); 2].map(|()| merge(journals.clone(), self.judge, &mut self.random));
        let catalog_of = |merged: &Journal| {
            let (mut stores, retention, is_doubted) = merged.catalog();
            stores.retain(|&sweep| !is_deleted_twice(&journals, sweep));
            (stores, retention, is_doubted)
        };
        if catalog_of(&one) != catalog_of(&other) {
            return Err("two orders of merging give different catalogs".into());
        }
        let is_on_copies = self.random.u8(..4) > 0;
        self.is_deceived |= !is_complete && !is_on_copies;
        self.ledger = one;
        self.begin_cluster(is_on_copies);
        self.check_deletions(&journals)
    }

    /// A keeper joins the cluster with any disk.
    fn join(&mut self) -> Outcome {
        let sources = [self.ledger.clone(), self.any_disk()];
        let mut joiner = sources[1].clone();
        if joiner.pull(&self.ledger, self.judge, Objection::stops_cluster).is_some() {
            self.ledger = merge(vec![self.ledger.clone(), joiner], self.judge, &mut self.random);
            self.begin_cluster(true);
        } else {
            while let Some(overruled) = self.ledger.pull(&joiner, self.judge, |_, _| true) {
                joiner.0.retain(|fact| *fact != overruled);
            }
        }
        self.check_deletions(&sources)
    }

    /// Drops the deletions of `sweep` if the receipts overrule them all.
    fn overrule_for(&mut self, offered: &Journal, sweep: Hash) -> Outcome {
        let is_its = |fact: &&Fact| fact.sweep == Some(sweep);
        let entry = Vec::from_iter(offered.0.iter().filter(is_its).cloned());
        let deletions = self.ledger.0.iter().filter(is_its).filter_map(deletion_in);
        let notes = Option::<Vec<_>>::from_iter(deletions.map(|(_, it)| it.overruling_by(&entry)));
        let is_deletion = |fact: &Fact| is_its(&fact) && deletion_in(fact).is_some();
        let deleted_ms = self.last_ms(std::slice::from_ref(&self.ledger), is_deletion);
        let Some(notes) = notes else {
            let is_later = |fact: &Fact| matches!(fact.body, Body::Note(Note::Used { at_ms, .. }) if Some(at_ms) > deleted_ms);
            return if entry.iter().any(is_later) {
                Err("a receipt's later use is lost".into())
            } else {
                Ok(())
            };
        };
        if !notes.is_empty() {
            self.ledger.0.retain(|fact| !is_deletion(fact));
            for note in notes {
                self.ledger.add(&note);
            }
            self.begin_cluster(true);
            self.count("a receipt has overruled a deletion");
        }
        Ok(())
    }

    /// A client offers a stretch of the receipts.
    fn offer(&mut self) -> Outcome {
        let first = self.random.usize(..=self.receipts.len());
        let offered = Journal(self.receipts[first..].iter().take(9).cloned().collect());
        for name in NAMES {
            self.overrule_for(&offered, Hash::of(name.as_bytes()))?;
        }
        let before = self.ledger.clone();
        let is_taken = |fact: &&Fact| before.lacks(fact) && !matches!(fact.body, Body::Note(_));
        for fact in offered.0.iter().filter(is_taken) {
            let fleet = self.ledger.census().fleet;
            if let Some((sweep, deletion)) = deletion_in(fact) {
                let uses = self.ledger.uses(sweep);
                if deletion.objection_to_receipt(&uses, &fleet, self.founding).is_none() {
                    let sources = [self.ledger.clone(), Journal(vec![fact.clone()])];
                    self.ledger.add(fact);
                    self.check_deletions(&sources)?;
                }
            } else if let Body::Retention(lost) = &fact.body {
                self.ledger.add(&Note::RetentionDoubted { doubt: number_of(fact.id()) }.of_fleet());
                if let Some(restored) = fleet.retentions().restoration(fact) {
                    self.ledger.add(&restored);
                }
                let kept = self.ledger.catalog().1.kept;
                let is_latest = lost.version > fleet.retentions().merged().version
                    && Retention { succession: None, ..lost.clone() } == self.latest_setting;
                if is_latest && !lost.kept.iter().all(|pattern| kept.contains(pattern)) {
                    return Err("a receipt's pattern is lost".into());
                }
            } else if self.ledger.lacks(fact) {
                self.add_with_notes(fact);
            }
        }
        Ok(())
    }

    fn step(&mut self) -> Outcome {
        self.now_ms += self.random.u64(1..DAY_MS);
        let name = NAMES[self.random.usize(..NAMES.len())];
        match self.random.u8(..20) {
            0..4 => self.use_store(name),
            4 | 5 => self.set_retention(),
            6 => {
                if let Some(store) = self.random.choice(self.ledger.census().stores()) {
                    self.delete(&store, Some("owner".into()));
                }
            }
            7..10 => self.disks.push(self.ledger.clone()),
            10 | 11 => return self.found(),
            12 => return self.join(),
            13 | 14 => return self.offer(),
            _ => return self.apply_retention(),
        }
        Ok(())
    }
}

/// Returns how often each outcome came about in so many `histories`, or the first broken rule.
fn explore(histories: u64, judge: Judge) -> Result<BTreeMap<&'static str, usize>, String> {
    let mut counts = BTreeMap::new();
    for seed in 0..histories {
        let mut world = World { counts, ..World::new(seed, judge) };
        for step in 0..STEPS {
            world.step().map_err(|problem| format!("{problem}, in step {step} of seed {seed}"))?;
        }
        counts = world.counts;
    }
    Ok(counts)
}

/// `HISTORIES` asks for more.
#[test]
fn no_history_loses_a_store_or_depends_on_the_order_of_merging() {
    let histories = std::env::var("HISTORIES").map_or(2000, |count| count.parse().unwrap());
    let counts = explore(histories, Deletion::objection).unwrap();
    println!("{counts:?}");
    assert!(counts.len() == 4 && counts.values().all(|&count| count > 20), "{counts:?}");
}

#[test]
fn the_model_finds_that_a_union_of_journals_loses_stores() {
    let problem = explore(2000, |_, _, _| None).unwrap_err();
    assert!(problem.starts_with("an old deletion has taken a later use"), "{problem}");
}

#[test]
fn a_deletion_knows_a_use_beyond_its_list_by_the_founding() {
    let (sweep, mut uses, fleet) = (Hash::of(b"busy"), Uses::default(), Catalog::default());
    let used = |number, founding| {
        Fact::of_sweep(sweep, Body::Note(Note::Used { number, founding, at_ms: 0 }))
    };
    for number in 0..2 * Deletion::MAX_USES as u64 {
        uses.apply(&used(number, 1));
    }
    let deletion = Deletion::new("busy".into(), None, 0, &uses, &fleet);
    assert_eq!(deletion.objection_to_receipt(&uses, &fleet, 2), None);
    assert_eq!(deletion.objection_to_receipt(&uses, &fleet, 1), Some(Objection::MadeInCopy));
    uses.apply(&used(u64::MAX, 2));
    assert_eq!(deletion.objection_to_receipt(&uses, &fleet, 2), Some(Objection::NewUse));
}
