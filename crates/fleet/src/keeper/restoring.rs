//! What a keeper does about a ledger that may have gone back: it notes that, and takes facts back from receipts.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use tidelock_ledger::{Body, Catalog, Fact, Hash, Note, Result, Topic, number_of};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::facts::Conditional;
use super::ledger::{OwnLedger, layers_of};
use super::overruling::Candidate;
use crate::wire::{Receipt, Restored};

/// A shelf that finds no keeper tries again within a second.
const SHELVES_HEAD_START: Duration = Duration::from_secs(3);
/// A shelf is taken to have offered all its receipts once no deletion has come for so long.
const QUIET_TIME: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// The facts of some receipts that the ledger lacks, by how they are restored.
#[derive(Default)]
struct Lacking {
    deletions: Vec<Bytes>,
    clearings: Vec<(Hash, Bytes)>,
    settings: Vec<Bytes>,
    others: Vec<Bytes>,
    /// How many facts about runs need layers that the ledger lacks.
    withheld: u64,
}

impl OwnLedger {
    /// Returns once the ledger says that its cluster was founded on copies, if it was.
    pub async fn note_restore(&self) -> Result<()> {
        let note = self.voter.as_ref().and_then(|voter| voter.note_of_restore.clone());
        let lacking = self.facts.lacking(Vec::from_iter(note));
        if !lacking.is_empty() {
            self.commit(lacking).await?;
        }
        Ok(())
    }

    /// Returns once the shelves have had time to bring back the deletions that backups lack, and have stopped doing so.
    pub(super) async fn after_shelves(&self) {
        let Some(voter) = self.voter.as_ref().filter(|voter| voter.cluster.may_have_gone_back())
        else {
            return;
        };
        let facts = self.facts.clone();
        let wait = async move {
            let deletions = || facts.position().deletions();
            let (mut opening, mut seen) = (Instant::now() + SHELVES_HEAD_START, deletions());
            while Instant::now() < opening {
                sleep(LOOK_INTERVAL).await;
                if std::mem::replace(&mut seen, deletions()) != seen {
                    opening = opening.max(Instant::now() + QUIET_TIME);
                }
            }
        };
        // The wait is a task of its own, so that a client which hangs up doesn't make it begin again.
        voter.opening.get_or_init(|| tokio::spawn(wait).map(drop).boxed().shared()).clone().await;
    }

    /// Commits the facts of those `receipts` that a keeper has signed, whoever offers them. A fact
    /// about a run is withheld unless the ledger had the layers that it needs before this call.
    /// With `only_counts` nothing is restored.
    pub async fn restore(&self, receipts: Vec<Receipt>, only_counts: bool) -> Result<Restored> {
        // `blake3::Hash` compares in constant time.
        let is_genuine = |Receipt { facts, voucher }: &Receipt| {
            self.signature(facts, &voucher.ties) == voucher.signature
        };
        let (genuine, forged): (Vec<_>, Vec<_>) = receipts.into_iter().partition(is_genuine);
        let (ledger, forged) = (self.barrier().await?, forged.len() as u64);
        let Lacking { deletions, clearings, settings, mut others, withheld } =
            self.lacking_of(&genuine)?;
        if only_counts {
            let facts = self.facts.lacking(others).len() as u64;
            return Ok(Restored { facts, forged, withheld, ledger });
        }
        self.note_restore().await?;
        self.overrule_for(genuine.iter().flat_map(|receipt| &receipt.facts)).await?;
        // Deletions come first, so that nothing of their stores shows meanwhile.
        let mut facts = self.restore_deletions(deletions).await?;
        for setting in self.facts.lacking(settings) {
            facts += u64::from(self.restore_setting(setting).await?);
        }
        // A store that is kept would otherwise never be cleared away.
        for (sweep, clearing) in clearings {
            others.extend(self.facts.is_deleted(sweep, self.facts.position())?.then_some(clearing));
        }
        let others = self.facts.lacking(others);
        facts += others.len() as u64;
        let mut taken = Vec::new();
        // Whole disks may have gone back, which the founders can't tell from a crash.
        if facts > 0 && self.voter.as_ref().is_some_and(|voter| !voter.cluster.is_on_copies()) {
            taken.push(doubt(self.founding()?));
        }
        taken.extend(self.with_notes(&others)?);
        let ledger = self.commit(taken).await?;
        for receipt in &genuine {
            if let Some((topic, start)) = receipt.voucher.ties.follows {
                self.facts.retrace(topic, start, &receipt.facts);
            }
        }
        Ok(Restored { facts, forged, withheld, ledger })
    }

    fn lacking_of(&self, receipts: &[Receipt]) -> Result<Lacking> {
        let (journal, mut lacking) = (&self.facts, Lacking::default());
        for Receipt { facts, voucher } in receipts {
            let unmet =
                voucher.ties.needs.iter().filter(|&&(topic, end)| !journal.holds(topic, end));
            let unmet = Vec::from_iter(unmet.map(|&(topic, _)| Some(topic)));
            for fact in journal.lacking(facts.clone()) {
                let Fact { sweep, body } = Fact::decode_checksummed(&fact)?;
                match body {
                    Body::Note(_) => {}
                    Body::StoreDeleted(_) => lacking.deletions.push(fact),
                    Body::StoreCleared { .. } => lacking.clearings.extend(sweep.zip(Some(fact))),
                    Body::Retention(_) => lacking.settings.push(fact),
                    _ if unmet.contains(&layers_of(&fact)?) => lacking.withheld += 1,
                    _ => lacking.others.push(fact),
                }
            }
        }
        Ok(lacking)
    }

    /// Returns how many of the `deletions` it has committed.
    async fn restore_deletions(&self, deletions: Vec<Bytes>) -> Result<u64> {
        let deletions = self.facts.lacking(deletions);
        if deletions.is_empty() {
            return Ok(0);
        }
        let founding = self.founding()?;
        let judge = |Candidate { deletion, uses, .. }: &Candidate, fleet: &Catalog| {
            deletion.objection_to_receipt(uses, fleet, founding)
        };
        for (Candidate { deletion, .. }, objection) in
            self.take_deletions(&deletions, judge).await?
        {
            warn!(store = deletion.name, "a receipt's deletion is not restored, since {objection}");
        }
        Ok((deletions.len() - self.facts.lacking(deletions).len()) as u64)
    }

    /// Commits what a lost `setting` of the retention keeps. Returns whether that was a new fact.
    /// The lost one may be the later, so the retention is suspended either way.
    async fn restore_setting(&self, setting: Bytes) -> Result<bool> {
        let lost = Fact::decode_checksummed(&setting)?;
        let suspension = self.facts.lacking(vec![doubt(number_of(Hash::of(&setting)))]);
        self.commit(suspension).await?;
        let ends = vec![(Topic::Fleet, self.end_of(Topic::Fleet).await?)];
        let restored = self.as_ledger().catalog_of_fleet().await?.retentions().restoration(&lost);
        if restored.as_ref() != Some(&lost) {
            warn!("a receipt's retention would delete more stores, so only its patterns count");
        }
        let encoded =
            restored.map(|fact| if fact == lost { setting } else { fact.encode().into() });
        let Some(fact) = self.facts.lacking(Vec::from_iter(encoded)).pop() else {
            return Ok(false);
        };
        self.commit_if(vec![Conditional::of_encoded(None, fact, ends)]).await.map(|()| true)
    }
}

fn doubt(doubt: u64) -> Bytes {
    Note::RetentionDoubted { doubt }.of_fleet().encode().into()
}
