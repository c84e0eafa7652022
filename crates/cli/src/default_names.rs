//! Where an output goes that the user has not named. A default is treated as a name that was given: what
//! exists is never overwritten, and a store goes on only with the very sweep that it holds.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use tidelock_protocol::lower::PARENT_MARKER;

use crate::error::{Error, Exit, Result};
use crate::output::require_vacant;

/// For an output that is made from `subject`: its last name with another `ending`, in the working directory.
pub fn after(subject: &Path, ending: &str) -> PathBuf {
    let real = subject.canonicalize().ok();
    // A file that is added to a run would fail its verification.
    let holds_us =
        |real: &&PathBuf| std::env::current_dir().is_ok_and(|here| here.starts_with(real));
    let last_name = subject.file_name().or(real.as_deref().and_then(Path::file_name));
    let name = real.as_ref().filter(holds_us).map(|real| real.as_os_str()).or(last_name);
    Path::new(name.unwrap_or(OsStr::new("tidelock"))).with_added_extension(ending)
}

/// The store of a `kind` of sweep of `scenario`. On a fleet all users' stores share one list of names, so it
/// begins with that of the `fleet_user`.
pub fn store(scenario: &Path, kind: &str, fleet_user: Option<&str>) -> String {
    const MAX_CHARACTERS: usize = 80;
    let plain = |text: &str| {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "._-".contains(letter);
        let letters = text.chars().map(|letter| if is_plain(letter) { letter } else { '_' });
        String::from_iter(letters.take(MAX_CHARACTERS))
    };
    let stem = scenario.file_stem().unwrap_or_default().to_string_lossy();
    match fleet_user {
        Some(user) => format!("{}/{}-{kind}", plain(user), plain(&stem)),
        None => format!("{stem}-{kind}.store"),
    }
}

/// Makes a folder for several stores, which guests don't see, unless an earlier call has made it.
pub fn folder_of_stores(folder: &Path) -> Result<()> {
    let marker = folder.join(PARENT_MARKER);
    if marker.is_file() {
        return Ok(());
    }
    require_vacant(folder).map_err(|error| error.help("name another folder with --store"))?;
    let made = fs::create_dir(folder).and_then(|()| File::create_new(marker));
    made.map(drop).map_err(|cause| {
        Error::new(Exit::NoResult, format_args!("can't create {}: {cause}", folder.display()))
    })
}

#[test]
fn a_name_is_one_word_for_any_kind_of_subject() {
    for (subject, name) in [
        ("runs/a.run/", "a.run.html"),
        ("s3://bucket/night", "night.html"),
        ("ann/db-hunt", "db-hunt.html"),
    ] {
        assert_eq!(after(subject.as_ref(), "html"), Path::new(name));
    }
    assert_eq!(store("x/my db.yaml".as_ref(), "hunt", None), "my db-hunt.store");
    assert_eq!(store("x/my db.yaml".as_ref(), "hunt", Some("a@b")), "a_b/my_db-hunt");
}
