//! Runs that share a pool, and commands that share a cache of patches, get what they would alone.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidelock_inputs::{Calls, ContentFolder, Inputs, MARKER, PatchCache, Pool, Source};
use tidelock_protocol::lower::{Answer, Extent, Question};

use crate::{Guest, folder};

const LIBRARY: &str = "/usr/lib/x86_64-linux-gnu/libc.so.6";

fn guest_in(pool: &Arc<Pool>, source: Source) -> Guest {
    Guest(Inputs::new(source, pool.clone()))
}

/// All that a guest would map of the library.
fn patched_library(calls: Calls, cache: Option<(&Path, &'static str)>) -> [Vec<u8>; 3] {
    let cache = cache.map(|(folder, version)| PatchCache::open(folder, version).unwrap());
    let guest = guest_in(&Pool::new(calls, cache).unwrap(), Source::machine());
    let Answer::Content(content) = guest.ask(Question::Content, LIBRARY) else { panic!() };
    let patched = content.patched.unwrap();
    let code = |offset| Extent { offset, length: patched.code.length };
    [code(patched.fast), code(patched.standalone), patched.trampolines].map(|it| guest.bytes(it))
}

fn entries(cache: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(cache).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with(MARKER)).collect()
}

#[test]
fn a_change_is_noticed_though_the_size_the_inode_and_the_time_stay() {
    let (files, pool) = (folder(&[("a", "old")]), Pool::new(Calls::Direct, None).unwrap());
    let (path, source) = (files.path().join("a"), Source::folder(files.path()).unwrap());
    let modified = path.metadata().unwrap().modified().unwrap();
    for text in ["old", "new", "old"] {
        fs::write(&path, text).unwrap();
        File::open(&path).unwrap().set_modified(modified).unwrap();
        let (warm, cold) = (guest_in(&pool, source.clone()), Guest::new(source.clone()));
        assert_eq!([warm.show("/a"), cold.show("/a")], [text; 2]);
        assert_eq!(warm.0.listing(), cold.0.listing());
    }
}

#[test]
fn a_recorded_file_is_read_once_and_each_run_lists_only_what_it_asked() {
    let (files, store) = (folder(&[("a", "first"), ("b", "second")]), folder(&[]));
    let original = Guest::new(Source::folder(files.path()).unwrap());
    let contents = ContentFolder::create(store.path()).unwrap();
    for path in ["/a", "/b"] {
        contents.insert(original.show(path).as_bytes()).unwrap();
    }
    let source = Source::recorded(original.0.listing(), contents);
    let cold = Guest::new(source.clone());
    cold.show("/b");

    let pool = Pool::new(Calls::Direct, None).unwrap();
    let first = guest_in(&pool, source.clone());
    assert_eq!([first.show("/a"), first.show("/b")], ["first", "second"]);
    assert_eq!(pool.unused_bytes(), 0);
    drop(store);
    let second = guest_in(&pool, source);
    assert_eq!(second.show("/b"), "second");
    assert_eq!(second.0.listing(), cold.0.listing());
    assert_eq!(pool.unused_bytes(), 4096);
}

#[test]
fn a_cached_patch_is_used_and_any_damage_to_it_is_repaired() {
    let cache = folder(&[]);
    let expected = patched_library(Calls::Direct, None);
    let is_right = || patched_library(Calls::Direct, Some((cache.path(), "1"))) == expected;
    assert!(is_right());
    let [entry] = &entries(cache.path())[..] else { panic!() };
    let (whole, first) = (fs::read(entry).unwrap(), File::open(entry).unwrap());
    assert!(is_right());
    assert_eq!(first.metadata().unwrap().nlink(), 1, "a whole entry was written again");

    assert!(patched_library(Calls::InPlace, Some((cache.path(), "1"))) != expected);
    let other = entries(cache.path()).into_iter().find(|path| path != entry).unwrap();
    let flipped = (0..whole.len()).step_by(whole.len() / 7).map(|at| {
        let mut bytes = whole.clone();
        bytes[at] ^= 1;
        bytes
    });
    let cut = [0, 32, whole.len() - 1].map(|length| whole[..length].to_vec());
    for damaged in flipped.chain(cut).chain([fs::read(other).unwrap()]) {
        fs::write(entry, damaged).unwrap();
        assert!(is_right());
        assert!(fs::read(entry).unwrap() == whole);
    }
    patched_library(Calls::Direct, Some((cache.path(), "2")));
    assert_eq!(entries(cache.path()).len(), 3);
}

#[test]
fn a_full_cache_loses_its_oldest_entries_and_nothing_else() {
    let (old, new) = ("a".repeat(64), "b".repeat(64));
    let cache = folder(&[(&old, ""), (&new, ""), ("notes", "")]);
    for (name, mib) in [(&*old, 100), (&new, 100), ("notes", 500)] {
        File::create(cache.path().join(name)).unwrap().set_len(mib << 20).unwrap();
    }
    File::open(cache.path().join(&old)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    patched_library(Calls::Direct, Some((cache.path(), "1")));
    assert_eq!(
        [&*old, &new, "notes"].map(|it| cache.path().join(it).exists()),
        [false, true, true]
    );
}
