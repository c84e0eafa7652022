//! Runs a scenario's `prepare`, as a small run of its own, and takes the files that it has left in /prepared.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;

use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tidelock_inputs::cache::work_cache;
use tidelock_inputs::{Listing, Prepared, PreparedCache, Source};
use tidelock_protocol::HostId;
use tidelock_protocol::lower::PREPARED_FOLDER;
use tidelock_protocol::record::{Event, FileKind, Record};
use tidelock_scenario::{Found, Preparation};
use tidelock_trace::{Durability, Outcome, Run};
use tidelock_untrusted::{Escaped, drafts};

use crate::{Attempt, Error, Finished, Options, Recipe, Result, files, user_cache, version};

/// So many of a failed command's last lines are shown.
const SHOWN_LINES: usize = 8;

/// Returns the files, and what the commands have looked at in `source`.
pub fn files_of(preparation: &Preparation<'_>, source: &Source) -> Result<(Prepared, Listing)> {
    let make = || {
        // A run binds the calling thread to one processor.
        let (processors, made) = (sched_getaffinity(None), make(preparation, source));
        let _only_costs_speed = processors.map(|all| sched_setaffinity(None, &all));
        made
    };
    match user_cache().and_then(|cache| PreparedCache::open(&cache.join("prepared")).ok()) {
        Some(cache) => cache.read_or_make(
            &format!("{}\n{}", version(), preparation.scenario.text()),
            source,
            make,
        ),
        None => make(),
    }
}

fn make(preparation: &Preparation<'_>, source: &Source) -> Result<(Prepared, Listing)> {
    let in_cache =
        |cache| drafts::track(|| tempfile::TempDir::with_prefix_in(drafts::UNFINISHED, &cache));
    let scratch = work_cache()
        .and_then(|cache: std::path::PathBuf| in_cache(cache))
        .map_err(Error::Prepare)?;
    let (scenario, out) = (&preparation.scenario, &scratch.path().join("run"));
    let options = Options {
        workers: Some(1),
        stores_whole_files: true,
        durability: Durability::Scratch,
        ..Options::default()
    };
    let attempt = match Attempt::new(scenario, scenario.seed(), source.clone()) {
        Err(Error::Scenario(error)) => {
            let look = |path: &str| files::look(source, &mut Listing::default(), path.as_ref());
            return Err(preparation
                .find_programs(|path| look(path).unwrap_or(Found::Nothing))
                .err()
                .unwrap_or(error)
                .into());
        }
        attempt => attempt?,
    };
    let finished = attempt.run(out, options, &mut |_| ControlFlow::Continue(()))?;
    let folder = out.join("hosts").join(&finished.manifest.hosts[0].name);
    if finished.manifest.verdict.outcome != Outcome::Passed {
        return Err(failure(preparation, &finished, &folder).into());
    }
    Ok((collect(&Run::open(out)?, &folder)?, Recipe::inputs_of(&finished.manifest)?))
}

/// The commands run in turn, so the last that has started is the one that has failed.
fn failure(
    preparation: &Preparation<'_>,
    run: &Finished,
    folder: &Path,
) -> tidelock_scenario::Error {
    let failures = run.manifest.verdict.failures.iter();
    let mut problem = failures.map(|failure| failure.text.clone()).next().unwrap_or_default();
    let Some(last) = run.hosts[0].processes.last() else { return preparation.failure(0, &problem) };
    let said = fs::read(folder.join(format!("{}.stderr", last.label()))).unwrap_or_default();
    let said = String::from_utf8_lossy(&said);
    for line in said.lines().skip(said.lines().count().saturating_sub(SHOWN_LINES)) {
        problem += &format!("\n  {}", Escaped::field(line));
    }
    preparation.failure(last.planned as usize, &problem)
}

/// Kinds and modes come from the trace, since the host's `folder` has only what is safe on a real machine.
fn collect(run: &Run, folder: &Path) -> Result<Prepared> {
    let (mut prepared, mut files) = (Prepared::default(), std::collections::BTreeMap::new());
    let (mut records, start) = (run.records(HostId(0)), format!("rootfs{PREPARED_FOLDER}/"));
    while let Some(entry) = records.read()? {
        let (stored, kind, mode, target) = match entry.record {
            Record::Event(Event::File { path, kind, mode, bytes, .. }) => (path, kind, mode, bytes),
            Record::Event(Event::FileData { path, mode, .. }) => {
                (path, FileKind::Regular, mode, &[][..])
            }
            _ => continue,
        };
        let stored = str::from_utf8(stored)
            .map_err(|_| Error::Prepare(std::io::Error::other("a name is not UTF-8")))?;
        let Some(path) = stored.strip_prefix(&start) else { continue };
        if prepared.modes.insert(path.into(), mode).is_some() {
            continue;
        }
        match kind {
            FileKind::Regular => {
                _ = files
                    .insert(path.into(), fs::read(folder.join(stored)).map_err(Error::Prepare)?)
            }
            FileKind::Link => _ = prepared.links.insert(path.into(), target.into()),
            FileKind::Directory => {}
        }
    }
    Ok(Prepared { files: files.into(), ..prepared })
}
