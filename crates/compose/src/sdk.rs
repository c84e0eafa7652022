//! Whether a project reports through an Antithesis SDK. It needs no stub and no test commands for that, and an SDK
//! that nobody listens to says nothing, so the files themselves are searched.

use std::path::Path;
use std::sync::LazyLock;

use regex::bytes::Regex;
use serde_json::Value;
use tidelock_inputs::{Fact, Listing, Name, Source};
use tidelock_protocol::lower::Question;
use tidelock_scenario::antithesis;

use crate::images::Found;

/// A larger file is not read. It is taken for data, unless it is executable.
const MAX_FILE_BYTES: u64 = 1 << 30;
/// A bound folder may be a whole home.
const MAX_BIND_BYTES: u64 = 16 << 30;

/// What files show of Antithesis, the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Marks {
    None,
    /// Nothing was found, but some file was left unread.
    Unknown,
    Sdk,
    /// Something may also send `setup_complete`.
    Setup,
}

impl Marks {
    fn of(bytes: &[u8]) -> Self {
        // Every reporter must name one of these to find its way out. The SDKs for Java and .NET hide that, but not their own names.
        static SDK: LazyLock<Regex> = LazyLock::new(|| {
            let marks = r"ANTITHESIS_(OUTPUT_DIR|SDK_LOCAL_OUTPUT|STOP_FAULTS)|libvoidstar\.so|com/antithesis/sdk|Antithesis\.SDK";
            Regex::new(marks).expect("it is valid")
        });
        static SETUP: LazyLock<Regex> = LazyLock::new(|| {
            let marks = r"antithesis_setup|com/antithesis/sdk/Lifecycle|Antithesis\.SDK";
            Regex::new(marks).expect("it is valid")
        });
        if SETUP.is_match(bytes) {
            Self::Setup
        } else if SDK.is_match(bytes) {
            Self::Sdk
        } else {
            Self::None
        }
    }

    fn sdk_if(holds: bool) -> Self {
        if holds { Self::Sdk } else { Self::None }
    }
}

/// `hosts` are as they were translated, and their binds start at `directory`.
pub fn in_project(hosts: &Value, images: &Found, directory: &Path) -> Marks {
    let text = hosts.to_string();
    let all = hosts.as_object().into_iter().flat_map(|hosts| hosts.values());
    let files = all.filter_map(|host| host["files"].as_object()).flat_map(|files| files.values());
    let mut binds = Vec::from_iter(files.filter_map(|file| file["bind"].as_str()));
    binds.sort_unstable();
    binds.dedup();
    let in_bind = |bind| {
        let path = directory.join(bind).canonicalize().unwrap_or_default();
        let (folder, name) = (path.parent().unwrap_or(&path), path.file_name().unwrap_or_default());
        let top = Path::new("/").join(name);
        Source::folder(folder).map_or(Marks::None, |files| search(&files, &top, MAX_BIND_BYTES))
    };
    let names_folder =
        text.contains(antithesis::CATALOG) || text.contains(antithesis::TEST_COMMANDS);
    let in_text = Marks::of(text.as_bytes()).max(Marks::sdk_if(names_folder));
    let in_images = images.values().map(|image| image.marks);
    in_images.chain(binds.into_iter().map(in_bind)).fold(in_text, Marks::max)
}

pub fn in_image(files: &Source) -> Marks {
    let has = |path: &str| crate::images::has(files, path).unwrap_or(false);
    let paths = [antithesis::LIBRARY, antithesis::CATALOG, antithesis::TEST_COMMANDS];
    search(files, "/".as_ref(), u64::MAX).max(Marks::sdk_if(paths.into_iter().any(has)))
}

/// Reads the files at and below `top`, the shallowest first, for as long as `room_bytes` lasts. It follows no link.
fn search(files: &Source, top: &Path, mut room_bytes: u64) -> Marks {
    let ask = |question, path: &Path| Listing::default().record(files, question, &Name::from(path));
    let (mut pending, mut found) =
        (std::collections::VecDeque::from([top.to_owned()]), Marks::None);
    while let Some(path) = pending.pop_front().filter(|_| found < Marks::Setup) {
        match ask(Question::Stat, &path) {
            Ok(Fact::Directory) if let Ok(Fact::Entries(entries)) = ask(Question::List, &path) => {
                pending.extend(entries.keys().map(|name| path.join(name.as_path())));
            }
            Ok(Fact::File { size, .. }) if size <= MAX_FILE_BYTES.min(room_bytes) => {
                room_bytes -= size;
                if let Ok(Some(bytes)) = files.contents(&path) {
                    found = found.max(Marks::of(&bytes));
                }
            }
            Ok(Fact::File { size, executable, .. }) if executable || size <= MAX_FILE_BYTES => {
                found = found.max(Marks::Unknown);
            }
            _ => {}
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_that_runs_out_of_room_does_not_say_that_there_is_no_sdk() {
        let folder = tempfile::tempdir().unwrap();
        let found = |room| search(&Source::folder(folder.path()).unwrap(), "/".as_ref(), room);
        std::fs::write(folder.path().join("a"), "12345").unwrap();
        assert!(found(5) == Marks::None && found(4) == Marks::Unknown);
        std::fs::write(folder.path().join("b"), "libvoidstar.so").unwrap();
        assert!(found(19) == Marks::Sdk && found(18) == Marks::Unknown);
    }
}
