//! The files that a scenario's guests see.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use tidelock_inputs::{Fact, ImageBudget, ImageCache, Listing, Result, Source};
use tidelock_scenario::{Found, Places, Scenario};
use tidelock_untrusted::Readers;

use crate::checks::catalog;
use crate::{user_cache, version};

/// The scenario's root and mounts, as they are on this machine now.
pub fn source_of(scenario: &Scenario) -> Result<Source> {
    source_in(scenario.places())
}

pub fn source_in(places: &Places) -> Result<Source> {
    let open_root = |root| open_image(root, None, &ImageBudget::default());
    let machine = || Ok(Source::machine_with_cache(user_cache().map(|cache| cache.join("python"))));
    let root = places.root.as_deref().map_or_else(machine, open_root)?;
    let mut mounts = Vec::from_iter(&places.mounts);
    for mount in places.neighbours.iter().filter(|mount| mount.real.exists()) {
        // A neighbour called `lib` must not take the place of the system's.
        if look(&root, &mut Listing::default(), mount.guest.as_ref())? == Found::Nothing {
            mounts.push(mount);
        }
    }
    let wanted = places.included.iter().map(Path::new).chain([&*places.folder]);
    let source = wanted.fold(root, Source::reveal).keep_times(places.kept_times.clone());
    let images = places.images.iter().map(|image| &*image.real).chain(places.root.as_deref());
    let readers = readers_of_attachments(places).and(readers_of_all(images.clone(), places));
    let source = catalog::with_extracts(source.sharing(&places.folder).only_for(readers));
    let source = images.fold(source, Source::distrust);
    let source =
        open_images(places)?.into_iter().fold(source, |source, (at, it)| source.with_image(at, it));
    mounts.iter().try_fold(source, |source, mount| source.mount(&mount.guest, &mount.real))
}

/// Returns who may read the scenario and all its side files, as far as those are on this machine.
pub(crate) fn readers_of_attachments(places: &Places) -> Readers {
    let of_scenario = Readers::at(&places.scenario).and(places.readers_of_origin);
    of_scenario.and(readers_of_all(places.side_files.iter().map(PathBuf::as_path), places))
}

fn readers_of_all<'a>(paths: impl Iterator<Item = &'a Path>, places: &Places) -> Readers {
    paths
        .map(|path| Readers::on_the_way(path, &places.folder))
        .fold(Readers::default(), Readers::and)
}

/// Each has to be unpacked, so they are opened side by side.
fn open_images(places: &Places) -> Result<Vec<(&str, Source)>> {
    let budget = ImageBudget::default();
    let images = places
        .images
        .par_iter()
        .map(|it| Ok((it.lower.as_str(), open_image(&it.real, it.name.as_deref(), &budget)?)));
    images.collect()
}

fn open_image(path: &Path, name: Option<&str>, budget: &ImageBudget) -> Result<Source> {
    let cache =
        user_cache().and_then(|cache| ImageCache::open(&cache.join("images"), version()).ok());
    Source::one_of_many_images(path, name, budget, cache.as_ref())
}

/// What a guest would find at `path`, following links. Each look is added to `listing`.
pub fn look(source: &Source, listing: &mut Listing, path: &Path) -> Result<Found> {
    Ok(match listing.follow(source, path)?.1 {
        Fact::Directory => Found::Folder,
        Fact::File { executable, .. } => Found::File { executable },
        _ => Found::Nothing,
    })
}
