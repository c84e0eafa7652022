//! The notices that the licences of our dependencies ask a binary to carry.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Result, ensure};
use serde::Deserialize;
use tidelock_workspace::{cargo, root};

const C_LIBRARY: &str = "\
The binary is linked statically with the GNU C Library, which is under the GNU Lesser General Public
License, version 2.1 or later. `cargo xtask dist` links it anew, from Tidelock's sources, with the
version of that library that your machine has.";

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
}

#[derive(Deserialize)]
struct Package {
    name: String,
    version: String,
    license: Option<String>,
    /// Our own crates have none.
    source: Option<String>,
    manifest_path: PathBuf,
}

/// Each text appears once, below the crates that have it.
pub fn notices() -> Result<String> {
    let output = |arguments| {
        let ended = cargo(arguments).stderr(Stdio::inherit()).output()?;
        ensure!(ended.status.success(), "this failed: cargo {arguments}");
        Ok(String::from_utf8(ended.stdout)?)
    };
    let metadata =
        output("metadata --locked --format-version 1 --filter-platform x86_64-unknown-linux-gnu")?;
    let linked = output(
        "tree --locked --package tidelock --package tidelock-shim --all-features --edges normal --prefix none",
    )?;
    let mut holders = BTreeMap::<String, BTreeSet<String>>::new();
    for package in serde_json::from_str::<Metadata>(&metadata)?.packages {
        let name = format!("{} v{}", package.name, package.version);
        if package.source.is_some() && linked.lines().any(|line| line.starts_with(&name)) {
            for text in package.licence_texts()? {
                holders.entry(text).or_default().insert(name.clone());
            }
        }
    }
    let ours = fs::read_to_string(root().join("LICENSE"))?;
    let mut notices = format!("Tidelock is under this licence:\n\n{ours}\n{C_LIBRARY}\n");
    for (text, names) in holders {
        write!(notices, "\n===== {}\n\n{text}\n", Vec::from_iter(names).join(", "))?;
    }
    Ok(notices)
}

impl Package {
    /// A crate that ships no text is listed under its licence's name.
    fn licence_texts(&self) -> Result<Vec<String>> {
        let mut texts = Vec::new();
        for entry in fs::read_dir(self.manifest_path.with_file_name(""))? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().to_uppercase();
            let is_notice = ["LICEN", "COPYING", "NOTICE"].iter().any(|it| name.starts_with(it));
            if is_notice && entry.path().is_file() {
                texts.push(String::from_utf8_lossy(&fs::read(entry.path())?).trim().to_owned());
            }
        }
        if texts.is_empty() {
            texts.extend(self.license.clone());
        }
        Ok(texts)
    }
}
