//! A folder in which gdb finds the programs and libraries that the guests read, under the guests'
//! paths. They come from the run's inputs, so a bundle or an image needs nothing of this machine.

use std::fs;
use std::io;
use std::path::{Component, Path, PathBuf};

use tidelock_inputs::{Fact, Name};
use tidelock_runner::Original;

use crate::{Error, Result};

const ELF_MAGIC: &[u8] = b"\x7fELF";

pub fn fill(root: &Path, original: &Original) -> Result<()> {
    let cannot = |cause| Error::System { what: "copy the programs for gdb", cause };
    let mut links = Vec::new();
    for (_, path, fact) in original.recipe.inputs.iter() {
        match fact {
            Fact::Blake3(hash) => {
                let bytes =
                    original.source.read(path, *hash).map_err(tidelock_runner::Error::from)?;
                if bytes.starts_with(ELF_MAGIC) {
                    make_way(root, path)
                        .and_then(|place| fs::write(place, bytes))
                        .map_err(cannot)?;
                }
            }
            Fact::Symlink(target) => links.push((make_way(root, path).map_err(cannot)?, target)),
            _ => {}
        }
    }
    // Links come last, so that nothing is written through one.
    links.into_iter().try_for_each(|(place, target)| {
        let target = target.as_path();
        let inside = target.strip_prefix("/").map_or(target.into(), |below| root.join(below));
        std::os::unix::fs::symlink(inside, place).map_err(cannot)
    })
}

/// Makes the folders above a guest's `path`, and returns its place below `root`.
fn make_way(root: &Path, path: &Name) -> io::Result<PathBuf> {
    let names = path.as_path().components().filter(|it| matches!(it, Component::Normal(_)));
    let place = root.join(names.collect::<PathBuf>());
    fs::create_dir_all(place.parent().filter(|_| place != root).unwrap_or(root))?;
    Ok(place)
}
