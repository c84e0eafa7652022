//! Reads one topic of a ledger, and passes on only facts that are whole and make sense.
//!
//! A large fact is fetched when its turn comes, so one is in memory at a time. If its input is damaged, the other
//! facts are passed on all the same, and each later read tries it again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::{Body, Cursor, Error, Fact, Hash, Ledger, Reading, Result, Topic};

/// How long one request waits for news.
const LONG_WAIT: Duration = Duration::from_secs(20);
/// The same while a damaged fact may come back, of which the ledger would have no news.
const SHORT_WAIT: Duration = Duration::from_secs(2);

/// Reads one topic from its start, and then what is added. Facts may come more than once. Its futures
/// may be dropped at any point, and lose nothing by that.
#[derive(Clone)]
pub struct Follower {
    ledger: Arc<dyn Ledger>,
    topic: Topic,
    cursor: Cursor,
    on_damage: OnDamage,
    /// The facts before the cursor that are still to be passed on.
    unread: VecDeque<Fact>,
    /// The references to large facts that can't be read, by their inputs.
    damaged: BTreeMap<Hash, Fact>,
    given_up: BTreeSet<Hash>,
}

/// What a read does, once it has passed on all the rest, if a large fact is damaged and not given up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnDamage {
    Fail,
    /// For a reader that gives no verdict, or that asks for the [`damage`](Follower::damage).
    GoOn,
}

/// A large fact whose input is missing or rotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedFact {
    pub sweep: Option<Hash>,
    pub input: Hash,
    pub topic: Topic,
}

impl DamagedFact {
    pub fn error(self) -> Error {
        Error::Damaged(format!("the fact in the input {}", self.input))
    }
}

impl Follower {
    pub(crate) fn new(ledger: Arc<dyn Ledger>, topic: Topic) -> Self {
        let (cursor, unread, damaged, given_up) = Default::default();
        Self { ledger, topic, cursor, on_damage: OnDamage::Fail, unread, damaged, given_up }
    }

    pub fn on_damage(self, on_damage: OnDamage) -> Self {
        Self { on_damage, ..self }
    }

    /// The facts that it has had to leave out, and that no repair has given up.
    pub fn damage(&self) -> impl Iterator<Item = DamagedFact> {
        let awaited = self.damaged.iter().filter(|(input, _)| !self.given_up.contains(input));
        awaited.map(|(&input, fact)| DamagedFact { sweep: fact.sweep, input, topic: fact.topic() })
    }

    /// How many of the topic's facts repairs have given up.
    pub fn given_up(&self) -> usize {
        self.given_up.len()
    }

    /// Passes on every fact that has been committed, and that it has not passed on yet.
    pub async fn catch_up(&mut self, mut each: impl FnMut(Fact)) -> Result<()> {
        loop {
            let is_last = self.read_page(Duration::ZERO).await?;
            while !self.unread.is_empty() {
                self.take_some().await?.into_iter().for_each(&mut each);
            }
            if is_last {
                return self.heed_damage();
            }
        }
    }

    /// Waits until there is at least one more fact.
    pub async fn more(&mut self) -> Result<Vec<Fact>> {
        let mut is_last = false;
        loop {
            while !self.unread.is_empty() {
                let facts = self.take_some().await?;
                if !facts.is_empty() {
                    return Ok(facts);
                }
            }
            if is_last {
                self.heed_damage()?;
            }
            let wait = self.damage().next().map_or(LONG_WAIT, |_| SHORT_WAIT);
            is_last = self.read_page(wait).await?;
        }
    }

    fn heed_damage(&self) -> Result<()> {
        let fatal = self.damage().next().filter(|_| self.on_damage == OnDamage::Fail);
        fatal.map_or(Ok(()), |damaged| Err(damaged.error()))
    }

    /// Returns whether the page was the last.
    async fn read_page(&mut self, wait: Duration) -> Result<bool> {
        let mut page = self.ledger.read(self.topic, self.cursor, wait).await?;
        for fact in &page.facts {
            if let Body::LargeGivenUp { input, .. } = fact.body {
                self.given_up.insert(input);
            }
        }
        if page.is_last {
            page.facts.extend(self.damage().map(|damaged| self.damaged[&damaged.input].clone()));
        }
        let mut references = BTreeSet::new();
        page.facts.retain(|fact| {
            let is_large = matches!(fact.body, Body::Large { .. });
            self.admits(fact) && (!is_large || references.insert(fact.id()))
        });
        self.unread.extend(page.facts);
        self.cursor = page.next;
        Ok(page.is_last)
    }

    fn admits(&self, fact: &Fact) -> bool {
        fact.topics().any(|topic| topic == self.topic) && fact.check().is_ok()
    }

    /// Takes the unread facts up to the next large one, or else that one.
    async fn take_some(&mut self) -> Result<Vec<Fact>> {
        let Body::Large { input, .. } = self.unread[0].body else {
            let is_small = |fact: &&Fact| !matches!(fact.body, Body::Large { .. });
            let count = self.unread.iter().take_while(is_small).count();
            return Ok(self.unread.drain(..count).collect());
        };
        let reference = self.unread[0].clone();
        let fact = match self.ledger.document(input).await.into() {
            Reading::Sound(bytes) => {
                self.damaged.remove(&input);
                Some(Fact::decode(&bytes)?)
            }
            Reading::Damaged(_) => {
                self.damaged.insert(input, reference.clone());
                None
            }
            Reading::Unknown(error) => return Err(error),
        };
        self.unread.pop_front();
        Ok(Vec::from_iter(fact.filter(|fact| fact.check_against(&reference).is_ok())))
    }
}
