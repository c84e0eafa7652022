//! A keeper's life: it opens its journal, waits, founds or joins a cluster, votes until it must
//! leave, and begins again. Every failure leads back to the beginning, and only an
//! etcd that is too old ends the process.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tidelock_ledger::{Body, Error, Fact, Id, Ledger, Note, Result, blocking};
use tidelock_untrusted::invalid;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::decision::{
    Founding, KeeperIndex, Phase, Start, Ticket, decide_start, excuse_full_keepers, has_room_for,
    is_full, must_leave,
};
use super::etcd::{self, Etcd, EtcdProcess, Membership};
use super::facts::{Facts, RESERVE_BYTES, salvage};
use super::ledger::OwnLedger;
use super::merge::Merge;
use super::peers::{Admission, Admit, Mark, OldestEtcd, Promote, WhatAreYouDoing};
use super::voter::Voter;
use super::witness::{Witness, note_of_skipping};
use super::{Folder, Keeper, State, election, overruling};
use crate::locked;
use crate::wire::{Position, unavailable};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A voter that could start again, and fails to serve in so many polls in a row, does so.
const STALLED_POLLS: u32 = 100;
const LEARNING_TIMEOUT: Duration = Duration::from_secs(60);
/// etcd's leader tries every 4 s to settle a version, and a member that it can't reach costs it up to 10 s.
const VERSION_PATIENCE: Duration = Duration::from_secs(20);
/// So many facts of the journal are read again each second, to find rot before it matters.
const SCRUBBED_FACTS: usize = 2000;
const COMPACTION_PAUSE: Duration = Duration::from_secs(2);
const FAILED_COMPACTION_PAUSE: Duration = Duration::from_secs(60);

pub struct Life {
    pub keeper: Arc<Keeper>,
    pub folder: Folder,
    pub journal: PathBuf,
    /// The keepers whose skipped journals are still to be given up.
    pub to_give_up: Vec<String>,
    /// Takes what only the keeper's owner can put right.
    pub refusals: mpsc::UnboundedSender<io::Error>,
}

/// What it takes to vote.
struct Seat {
    cluster: Founding,
    process: EtcdProcess,
    etcd: Etcd,
    mark: Mark,
    is_founder: bool,
}

/// Has the keeper say that it no longer votes, when this is dropped.
struct Resignation<'a>(&'a Keeper);

impl Drop for Resignation<'_> {
    fn drop(&mut self) {
        self.0.state.send_replace(State::Opening);
    }
}

impl Life {
    pub async fn run(mut self) -> Infallible {
        loop {
            self.keeper.state.send_replace(State::Opening);
            let opened = self.open().await;
            self.keeper.cannot_open.store(opened.is_err(), Relaxed);
            match opened {
                Ok(facts) => self.use_journal(&facts).await,
                Err(error) => self.keeper.note_failure(error.to_string()),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn open(&mut self) -> Result<Arc<Facts>> {
        let failed = Error::io(format!("use {}", self.folder.path.display()));
        self.folder.take_again().and_then(|()| self.keeper.inputs.prepare()).map_err(failed)?;
        let (path, key) =
            (self.journal.clone(), self.keeper.derive_key("Tidelock 2027 ids of facts"));
        let overruled = locked(&self.keeper.overruled).take();
        if let Some(deletion) = overruled {
            let (path, is_wanted) = (path.clone(), overruling::outlives(deletion)?);
            let aside = blocking(move || salvage(&path, is_wanted)).await?;
            info!(kept_as = %aside.display(), "dropped a deletion from the journal");
        }
        let (facts, _) = blocking(move || Facts::open(&path, key)).await?;
        info!(facts = facts.position().facts(), "opened the journal");
        Ok(facts)
    }

    /// Returns when the journal has failed.
    async fn use_journal(&mut self, facts: &Arc<Facts>) {
        while !facts.has_failed() {
            let Err(error) = tokio::select! {
                ended = self.take_part(facts) => ended,
                error = facts.failed() => Err(error),
                error = scrub(facts) => Err(error),
            };
            self.keeper.state.send_replace(State::Opening);
            self.keeper.note_failure(format!("starting again: {error}"));
            sleep(RETRY_PAUSE).await;
        }
        facts.settled_position().await;
    }

    async fn take_part(&mut self, facts: &Arc<Facts>) -> Result<Infallible> {
        let Seat { cluster, mut process, etcd, mark, is_founder } = self.find_seat(facts).await?;
        facts.make_room(&[], RESERVE_BYTES).await?;
        let (keeper, journal) = (self.keeper.clone(), self.journal.clone());
        // A cluster that was founded on empty disks by an earlier release is no news to a keeper that joins it.
        let is_restore = cluster.is_on_copies() && is_founder || cluster.may_have_gone_back();
        let note = Note::Restored { founding: cluster.number() }.of_fleet();
        let note = is_restore.then(|| Bytes::from(note.encode()));
        let witness =
            Witness { keeper: keeper.name(), journal: &journal, facts, awaited_note: note.clone() };
        let stamped = witness.stamp().await?;
        let (voter, requests) =
            Voter::new(cluster, etcd, facts.clone(), keeper.peers.clone(), mark, note);
        // It is dropped before etcd, which may never end if its disk hangs.
        let _resignation = Resignation(&keeper);
        keeper.state.send_replace(State::Voting(voter.clone()));
        keeper.failure.send_replace(None);
        Err(tokio::select! {
            error = voter.run(requests) => error,
            error = witness.keep_stamping(&voter, stamped) => error,
            error = compact(&keeper, &voter, &witness) => error,
            error = process.ended() => error,
            error = watch_the_others(&keeper, &voter) => error,
            error = settle_version(&voter.etcd) => error,
            error = election::stand(&keeper, &voter) => error,
            error = keeper.inputs.repair_forever() => error,
            error = note_restore(&keeper, &voter) => error,
            error = self.give_up_journals(&voter) => error,
        })
    }

    async fn find_seat(&self, facts: &Arc<Facts>) -> Result<Seat> {
        let (keeper, peers) = (&self.keeper, &self.keeper.peers);
        let nonce = u128::from_le_bytes(Id::random().0) as u64;
        let (mut awaited, mut is_read_only) = (Vec::new(), false);
        let is_original =
            Witness { keeper: keeper.name(), journal: &self.journal, facts, awaited_note: None }
                .has_original();
        EtcdProcess::clear(&self.folder.path.join(etcd::FOLDER));
        loop {
            let ticket = Ticket { nonce, journal: facts.settled_position().await, is_original };
            keeper.state.send_replace(State::Waiting {
                facts: facts.clone(),
                ticket,
                awaited: awaited.clone(),
                is_read_only,
            });
            let mut reports = peers.reports(keeper.report()).await;
            let is_any_full = (0..reports.len()).any(|keeper| is_full(keeper, &reports));
            excuse_full_keepers(&mut reports, ticket.journal, |position| {
                facts.has_been_at(position)
            });
            match decide_start(peers.me, &reports) {
                start if !has_room_for(&start, peers.me, &reports) => awaited.clear(),
                Start::Found(cluster) => return self.found(cluster, facts).await,
                Start::Join(sponsor) => {
                    let Some(Phase::Voting { cluster, .. }) =
                        reports[sponsor].as_ref().map(|report| &report.phase)
                    else {
                        unreachable!("a sponsor votes");
                    };
                    return self.join(sponsor, cluster, facts, is_original).await;
                }
                Start::Merge(others) => {
                    for other in others {
                        let mut merge = Merge::new(peers, other, facts).into_original(is_original);
                        match merge.pull().await {
                            // The others can be read only while this keeper waits with them.
                            Err(Error::Io { .. }) if is_full(peers.me, &reports) => {}
                            merged => merged?,
                        }
                    }
                }
                Start::WaitFor(absent) if absent != awaited => {
                    info!("waiting for {}, as no majority runs", peers.names(&absent));
                    awaited = absent;
                }
                // Journals that have served can be read without the absent, once they are equal.
                Start::WaitFor(_) if is_any_full && facts.served_position().is_some() => {
                    for (other, position) in keeper.served_journals().await {
                        if !facts.has_been_at(position) {
                            let merge = Merge::new(peers, other, facts);
                            merge.into_original(is_original).pull().await.ok();
                        }
                    }
                }
                Start::WaitFor(_) => {}
            }
            is_read_only = is_any_full && keeper.readable(facts).await.is_some();
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn found(&self, cluster: Founding, facts: &Arc<Facts>) -> Result<Seat> {
        let peers = &self.keeper.peers;
        let (founders, skipped): (Vec<_>, Vec<_>) =
            (0..peers.all.len()).partition(|&keeper| cluster.0[keeper].is_some());
        assert_eq!(cluster.0[peers.me].map(|ticket| ticket.journal), Some(facts.position()));
        self.keeper.inputs.catch_up(founders.len() - 1).await?;
        let note = |&keeper: &KeeperIndex| -> Bytes {
            let journal = note_of_skipping(peers.name(keeper), &cluster);
            Fact::of_fleet(Body::JournalSkipped(journal)).encode().into()
        };
        facts.append(vec![skipped.iter().map(note).collect()]).await?;
        info!(cluster = cluster.name(), without = peers.names(&skipped), "founding a cluster");
        let (process, etcd) = self.start_etcd(&cluster, &founders, true)?;
        Ok(Seat {
            cluster,
            process,
            etcd,
            mark: Mark { ledger: facts.position(), ..Mark::default() },
            is_founder: true,
        })
    }

    async fn join(
        &self,
        sponsor: KeeperIndex,
        cluster: &Founding,
        facts: &Arc<Facts>,
        is_original: bool,
    ) -> Result<Seat> {
        let (keeper, peers) = (&self.keeper, &self.keeper.peers);
        keeper.state.send_replace(State::Joining(facts.clone()));
        info!(cluster = cluster.name(), sponsor = peers.name(sponsor), "joining");
        self.require_recent_etcd(sponsor).await?;
        keeper.inputs.catch_up(peers.majority()).await?;
        let mark =
            Merge::new(peers, sponsor, facts).into_original(is_original).equalize(cluster).await?;
        let request = Admit { joiner: peers.me, nameless: peers.nameless().await };
        let admission = peers.ask(sponsor, &request).await?;
        if admission.cluster != *cluster {
            return Err(unavailable("the sponsor is in another cluster by now"));
        }
        let (mut process, etcd) = self.start_etcd(cluster, &admission.members, false)?;
        tokio::select! {
            learnt = self.learn(sponsor, &admission, &etcd) => learnt?,
            error = process.ended() => return Err(error),
        }
        Ok(Seat { cluster: admission.cluster, process, etcd, mark, is_founder: false })
    }

    /// Ends the keeper if its etcd is too old to join. Fails while the cluster has no version, since any etcd that
    /// joined then would exit.
    async fn require_recent_etcd(&self, sponsor: KeeperIndex) -> Result<()> {
        let Keeper { peers, etcd_program, etcd_version, .. } = &*self.keeper;
        let oldest = peers.ask(sponsor, &OldestEtcd).await?;
        if *etcd_version >= oldest {
            return Ok(());
        }
        let problem = format!(
            "{} is etcd {etcd_version}, which can't join the other keepers; install etcd {oldest}",
            etcd_program.display()
        );
        self.refusals.send(invalid(&problem)).ok();
        Err(unavailable(problem))
    }

    /// Returns when the learner has caught up, and has been given its vote.
    async fn learn(&self, sponsor: KeeperIndex, admission: &Admission, etcd: &Etcd) -> Result<()> {
        let (peers, give_up) = (&self.keeper.peers, Instant::now() + LEARNING_TIMEOUT);
        while Instant::now() < give_up {
            let has_caught_up =
                etcd.applied_index().await.is_ok_and(|index| index >= admission.index);
            if has_caught_up && peers.ask(sponsor, &Promote(admission.learner)).await.is_ok() {
                return Ok(());
            }
            match peers.ask(sponsor, &WhatAreYouDoing).await?.phase {
                Phase::Voting { cluster, .. } if cluster == admission.cluster => {
                    sleep(POLL_INTERVAL).await
                }
                _ => return Err(unavailable("the sponsor has left its cluster")),
            }
        }
        Err(unavailable("etcd didn't catch up in time"))
    }

    fn start_etcd(
        &self,
        cluster: &Founding,
        members: &[KeeperIndex],
        is_founder: bool,
    ) -> Result<(EtcdProcess, Etcd)> {
        let (keeper, peers) = (&self.keeper, &self.keeper.peers);
        let membership = Membership {
            name: peers.name(peers.me).into(),
            peer_url: peers.etcd_url(peers.me),
            listen: keeper.etcd_address,
            members: members
                .iter()
                .map(|&member| (peers.name(member).into(), peers.etcd_url(member)))
                .collect(),
            token: cluster.name(),
            is_founder,
        };
        let folder = self.folder.path.join(etcd::FOLDER);
        EtcdProcess::start(&keeper.etcd_program, &folder, &membership, &keeper.secrets.etcd)
            .map_err(Error::io("start etcd"))
    }

    /// Carries out `--give-up`, and then never returns.
    async fn give_up_journals(&mut self, voter: &Arc<Voter>) -> Error {
        let ledger: Arc<dyn Ledger> = OwnLedger::of(&self.keeper, voter);
        // Each founding skips those anew.
        let gone = self.keeper.unreplaced().map(|gone| self.keeper.peers.name(gone).to_owned());
        self.to_give_up.extend(gone);
        while !self.to_give_up.is_empty() {
            let commit = async {
                let catalog = ledger.catalog_of_fleet().await?;
                let named = catalog
                    .skipped_journals()
                    .filter(|journal| self.to_give_up.contains(&journal.keeper));
                ledger
                    .commit(
                        named
                            .map(|journal| Fact::of_fleet(Body::JournalGivenUp(journal.clone())))
                            .collect(),
                    )
                    .await
            };
            match commit.await {
                Ok(()) => self.to_give_up.clear(),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
        std::future::pending().await
    }
}

/// Commits the note that the cluster was founded on copies, if it was. Never returns.
async fn note_restore(keeper: &Arc<Keeper>, voter: &Arc<Voter>) -> Error {
    let ledger = OwnLedger::of(keeper, voter);
    while ledger.note_restore().await.is_err() {
        sleep(POLL_INTERVAL).await;
    }
    std::future::pending().await
}

/// Returns when the voter must leave its cluster.
async fn watch_the_others(keeper: &Keeper, voter: &Voter) -> Error {
    let mut stalled_polls = 0;
    loop {
        sleep(POLL_INTERVAL).await;
        if voter.is_serving() {
            stalled_polls = 0;
            continue;
        }
        let reports = keeper.peers.reports(keeper.report()).await;
        if must_leave(&voter.cluster, false, &reports) {
            return unavailable("most keepers have left this cluster");
        }
        if keeper.holds_up_reads(&voter.facts, &reports).await {
            return unavailable("full disks have stopped its cluster, and its vote holds up reads");
        }
        stalled_polls =
            if must_leave(&voter.cluster, true, &reports) { stalled_polls + 1 } else { 0 };
        if stalled_polls >= STALLED_POLLS {
            return unavailable(
                "the other keepers answer, but this one has long been unable to serve",
            );
        }
    }
}

/// No etcd can join a cluster that has no version. Its first leader asks every member for theirs, and waits for ever
/// if one is paused just then. Another leader asks anew. Never returns.
async fn settle_version(etcd: &Etcd) -> Error {
    loop {
        sleep(VERSION_PATIENCE).await;
        if etcd.cluster_version().await.is_ok() {
            return std::future::pending().await;
        }
        if etcd.hand_over().await.is_ok() {
            info!("another etcd leads, since this one has settled no version");
        }
    }
}

/// Reads the journal round and round. Returns when that fails.
async fn scrub(facts: &Arc<Facts>) -> Error {
    let mut next = Position::default();
    loop {
        sleep(Duration::from_secs(1)).await;
        let end = facts.position();
        match facts.read((next, end), Some(SCRUBBED_FACTS)).await {
            Ok((_, after)) => next = if after == end { Position::default() } else { after },
            Err(error) if facts.has_failed() => return error,
            Err(_) => {}
        }
    }
}

/// Compacts the journal whenever that is worth its while. Returns only if it can't stamp the new file.
async fn compact(keeper: &Keeper, voter: &Voter, witness: &Witness<'_>) -> Error {
    loop {
        // By the end of the pause, no round or read still names a position before this one.
        let confirmed = voter.confirmed();
        sleep(COMPACTION_PAUSE).await;
        let Some(plan) = confirmed.and_then(|mark| voter.facts.plan_compaction(mark.ledger)) else {
            continue;
        };
        let (dropped_bytes, kept_bytes) = (plan.dropped_bytes, plan.kept_bytes);
        let compacted = async {
            keeper.inputs.require_room(kept_bytes + RESERVE_BYTES)?;
            voter.facts.compact(plan, keeper.inputs.draft().await?).await
        };
        if let Err(error) = compacted.await {
            warn!("can't compact the journal: {error}");
            sleep(FAILED_COMPACTION_PAUSE).await;
            continue;
        }
        if let Err(error) = witness.stamp().await {
            return error;
        }
        info!(dropped_bytes, kept_bytes, "compacted the journal");
    }
}
