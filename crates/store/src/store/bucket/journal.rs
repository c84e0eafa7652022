//! A bucket's journal: objects that are numbered from zero, and each written once.
//!
//! ```text
//! tidelock journal object 1 │ a line with the store's random id and its hash │ a frame of facts
//! ```
//!
//! A writer claims the next number with a put-if-absent. If it loses, it reads the winner's object and tries
//! the number after. So all readers see one order, and a missing object leaves a gap that is named. The id
//! tells an object from one that a late writer has put into a store that was emptied and used again.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidelock_ledger::{Content, Cursor, Error, Fact, Hash, Id, Page, Result, joined};
use tokio::sync::{Mutex, oneshot};

use super::Bucket;
use crate::store::embedded::{Log, Salvaged};
use crate::store::objects::Objects;

const FOLDER: &str = "journal";
/// Where a repair leaves the bytes of an object that it has replaced.
const DAMAGED: &str = "damaged";
const HEADER: &str = "tidelock journal object ";
const FORMAT: &str = "1";
const PARALLEL_READS: usize = 64;
const PAGE_OBJECTS: usize = 64;
/// A journal that lacks more objects than this has been forged, and is not repaired.
const MAX_LOST_OBJECTS: usize = 100_000;

#[derive(Clone)]
pub(super) struct ObjectJournal(Arc<Shared>);

struct Shared {
    bucket: Bucket,
    known: Mutex<Known>,
    /// Commits that wait for the next object, which takes them all.
    waiting: std::sync::Mutex<Vec<(Vec<Fact>, oneshot::Sender<()>)>>,
}

#[derive(Default)]
struct Known {
    /// All from the first on, each with the store's id.
    objects: Vec<Bytes>,
    /// The numbers of those that this process has written.
    own: Vec<usize>,
    has_checked_conditions: bool,
}

fn key(number: usize) -> String {
    format!("{FOLDER}/{number:012}")
}

fn encode(id: Id, facts: &[Fact]) -> Bytes {
    [format!("{HEADER}{FORMAT}\n{}\n", id_line(id)).into_bytes(), Fact::encode_all(facts)]
        .concat()
        .into()
}

fn id_line(id: Id) -> String {
    format!("{id} {:.16}", Hash::of(&id.0).to_string())
}

fn decode(number: usize, object: &[u8]) -> Result<(Id, Vec<Fact>)> {
    let mut lines = object.splitn(3, |&byte| byte == b'\n');
    let mut line = || str::from_utf8(lines.next()?).ok();
    let (format, id) = (line().and_then(|line| line.strip_prefix(HEADER)), line());
    let checked =
        |line: &str| line.split(' ').next()?.parse().ok().filter(|&id| id_line(id) == line);
    match (format, id.and_then(checked), lines.next()) {
        (Some(FORMAT), Some(id), Some(frame)) => Ok((id, Fact::decode_all(frame, &key(number))?)),
        (Some(format), ..)
            if format.parse().is_ok_and(tidelock_ledger::Journal::is_later_format) =>
        {
            Err(Error::Refused(format!("{} was written by a newer Tidelock", key(number))))
        }
        _ => Err(Error::Damaged(key(number))),
    }
}

impl Known {
    fn id(&self) -> Result<Option<Id>> {
        self.objects.first().map(|first| Ok(decode(0, first)?.0)).transpose()
    }

    fn add(&mut self, object: Bytes, id: &mut Option<Id>) -> Result<()> {
        let number = self.objects.len();
        let (its_id, _) = decode(number, &object)?;
        if *id.get_or_insert(its_id) != its_id {
            return Err(Error::Damaged(key(number)));
        }
        self.objects.push(object);
        Ok(())
    }
}

impl ObjectJournal {
    pub fn new(bucket: Bucket) -> Self {
        Self(Arc::new(Shared { bucket, known: Mutex::default(), waiting: Default::default() }))
    }
}

impl Shared {
    fn objects(&self) -> &(dyn Objects + 'static) {
        &self.bucket
    }

    /// How many objects the journal has or has had, given that it has had `known`.
    async fn count(&self, known: usize) -> Result<usize> {
        let after = known.checked_sub(1).map(key).unwrap_or_default();
        let listed = self.bucket.list(FOLDER, &after).await?;
        let numbers = listed.iter().filter_map(|object| {
            let number = object.key.rsplit('/').next()?.parse().ok()?;
            (key(number) == object.key && number < usize::MAX).then_some(number + 1)
        });
        let mut count = numbers.fold(known, usize::max);
        // A listing may end early, as when a server sends an error with the status of success.
        while self.objects().get(&key(count), 0..1).await?.is_some() && count < usize::MAX {
            count += 1;
        }
        Ok(count)
    }

    /// Reads the objects that others have added.
    async fn refresh(&self, known: &mut Known) -> Result<()> {
        let (start, mut id) = (known.objects.len(), known.id()?);
        if start > 0 && self.objects().find(&key(start)).await?.is_none() {
            return Ok(());
        }
        let read = async |number| self.objects().read(&key(number), 0..u64::MAX).await;
        let numbers = stream::iter(start..self.count(start).await?);
        let mut reads = numbers.map(&read).buffered(PARALLEL_READS).boxed();
        while let Some(object) = reads.try_next().await? {
            known.add(object.into(), &mut id)?;
        }
        Ok(())
    }

    async fn require_current(&self, known: &Known) -> Result<()> {
        match known.objects.len().checked_sub(1) {
            Some(last) if !self.still_has(last, known).await? => {
                Err(Error::Replaced(self.bucket.location.to_string()))
            }
            _ => Ok(()),
        }
    }

    async fn still_has(&self, number: usize, known: &Known) -> Result<bool> {
        Ok(self.objects().find(&key(number)).await?.is_some_and(|it| it == known.objects[number]))
    }

    /// A server whose put-if-absent isn't atomic passes [`Self::check_conditions`], and yet lets a slow
    /// writer replace an object long after it was confirmed.
    async fn require_own_objects(&self, known: &Known) -> Result<()> {
        let reads = Vec::from_iter(known.own.iter().map(|&number| self.still_has(number, known)));
        match stream::iter(reads).buffered(PARALLEL_READS).try_all(std::future::ready).await? {
            true => Ok(()),
            false => Err(self.unfit("it has lost or replaced an object that it had confirmed")),
        }
    }

    /// Stores all the commits that are waiting as one object.
    async fn flush(&self) -> Result<()> {
        let known = &mut *self.known.lock().await;
        let waiting = std::mem::take(&mut *self.waiting.lock().expect("no holder panics"));
        let (facts, waiters): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
        if !waiters.is_empty() {
            let number = self.add(known, &facts.concat()).await?;
            known.own.push(number);
        }
        waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        Ok(())
    }

    /// Returns the number of the object.
    async fn add(&self, known: &mut Known, facts: &[Fact]) -> Result<usize> {
        if known.objects.is_empty() {
            self.refresh(known).await?;
        }
        self.require_current(known).await?;
        loop {
            self.check_conditions(known).await?;
            let (number, mut id) = (known.objects.len(), known.id()?);
            let object = encode(id.unwrap_or_else(Id::random), facts);
            if self.bucket.create(&key(number), &object).await? {
                known.add(object, &mut id)?;
                return self.check_conditions(known).await.map(|()| number);
            }
            self.refresh(known).await?;
            // The object may be ours, if only the answer to an earlier try was lost.
            match known.objects.get(number) {
                Some(winner) if *winner == object => return Ok(number),
                Some(_) => {}
                None => return Err(self.unfit("it denies an object that it has")),
            }
        }
    }

    /// A server that ignores the condition would let one writer's facts replace another's. It is asked
    /// once, with bytes that it has already.
    async fn check_conditions(&self, known: &mut Known) -> Result<()> {
        if let Some(first) = known.objects.first().filter(|_| !known.has_checked_conditions) {
            if self.bucket.create(&key(0), first).await? {
                return Err(self.unfit("it replaced an object in spite of If-None-Match"));
            }
            known.has_checked_conditions = true;
        }
        Ok(())
    }

    fn unfit(&self, flaw: &str) -> Error {
        Error::Refused(format!("the store {} is unfit for sweeps: {flaw}", self.bucket.location))
    }

    /// The store's id, and the facts of each object that is whole and the store's own.
    async fn read_around_damage(&self) -> Result<(Id, Vec<Option<Vec<Fact>>>)> {
        let read = async |number| match self.objects().find(&key(number)).await? {
            Some(object) => match decode(number, &object) {
                Err(Error::Damaged(_)) => Ok(None),
                decoded => decoded.map(Some),
            },
            None => Ok(None),
        };
        let count = self.count(0).await?;
        if count > self.bucket.list(FOLDER, "").await?.len() + MAX_LOST_OBJECTS {
            return Err(Error::Missing(format!("most of {FOLDER}/")));
        }
        let reads = stream::iter(0..count).map(&read).buffered(PARALLEL_READS).boxed();
        let all: Vec<_> = reads.try_collect().await?;
        let id = all.iter().flatten().next().map_or_else(Id::random, |(id, _)| *id);
        let own = |object: Option<(Id, _)>| object.filter(|(its_id, _)| *its_id == id);
        Ok((id, all.into_iter().map(|object| own(object).map(|(_, facts)| facts)).collect()))
    }
}

#[async_trait]
impl Log for ObjectJournal {
    async fn exists(&self) -> Result<bool> {
        Ok(self.0.count(0).await? > 0)
    }

    async fn append(&self, facts: &[Fact]) -> Result<()> {
        loop {
            let ((stored, is_stored), shared) = (oneshot::channel(), self.0.clone());
            self.0.waiting.lock().expect("no holder panics").push((facts.to_vec(), stored));
            // A task of its own goes on for the other commits even if this one is dropped.
            joined(tokio::spawn(async move { shared.flush().await })).await?;
            // Otherwise another task took these facts along, and failed.
            if is_stored.await.is_ok() {
                return Ok(());
            }
        }
    }

    async fn read(&self, from: Cursor) -> Result<Page> {
        let (shared, start) = (self.0.clone(), from.position as usize);
        let read = async move {
            let known = &mut *shared.known.lock().await;
            let is_last = known.objects.len() <= start + PAGE_OBJECTS;
            if is_last {
                shared.refresh(known).await?;
            }
            let end = known.objects.len().min(start + PAGE_OBJECTS);
            let mut facts = Vec::new();
            for number in start..end {
                facts.extend(decode(number, &known.objects[number])?.1);
            }
            let next = Cursor { position: end as u64, check: 0 };
            Ok(Page { facts, next, is_last: is_last && end == known.objects.len() })
        };
        // A task of its own gives the lock back even if the caller is no longer polled.
        joined(tokio::spawn(read)).await
    }

    fn poll_period(&self) -> Duration {
        Duration::from_secs(2)
    }

    async fn require_current(&self) -> Result<()> {
        let known = &*self.0.known.lock().await;
        self.0.require_current(known).await?;
        self.0.require_own_objects(known).await
    }

    async fn salvage(&self) -> Result<Salvaged> {
        let (_, objects) = self.0.read_around_damage().await?;
        let unbroken = objects.iter().map_while(Option::as_ref).map(Vec::len).sum();
        Ok(Salvaged { facts: objects.into_iter().flatten().flatten().collect(), unbroken })
    }

    async fn mend(&self, additions: Vec<Fact>) -> Result<()> {
        let (id, objects) = self.0.read_around_damage().await?;
        let mut gaps = (0..objects.len()).filter(|&number| objects[number].is_none()).peekable();
        if gaps.peek().is_none() {
            return self.append(&additions).await;
        }
        // The additions go into the first gap, so that nobody reads past it without them.
        let mut facts = additions;
        for key in gaps.map(key) {
            if let Some(damaged) = self.0.objects().find(&key).await? {
                let kept = format!("{DAMAGED}/{key}.{}", Id::random());
                self.0.bucket.put(&kept, Content::of_bytes(damaged)).await?;
            }
            let replacement = encode(id, &std::mem::take(&mut facts));
            self.0.bucket.put(&key, Content::of_bytes(replacement)).await?;
        }
        *self.0.known.lock().await = Known::default();
        Ok(())
    }
}

#[test]
fn the_encoding_is_that_of_its_number() {
    let head = "tidelock journal object 1\n00000000000000000000000000000000 e572dff82304700b\n";
    assert_eq!(encode(Id([0; 16]), &[]), [head.as_bytes(), &Fact::encode_all(&[])].concat());
    assert_eq!(key(7), "journal/000000000007");
}
