//! Notices a run in which Python compiled its modules again, and says how to spare it that.
//!
//! Python reads a module's source only if it can't use the compiled copy. So the run's inputs tell
//! which modules were compiled, and whether a copy was there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::Deserialize;
use tidelock_inputs::{Fact, Listing};
use tidelock_protocol::lower::split_image;

/// To compile this much takes a tenth of a second or so, in every process that imports it.
const MIN_SOURCE_BYTES: u64 = 500_000;

pub fn hints(inputs: &serde_json::Value) -> Vec<String> {
    let listing = Listing::deserialize(inputs).unwrap_or_default();
    let (mut sizes, mut read) = (BTreeMap::new(), BTreeSet::new());
    for (_, path, fact) in listing.iter() {
        match fact {
            Fact::File { size, modified, .. } => {
                _ = sizes.insert(path.as_path(), (*size, modified.is_some()))
            }
            Fact::Blake3(_) => _ = read.insert(path.as_path()),
            _ => {}
        }
    }
    let with_copy = BTreeSet::from_iter(read.iter().filter_map(|path| source_of_copy(path)));
    let sources = read.iter().filter(|path| path.extension().is_some_and(|it| it == "py"));
    let sources = sources.filter_map(|&path| Some((path, *sizes.get(path)?)));
    let (stale, uncompiled): (Vec<_>, Vec<_>) =
        sources.partition(|(path, (_, has_time))| !has_time && with_copy.contains(*path));
    let describe = |modules: &[(&Path, (u64, bool))]| {
        let bytes: u64 = modules.iter().map(|(_, (size, _))| size).sum();
        (bytes >= MIN_SOURCE_BYTES)
            .then(|| format!("{} modules ({} kB)", modules.len(), bytes / 1000))
    };
    let of_stale = describe(&stale).map(|modules| {
        format!(
            "help: Python compiled {modules} in each process that imports them, because guests don't see \
             files' real times; to start several times as fast, add `keep_times: ['*.py']` under `general`"
        )
    });
    let of_uncompiled = describe(&uncompiled).map(|modules| {
        let largest = uncompiled.iter().max_by_key(|(_, (size, _))| size).map(|it| it.0.as_os_str());
        let example = String::from_utf8_lossy(split_image(largest.unwrap_or_default().as_encoded_bytes()).1);
        format!(
            "help: Python compiled {modules} that have no fresh .pyc file, such as {example}; to start faster, \
             run `python3 -m compileall --invalidation-mode unchecked-hash` on them first"
        )
    });
    of_stale.into_iter().chain(of_uncompiled).collect()
}

/// `a/b.py` for `a/__pycache__/b.cpython-311.pyc`.
fn source_of_copy(path: &Path) -> Option<std::path::PathBuf> {
    let directory = path.parent().filter(|it| it.ends_with("__pycache__"))?.parent()?;
    let module = path.file_name()?.to_str()?.strip_suffix(".pyc")?.split('.').next()?;
    Some(directory.join(format!("{module}.py")))
}
