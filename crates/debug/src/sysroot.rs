//! A folder in which gdb finds the programs and libraries that the guests read, under the guests'
//! paths. They come from the run's inputs, so a bundle or an image needs nothing of this machine.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Component, Path, PathBuf};

use tidelock_inputs::{Fact, Name};
use tidelock_protocol::lower::split_image;
use tidelock_protocol::world::{FileSource, HostPlan, SCENARIO_FOLDER};
use tidelock_runner::Original;
use tidelock_untrusted::Escaped;

use crate::supplement::Records;
use crate::{Error, Result, names};

pub fn fill(root: &Path, original: &Original, host: &HostPlan, records: &Records) -> Result<()> {
    let cannot = |cause| Error::System { what: "copy the programs for gdb", cause };
    let mut links = BTreeMap::new();
    for (_, path, fact) in original.recipe.inputs.iter() {
        let mut seen_at = paths_on(host, path);
        let listed = seen_at.iter().map(|it| Name::from(names::in_xml(it.as_bytes()).as_bytes()));
        seen_at.extend(Vec::from_iter(listed.filter(|it| !seen_at.contains(it))));
        match fact {
            Fact::Blake3(hash) if !seen_at.is_empty() => {
                let mut bytes =
                    original.source.read(path, *hash).map_err(tidelock_runner::Error::from)?;
                if !bytes.starts_with(names::ELF_MAGIC) {
                    continue;
                }
                names::clean(&mut bytes, Escaped::field(path), Some(records));
                for path in &seen_at {
                    make_way(root, path).and_then(|it| fs::write(it, &bytes)).map_err(cannot)?;
                }
            }
            Fact::Symlink(target) => {
                for path in &seen_at {
                    links.insert(make_way(root, path).map_err(cannot)?, target);
                }
            }
            _ => {}
        }
    }
    // A bind may have taken a link's place, and two names may have become one.
    links.retain(|place, _| !place.exists());
    // Links come last, so that nothing is written through one.
    links.into_iter().try_for_each(|(place, target)| {
        let target = target.as_path();
        let inside = target.strip_prefix("/").map_or(target.into(), |below| root.join(below));
        std::os::unix::fs::symlink(inside, place).map_err(cannot)
    })
}

/// The input that `host` finds at `path`.
pub fn read(original: &Original, host: &HostPlan, path: &[u8]) -> Option<Vec<u8>> {
    original.recipe.inputs.iter().find_map(|(_, lower, fact)| match fact {
        Fact::Blake3(hash) if paths_on(host, lower).contains(&path.into()) => {
            original.source.read(lower, *hash).ok()
        }
        _ => None,
    })
}

/// Where `host` finds what lies at `lower` in the lower layer.
fn paths_on(host: &HostPlan, lower: &Name) -> Vec<Name> {
    let (image, path) = split_image(lower.as_bytes());
    let is_scenarios =
        [SCENARIO_FOLDER, "/outside"].iter().any(|it| lower.as_path().starts_with(it));
    let direct = (image == host.image.as_bytes() || is_scenarios).then(|| Name::from(path));
    let bound = host.files.iter().filter_map(|file| {
        let FileSource::Bind(source) = &file.source else { return None };
        let rest = lower.as_path().strip_prefix(source).ok()?;
        Some(Name::from(&*PathBuf::from_iter(Path::new(&file.path).iter().chain(rest))))
    });
    direct.into_iter().chain(bound).collect()
}

/// Makes the folders above a guest's `path`, and returns its place below `root`.
fn make_way(root: &Path, path: &Name) -> io::Result<PathBuf> {
    let path = Name::from(&*names::on_one_line(path.as_bytes()));
    let names = path.as_path().components().filter(|it| matches!(it, Component::Normal(_)));
    let place = root.join(names.collect::<PathBuf>());
    fs::create_dir_all(place.parent().filter(|_| place != root).unwrap_or(root))?;
    Ok(place)
}
