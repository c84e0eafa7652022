//! Bundles, whole and damaged.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use tidelock_inputs::{Bundle, Error, Listing, Result, Source};

use crate::{Guest, damage, folder, spoil};

/// One file looks compressed, which must not make a reader decompress it twice.
const FILES: [(&str, &str); 3] = [("bin/a", "one"), ("bin/b", "one"), ("c", "\x1f\u{8b}two")];

fn record(root: &Path) -> (Listing, Source) {
    let (mut listing, source) = (Listing::default(), Source::folder(root).unwrap());
    listing.record_tree(&source, Path::new("/")).unwrap();
    (listing, source)
}

fn make() -> Vec<u8> {
    let (root, out) = (folder(&FILES), folder(&[]));
    let (listing, source) = record(root.path());
    let attachments = BTreeMap::from([("world".to_owned(), b"plan".to_vec())]);
    Bundle::write(&out.path().join("bundle"), &listing, &source, &attachments).unwrap();
    fs::read(out.path().join("bundle")).unwrap()
}

fn open(bytes: &[u8]) -> Result<Bundle> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    Bundle::open(file.path())
}

static BUNDLE: LazyLock<Vec<u8>> = LazyLock::new(make);

#[test]
fn a_bundle_answers_without_the_files() {
    let bundle = open(&BUNDLE).unwrap();
    assert_eq!(bundle.attachment("world").unwrap(), b"plan");
    let guest = Guest::new(bundle.source());
    for (path, content) in FILES {
        assert_eq!(guest.show(&format!("/{path}")), content);
    }
    assert_eq!(guest.show("/bin"), "[a b]");
    assert_eq!(guest.show("/bin/sh"), "missing");
    assert_eq!(make(), *BUNDLE);
}

#[test]
fn a_bundle_beside_its_inputs_changes_none() {
    let root = folder(&FILES);
    let (listing, source) = record(root.path());
    fs::write(root.path().join("any name"), &*BUNDLE).unwrap();
    assert_eq!(listing.changes(&source).unwrap(), []);
}

#[test]
fn nothing_is_left_of_a_failure_and_nothing_is_replaced() {
    let (root, out) = (folder(&FILES), folder(&[("taken", "mine")]));
    let (listing, source) = record(root.path());
    let write = |name| Bundle::write(&out.path().join(name), &listing, &source, &BTreeMap::new());
    assert!(write("taken").is_err());
    fs::write(root.path().join("c"), "edited").unwrap();
    assert!(matches!(write("new"), Err(Error::Changed(_))));
    assert_eq!(fs::read_to_string(out.path().join("taken")).unwrap(), "mine");
    assert_eq!(out.path().read_dir().unwrap().count(), 1);
}

proptest::proptest! {
    #[test]
    fn damage_gives_an_error_and_never_another_answer(damage in damage()) {
        let (whole, mut bytes) = (open(&BUNDLE).unwrap(), BUNDLE.clone());
        spoil(&mut bytes, damage);
        if let Ok(bundle) = open(&bytes) {
            assert_eq!(bundle.listing(), whole.listing());
            assert!(bundle.attachment("world").ok().is_none_or(|bytes| bytes == b"plan"));
            assert_eq!(whole.listing().changes(&bundle.source()).unwrap_or_default(), []);
        }
    }
}
