//! Fills a folder store with made-up results, to time the commands that read them (`journal/ledger.md`).
//!
//! `many_results STORE SEEDS RUNS_PER_BLOB` takes a store that has seed 1, and adds the seeds up to `SEEDS`.
//! Each has five assertions, one in a hundred was run twice, and one in a thousand has failed. Blobs are empty.

use std::error::Error;
use std::fs;
use std::path::Path;

use tidelock_ledger::{Attempt, Blob, BlobCopy, Body, Event, Fact, Hash, Held, Journal};
use tidelock_ledger::{Outcome, Ran};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, store, seeds, blob_runs] = &arguments[..] else {
        return Err("usage: many_results STORE SEEDS RUNS_PER_BLOB".into());
    };
    let journal = Journal::open(&Path::new(store).join("ledger.journal"))?;
    let first = journal.read(0, 1 << 30)?.facts()?.into_iter().find_map(|fact| match fact.body {
        Body::Attempt(Attempt { id, event: Event::Ran(ran), .. }) => Some((fact.sweep?, id, ran)),
        _ => None,
    });
    let (sweep, id, first) = first.ok_or("the store has no result")?;
    let mut records = Vec::new();
    for seeds in Vec::from_iter(2..=seeds.parse::<u64>()?).chunks(blob_runs.parse()?) {
        let held = seeds.iter().map(|&seed| {
            let Ran { digest, failures, .. } = result(seed, &first);
            let has_failed = !failures.is_empty();
            Held { run: seed.into(), digest, has_failed, range: 20_000..40_000, hash: digest }
        });
        let copy = BlobCopy::new("", Hash::of(&seeds[0].to_be_bytes()), 0);
        let file = Path::new(store).join("blobs").join(copy.key());
        fs::create_dir_all(file.with_file_name(""))?;
        fs::write(file, "")?;
        let blob = Blob { hash: copy.blob, bytes: 0, runs: held.collect() };
        let reruns = seeds.iter().filter(|&seed| seed % 100 == 0).map(|seed| (seed, true));
        let runs = seeds.iter().map(|seed| (seed, false)).chain(reruns).map(|(&seed, is_rerun)| {
            let ran = Ran { is_rerun, keeps_trace: !is_rerun, ..result(seed, &first) };
            Body::Attempt(Attempt { run: seed.into(), id, event: Event::Ran(ran) })
        });
        let bodies = [Body::Blob(blob), Body::Copy(copy)].into_iter().chain(runs);
        records.extend(bodies.map(|body| Fact::of_sweep(sweep, body).encode()));
        if records.len() >= 100 {
            journal.append(&std::mem::take(&mut records))?;
        }
    }
    Ok(journal.append(&records).map(drop)?)
}

fn result(seed: u64, first: &Ran) -> Ran {
    let claim = |period| (format!("one seed in {period} gets here"), seed.is_multiple_of(period));
    let failure = seed.is_multiple_of(1000).then(|| format!("exited with {}", seed % 7));
    Ran {
        digest: Hash::of(&seed.to_le_bytes()),
        outcome: if failure.is_some() { Outcome::Failed } else { Outcome::Passed },
        failures: failure.into_iter().collect(),
        sometimes: [2, 3, 5, 7, 97].map(claim).into(),
        worker: format!("worker-{}", seed / 100 % 1000),
        ..first.clone()
    }
}
