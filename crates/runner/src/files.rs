//! The files that a scenario's guests see.

use std::path::{Component, Path, PathBuf};

use tidelock_inputs::{Fact, Listing, Result, Source};
use tidelock_protocol::lower::Question;
use tidelock_scenario::{Found, Scenario};

/// As on Linux.
const MOST_LINKS: usize = 40;

/// The scenario's root and mounts, as they are on this machine now.
pub fn source_of(scenario: &Scenario) -> Result<Source> {
    let root = scenario.root().map_or_else(|| Ok(Source::machine()), Source::root)?;
    scenario.mounts().iter().try_fold(root, |source, mount| source.mount(&mount.guest, &mount.real))
}

/// What a guest would find at `path`, following links. Each look is added to `listing`.
pub fn look(source: &Source, listing: &mut Listing, path: &Path) -> Result<Found> {
    let mut path = path.to_owned();
    'walk: for _ in 0..MOST_LINKS {
        let (mut place, mut found) = (PathBuf::from("/"), Found::Folder);
        let mut components = path.components();
        while let Some(component) = components.next() {
            match component {
                _ if found != Found::Folder => return Ok(Found::Nothing),
                Component::Normal(name) => place.push(name),
                Component::ParentDir => drop(place.pop()),
                _ => continue,
            }
            found = match listing.record(source, Question::Stat, &place.as_path().into())? {
                Fact::Directory => Found::Folder,
                Fact::File { executable, .. } => Found::File { executable },
                Fact::Symlink(target) => {
                    place.pop();
                    path = place.join(target.as_path()).join(components);
                    continue 'walk;
                }
                _ => Found::Nothing,
            };
        }
        return Ok(found);
    }
    Ok(Found::Nothing)
}
