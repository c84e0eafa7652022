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

/// No program is larger.
const MAX_FILE_BYTES: u64 = 1 << 30;
/// A bound folder may be a whole home.
const MAX_BIND_BYTES: u64 = 256 << 20;

/// What every reporter must name to find its way out. The SDKs for Java and .NET hide that, but not their own names.
static MARKS: LazyLock<Regex> = LazyLock::new(|| {
    let marks = r"ANTITHESIS_(OUTPUT_DIR|SDK_LOCAL_OUTPUT|STOP_FAULTS)|libvoidstar\.so|com/antithesis/sdk|Antithesis\.SDK";
    Regex::new(marks).expect("it is valid")
});

/// `hosts` are as they were translated, and their binds start at `directory`.
pub fn is_used(hosts: &Value, images: &Found, directory: &Path) -> bool {
    let text = hosts.to_string();
    let all = hosts.as_object().into_iter().flat_map(|hosts| hosts.values());
    let files = all.filter_map(|host| host["files"].as_object()).flat_map(|files| files.values());
    let mut binds = Vec::from_iter(files.filter_map(|file| file["bind"].as_str()));
    binds.sort_unstable();
    binds.dedup();
    let is_in_bind = |bind| {
        let path = directory.join(bind).canonicalize().unwrap_or_default();
        let (folder, name) = (path.parent().unwrap_or(&path), path.file_name().unwrap_or_default());
        Source::folder(folder)
            .is_ok_and(|files| has_mark(&files, &Path::new("/").join(name), MAX_BIND_BYTES))
    };
    images.values().any(|image| image.uses_sdk)
        || MARKS.is_match(text.as_bytes())
        || text.contains(antithesis::CATALOG)
        || text.contains(antithesis::TEST_COMMANDS)
        || binds.into_iter().any(is_in_bind)
}

pub fn is_in_image(files: &Source) -> bool {
    let has = |path: &str| crate::images::has(files, path).unwrap_or(false);
    [antithesis::LIBRARY, antithesis::CATALOG, antithesis::TEST_COMMANDS].into_iter().any(has)
        || has_mark(files, "/".as_ref(), u64::MAX)
}

/// Reads the files at and below `top`, the shallowest first, for as long as `room_bytes` lasts. It follows no link.
fn has_mark(files: &Source, top: &Path, mut room_bytes: u64) -> bool {
    let ask = |question, path: &Path| Listing::default().record(files, question, &Name::from(path));
    let mut pending = std::collections::VecDeque::from([top.to_owned()]);
    while let Some(path) = pending.pop_front() {
        match ask(Question::Stat, &path) {
            Ok(Fact::Directory) if let Ok(Fact::Entries(entries)) = ask(Question::List, &path) => {
                pending.extend(entries.keys().map(|name| path.join(name.as_path())));
            }
            Ok(Fact::File { size, .. }) if size <= MAX_FILE_BYTES.min(room_bytes) => {
                room_bytes -= size;
                if files.contents(&path).ok().flatten().is_some_and(|bytes| MARKS.is_match(&bytes))
                {
                    return true;
                }
            }
            _ => {}
        }
    }
    false
}
