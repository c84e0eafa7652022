//! The runs, bundles and stores in `tests/samples/`, which builds of each format have made.

use std::fs::{self, File};
use std::path::PathBuf;

use crate::{Bench, root};

pub fn path(name: impl AsRef<std::path::Path>) -> PathBuf {
    root().join("tests/samples").join(name)
}

pub fn archive(format: u64) -> PathBuf {
    path(format!("{format}.tar.zst"))
}

/// The formats that users have, oldest first.
pub fn released() -> Vec<u64> {
    let text = fs::read_to_string(path("released")).expect("it is committed");
    text.lines().map(|line| line.parse().expect("a format's number")).collect()
}

/// Those, and the next one if it has a sample yet.
pub fn formats() -> impl Iterator<Item = u64> {
    (released()[0]..).take_while(|&format| archive(format).exists())
}

impl Bench {
    /// Holds the folders `runs`, `bundles`, `stores` and `printed`, as `tests/samples/make` describes them.
    pub fn with_sample(format: u64) -> Self {
        let (bench, file) = (Self::default(), File::open(archive(format)).expect("a sample"));
        let mut tar = tar::Archive::new(zstd::Decoder::new(file).expect("it is compressed"));
        tar.unpack(bench.path("")).expect("the sample is whole");
        bench
    }
}
