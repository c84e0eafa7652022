//! Container images as the root.

use std::fs;
use std::io::Write;
use std::path::Path;

use proptest::collection::vec;
use serde_json::json;
use tar::EntryType::{self, Char, Directory, Link, Regular, Symlink};
use tidelock_inputs::{ImageBudget, ImageCache, Listing, Result, Source, StoredImage};
use tidelock_protocol::lower::{Answer, Question};

use crate::{Guest, damage, spoil};

/// A member's content, or its target if it is a link. Paths are stored unchecked.
fn tar(members: &[(EntryType, impl AsRef<str>, impl AsRef<[u8]>)]) -> Vec<u8> {
    let mut builder = tar::Builder::new(Vec::new());
    for (kind, path, content) in members {
        let (mut header, mut content) = (tar::Header::new_gnu(), content.as_ref());
        let path = path.as_ref().as_bytes();
        header.as_old_mut().name[..path.len()].copy_from_slice(path);
        if *kind != Regular {
            header.set_link_name_literal(std::mem::take(&mut content)).unwrap();
        }
        header.set_entry_type(*kind);
        header.set_mode(0o755);
        header.set_size(content.len() as u64);
        header.set_cksum();
        builder.append(&header, content).unwrap();
    }
    builder.into_inner().unwrap()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn oci([lower, upper]: [Vec<u8>; 2]) -> Vec<u8> {
    let bytes = |value: serde_json::Value| value.to_string().into_bytes();
    let image = |name, architecture| json!({ "digest": name, "platform": { "os": "linux", "architecture": architecture } });
    let images = [image("sha256:arm", "arm64"), image("sha256:ours", "amd64")];
    let layers = json!({ "layers": [{ "digest": "sha256:0" }, { "digest": "sha256:1" }] });
    tar(&[
        (Regular, "./index.json", bytes(json!({ "manifests": [{ "digest": "sha256:all" }] }))),
        (Regular, "blobs/sha256/all", bytes(json!({ "manifests": images }))),
        (Regular, "blobs/sha256/arm", bytes(json!({ "layers": [] }))),
        (Regular, "blobs/sha256/ours", bytes(layers)),
        (Regular, "blobs/sha256/0", lower),
        (Regular, "blobs/sha256/1", upper),
    ])
}

fn layers() -> [Vec<u8>; 2] {
    let lower = tar(&[
        (Regular, "usr/lib/a", "a"),
        (Symlink, "lib", "usr/lib"),
        (Regular, "gone/deep/x", ""),
        (Regular, "opaque/old", ""),
        (Regular, "opaque/kept/old", ""),
        (Regular, "replaced/x", ""),
        (Char, "null", ""),
    ]);
    let upper = tar(&[
        (Regular, ".wh.gone", ""),
        (Regular, "opaque/kept/new", ""),
        (Regular, "opaque/.wh..wh..opq", ""),
        (Regular, "lib/b", "b"),
        (Link, "usr/lib/c", "lib/a"),
        (Regular, "replaced", "file"),
        (Regular, "../../climber", "inside"),
    ]);
    [lower, upper]
}

fn open(archive: &[u8]) -> Result<Source> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, archive).unwrap();
    Ok(Source::image(file.path(), None)?.keep_times(Vec::new()))
}

#[test]
fn layers_apply_in_every_packing() {
    let [lower, upper] = layers();
    let docker = tar(&[
        (Regular, "manifest.json", &br#"[{"Layers": ["a/layer.tar", "b/layer.tar"]}]"#[..]),
        (Regular, "a/layer.tar", &lower),
        (Symlink, "b/layer.tar", b"../upper.tar"),
        (Regular, "upper.tar", &upper),
    ]);
    for archive in [oci([gzip(&lower), zstd::encode_all(&*upper, 1).unwrap()]), gzip(&docker)] {
        let guest = Guest::new(open(&archive).unwrap());
        assert_eq!(guest.show("/"), "[climber lib opaque replaced usr]");
        assert_eq!(guest.show("/gone/deep"), "missing");
        assert_eq!(guest.show("/opaque"), "[kept]");
        assert_eq!(guest.show("/opaque/kept"), "[new]");
        assert_eq!(guest.show("/lib"), "-> usr/lib");
        assert_eq!(
            ["a", "b", "c"].map(|name| guest.show(&format!("/usr/lib/{name}"))),
            ["a", "b", "a"]
        );
        assert_eq!(guest.show("/replaced"), "file");
        assert_eq!(guest.show("/replaced/x"), "missing");
    }
}

#[test]
fn a_cached_image_follows_its_archive_and_survives_any_damage() {
    use std::os::unix::fs::MetadataExt;

    let folder = tempfile::tempdir().unwrap();
    let (archive, entries) = (folder.path().join("image.tar"), folder.path().join("cache"));
    let cache = ImageCache::open(&entries, "test").unwrap();
    let write = |text| {
        let [lower, _] = layers();
        fs::write(&archive, oci([lower, tar(&[(Regular, "file", text)])])).unwrap();
    };
    let read = || {
        let image =
            Source::one_of_many_images(&archive, None, &ImageBudget::default(), Some(&cache));
        Guest::new(image.unwrap()).show("/file")
    };
    write("first");
    assert_eq!(read(), "first");
    let entry =
        fs::read_dir(&entries).unwrap().flatten().find(|entry| entry.file_name().len() == 64);
    let entry = entry.unwrap().path();
    let (held, whole) = (fs::File::open(&entry).unwrap(), fs::read(&entry).unwrap());
    assert_eq!((read(), held.metadata().unwrap().nlink()), ("first".into(), 1));
    for place in (0..whole.len()).step_by(3) {
        let mut damaged = whole.clone();
        damaged[place] ^= 1;
        for bytes in [&damaged, &whole[..place]] {
            fs::write(&entry, bytes).unwrap();
            assert_eq!(read(), "first");
        }
    }
    write("other");
    assert_eq!(read(), "other");
}

#[test]
fn a_time_that_only_a_pax_record_can_hold_is_kept() {
    let mut builder = tar::Builder::new(Vec::new());
    builder.append_pax_extensions([("mtime", &b"9000000000.5"[..])]).unwrap();
    let layer = [builder.get_ref().clone(), tar(&[(Regular, "late", "")])].concat();
    let image = open(&oci([layer, tar(&[(Directory, "other", "")])])).unwrap();
    let guest = Guest::new(image.keep_times(vec!["/late".parse().unwrap()]));
    let answer = guest.ask(crate::Question::Stat, "/late");
    assert!(
        matches!(answer, crate::Answer::File { modified: Some(9_000_000_000), .. }),
        "{answer:?}"
    );
}

#[test]
fn one_archive_cannot_be_held_any_number_of_times() {
    let mut layer = tar::Builder::new(Vec::new());
    for number in 0..1000 {
        let (mut header, path) = (tar::Header::new_gnu(), format!("{number:04000}"));
        header.set_mode(0o644);
        header.set_size(0);
        layer.append_data(&mut header, path, &b""[..]).unwrap();
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, oci([gzip(&layer.into_inner().unwrap()), layers()[0].clone()])).unwrap();
    let budget = ImageBudget::default();
    let open = |_| Source::one_of_many_images(file.path(), None, &budget, None);
    assert!((0..10).map(open).all(|image| image.is_ok()));
    let error = (0..20).map(open).find_map(Result::err).unwrap();
    assert!(error.to_string().contains("far too much"), "{error}");
}

#[test]
fn one_long_configuration_cannot_be_held_for_any_number_of_images() {
    let list = |count: usize| {
        let config = json!({ "config": { "Env": ["x".repeat(500_000)] } }).to_string();
        let images = (0..count).map(|it| json!({ "Config": "config", "Layers": [it.to_string()] }));
        let manifest = json!(Vec::from_iter(images)).to_string();
        let archive = tar(&[(Regular, "manifest.json", manifest), (Regular, "config", config)]);
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, gzip(&archive)).unwrap();
        StoredImage::all_in(file.path())
    };
    assert_eq!(list(10).unwrap().len(), 10);
    let error = list(200).err().map(|error| error.to_string());
    assert!(error.is_some_and(|error| error.contains("far too long")));
}

#[test]
fn a_plain_archive_is_told_apart() {
    let error = open(&layers()[0]).unwrap_err().to_string();
    assert!(error.contains("it is no image"), "{error}");
}

/// An image that opens can be walked to its end, and has no file that can't be read.
fn walk(archive: &[u8]) {
    if let Ok(source) = open(archive) {
        Listing::default().record_tree(&source, Path::new("/")).unwrap();
    }
}

#[test]
fn a_layers_hard_links_are_one_file_until_a_later_layer_replaces_one() {
    let lower = tar(&[
        (Regular, "empty", ""),
        (Regular, "one", ""),
        (Link, "deep/two", "one"),
        (Link, "three", "deep/two"),
        (Link, "replaced", "one"),
    ]);
    let image = open(&oci([lower, tar(&[(Regular, "replaced", "")])])).unwrap();
    let guest = Guest::new(Source::machine().with_image("/.tidelock-images/a", image));
    let others = |name| match guest.ask(Question::Links, &format!("/.tidelock-images/a/{name}")) {
        Answer::Links { paths } => String::from_utf8(guest.bytes(paths)).unwrap(),
        _ => String::new(),
    };
    assert_eq!(others("one"), "/.tidelock-images/a/deep/two\0/.tidelock-images/a/three");
    assert_eq!(["empty", "replaced"].map(others), ["", ""]);
}

fn hostile_layer() -> impl proptest::strategy::Strategy<Value = Vec<(EntryType, String, String)>> {
    const PATH: &str = r"/?((a|b|\.\.|\.|\.wh\.a|\.wh\.\.\.|\.wh\.|\.wh\.\.wh\.\.opq)/?){1,4}";
    vec((proptest::sample::select(&[Regular, Directory, Symlink, Link]), PATH, PATH), 0..8)
}

proptest::proptest! {
    #[test]
    fn damaged_archives_do_no_harm(damage in damage()) {
        let mut archive = oci(layers());
        spoil(&mut archive, damage);
        walk(&archive);
    }

    #[test]
    fn hostile_paths_do_no_harm(lower in hostile_layer(), upper in hostile_layer()) {
        walk(&oci([tar(&lower), tar(&upper)]));
    }
}
