//! Turns the objects of an earlier store into facts, and counts the very records that its version did.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, stream};
use tidelock_inputs::Listing;
use tidelock_ledger::{Blob, BlobCopy, Body, Error, Hash, Held, Id, Naming, Result, RunId};

use super::DEFINITIONS;
use super::layout::{self, Extent, Head, Layer, Record, Recorded};
use crate::attempt::{Entry, Event, hash_of};
use crate::store::objects::{Object, Objects};
use crate::watch::loss_of;
use crate::{Definition, Seeds, archive, layers, sweep, traces};

const PARALLEL_READS: usize = 64;

pub struct Reading<'a> {
    objects: &'a (dyn Objects + 'static),
    head: Head,
    /// The answers of the definition, and of the layers before any that is damaged.
    listing: Listing,
    /// Those of the layers that the store has, or has lost.
    marks: BTreeSet<Hash>,
    pub bodies: Vec<Body>,
    pub archives: BTreeMap<Id, Vec<Extent>>,
    pub problems: Vec<String>,
}

impl<'a> Reading<'a> {
    pub async fn of(
        objects: &'a (dyn Objects + 'static),
        head: Head,
        problems: Vec<String>,
    ) -> Result<Self> {
        let key = format!("{DEFINITIONS}/{}.json", head.sweep);
        let definition =
            serde_json::from_slice::<Definition>(&layout::document(objects, &key).await?);
        let listing = definition.map_err(|_| Error::Damaged(key))?.inputs;
        let (scenario, start) = (head.scenario.clone(), head.start.unwrap_or_default());
        let mut bodies = vec![Body::Named(Naming { name: String::new(), scenario, start })];
        let ranges = objects.list("ranges", "").await?;
        let ranges =
            ranges.iter().filter_map(|range| Seeds::range(range.key.rsplit('/').next()?).ok());
        bodies.extend(sweep::request_of(ranges.collect(), None));
        let (marks, archives) = ([head.sweep].into(), BTreeMap::new());
        let mut reading = Self { objects, head, listing, marks, bodies, archives, problems };
        reading.read_layers().await?;
        reading.read_records().await.map(|()| reading)
    }

    async fn read_layers(&mut self) -> Result<()> {
        let (id, mut mark) = (self.head.sweep, self.head.sweep);
        let witnesses = self.objects.list(&format!("witnesses/{id}"), "").await?;
        let layers = self.objects.list(&format!("inputs/{id}"), "").await?;
        let last = layers
            .iter()
            .chain(&witnesses)
            .filter_map(|object| fields(object).next()?.parse::<u32>().ok())
            .max();
        let repeated = repeated(layers.iter().filter(|layer| layer.key.ends_with(".json")));
        for number in last.into_iter().flat_map(|last| 0..=last) {
            let key = format!("inputs/{id}/{number}.json");
            if repeated.contains(&key) {
                continue;
            }
            let layer = layout::sealed::<Layer>(self.objects, &key).await.and_then(|layer| {
                self.listing.merge(&layer.listing).map(|()| layer).map_err(|_| Error::Damaged(key))
            });
            let Some(Layer { seeds, branches, listing }) = self.unless_damaged(layer)? else {
                // The witnesses still say what the marks were.
                let witnessed = witnesses.iter().filter_map(|witness| {
                    match Vec::from_iter(fields(witness))[..] {
                        [_number, mark] => mark.parse::<Hash>().ok(),
                        _ => None,
                    }
                });
                self.marks.extend(witnessed);
                break;
            };
            if listing != Listing::default() {
                mark = Hash::of(&serde_json::to_vec(&(mark, &listing)).expect("it is plain data"));
                self.marks.insert(mark);
            }
            let runs = seeds.into_iter().map(Into::into).chain(branches).collect();
            self.bodies.push(layers::Layer { runs, listing }.to_body());
        }
        Ok(())
    }

    async fn read_records(&mut self) -> Result<()> {
        let objects = self.objects;
        let listed =
            [objects.list("seeds", "").await?, objects.list("batches", "").await?].concat();
        let sizes = BTreeMap::from_iter(listed.iter().map(|object| (&object.key, object.bytes)));
        let repeated = &repeated(listed.iter().filter(|object| layout::has_records(&object.key)));
        let reads = Vec::from_iter(listed.iter().map(|object| async move {
            match repeated.contains(&object.key) {
                true => (&object.key, Err(Error::Damaged(object.key.clone()))),
                false => (&object.key, layout::records(objects, object).await),
            }
        }));
        let mut reads = stream::iter(reads).buffered(PARALLEL_READS).boxed();
        let (mut copies, mut rotten) = (BTreeMap::new(), Vec::new());
        while let Some((key, records)) = reads.next().await {
            for (record, extents) in self.unless_damaged(records)?.into_iter().flatten() {
                if !self.counts(&record, &extents).await? {
                    continue;
                }
                let run = record.run.clone();
                if let Recorded::Rotten(key) = &record.event {
                    rotten.push((key.clone(), run.clone()));
                }
                let is_cut = |extent: &&Extent| {
                    sizes.get(&extent.key).is_none_or(|&bytes| bytes < extent.range.end)
                };
                let cut =
                    extents.iter().find(is_cut).map(|extent| Error::Missing(extent.key.clone()));
                let Some((attempt, event)) = record.into_event() else { continue };
                if let Some(copy) = self.shelve(key, (&run).into(), &event, extents) {
                    copies.insert((key.clone(), run.clone()), copy);
                    self.bodies.extend(cut.map(|problem| loss_of(copy, problem)));
                }
                self.bodies.push(Entry { attempt, event }.to_body(&run));
            }
        }
        let rotten = rotten
            .into_iter()
            .filter_map(|found| Some(loss_of(*copies.get(&found)?, Error::Damaged(found.0))));
        self.bodies.extend(rotten);
        Ok(())
    }

    /// Whether the record was made with this store's files. One with another mark is judged by its manifest.
    async fn counts(&mut self, record: &Record, extents: &[Extent]) -> Result<bool> {
        let is_ours = record.sweep == self.head.sweep
            && record.start.is_none_or(|start| Some(start) == self.head.start);
        if !is_ours || record.layers.is_none_or(|mark| self.marks.contains(&mark)) {
            return Ok(is_ours);
        }
        let Some(first) = extents.first() else {
            // Only a screened result could make a seed pass. Any other may show that it is not deterministic.
            return Ok(matches!(&record.event, Recorded::Ran { result, .. } if result.is_rerun));
        };
        let seen = first.read(self.objects).await.and_then(|bytes| {
            let manifest =
                archive::open(&*bytes, bytes.len() as u64).ok().map(|opened| opened.0.manifest);
            manifest
                .and_then(|manifest| traces::inputs_of(&manifest).ok())
                .ok_or(Error::Damaged(first.key.clone()))
        });
        let Some(seen) = self.unless_damaged(seen)? else { return Ok(false) };
        let news = seen.beyond(&self.listing);
        if let Some((_, path, _)) =
            news.iter().next().filter(|_| self.listing.differences(&news).is_empty())
        {
            self.problems.push(format!(
                "seed {}: it read {path}, which the sweep's inputs lack",
                record.run
            ));
        }
        Ok(news == Listing::default())
    }

    /// Adds a blob with one copy, if the record at `key` has an archive of `run`.
    fn shelve(&mut self, key: &str, run: RunId, event: &Event, extents: Vec<Extent>) -> Option<Id> {
        let (Event::Ran(result), Some(first)) = (event, extents.first()) else { return None };
        let name = format!("{key} {}", first.range.start);
        let (hash, id) = (Hash::of(name.as_bytes()), Id::random());
        let bytes = extents
            .iter()
            .map(|extent| extent.range.end - extent.range.start)
            .fold(0, u64::saturating_add);
        let (digest, has_failed) = (hash_of(result.digest), result.outcome.is_failure());
        let runs = vec![Held { run, digest, has_failed, range: 0..bytes, hash }];
        self.bodies.push(Body::Blob(Blob { hash, bytes, runs }));
        self.bodies.push(Body::Copy(BlobCopy { id, shelf: String::new(), blob: hash, bytes }));
        self.archives.insert(id, extents);
        Some(id)
    }

    fn unless_damaged<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => self.problems.push(error.to_string()),
            result => return result.map(Some),
        }
        Ok(None)
    }
}

/// The parts of the object's own name, between its dots.
fn fields(object: &Object) -> impl Iterator<Item = &str> {
    object.key.rsplit('/').next().unwrap_or_default().split('.')
}

/// The keys that are only further names of an earlier one's file. To read each would multiply that file's budget.
fn repeated<'a>(objects: impl Iterator<Item = &'a Object>) -> BTreeSet<&'a String> {
    let mut files = BTreeSet::new();
    let repeated = objects.filter(|object| object.linked.is_some_and(|file| !files.insert(file)));
    repeated.map(|object| &object.key).collect()
}
