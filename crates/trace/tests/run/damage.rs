//! Accidents are found, and forgeries do no harm.

use std::fs;
use std::io::sink;
use std::path::Path;

use proptest::prelude::*;
use tidelock_trace::show::{self, Style};
use tidelock_trace::{Digest, Filter, Manifest, Run, Stored, diff, verify};

use crate::fixture::{BOB, Script, signatures};

fn is_damaged(folder: &Path) -> bool {
    !verify(folder).unwrap().problems.is_empty()
}

#[test]
fn every_flipped_cut_added_or_missing_byte_is_found() {
    let stored = Script::chat(true).store();
    let folder = &stored.path;
    let files = Manifest::read(folder).unwrap().files;
    for name in files.keys().map(String::as_str).chain(["manifest.json"]) {
        let path = folder.join(name);
        let original = fs::read(&path).unwrap();
        let flipped = (0..original.len()).map(|place| {
            let mut bytes = original.clone();
            bytes[place] ^= 1 << (place % 8);
            bytes
        });
        let cut = original.split_last().map(|(_, rest)| rest.to_vec());
        for bytes in flipped.chain(cut).chain([[&original[..], b"\n"].concat()]) {
            fs::write(&path, bytes).unwrap();
            assert!(is_damaged(folder), "{name}");
        }
        fs::remove_file(&path).unwrap();
        assert!(is_damaged(folder), "{name}");
        fs::write(&path, original).unwrap();
    }
    assert!(!is_damaged(folder));
    fs::write(folder.join("hosts/bob/extra"), "").unwrap();
    assert!(is_damaged(folder));
}

#[test]
fn a_manifest_that_leads_out_of_its_folder_is_refused() {
    let honest = Manifest::read(&Script::chat(false).store().path).unwrap();
    let link = Stored::Link { link: "/etc".into() };
    for entry in [("../x".into(), Stored::EmptyFolder {}), ("hosts/bob/x".into(), link)] {
        let forged = Manifest { files: [entry].into(), ..honest.clone() };
        assert!(Manifest::from_bytes(&forged.to_bytes()).is_err());
    }
}

/// Replaces a file, and makes the manifest agree.
fn forge(folder: &Path, name: &str, bytes: &[u8]) {
    let mut manifest = Manifest::read(folder).unwrap();
    let stored = Stored::File { bytes: bytes.len() as u64, blake3: Digest::of(bytes) };
    manifest.files.insert(name.into(), stored);
    fs::write(folder.join(name), bytes).unwrap();
    fs::write(folder.join("manifest.json"), manifest.to_bytes()).unwrap();
}

fn scramble(bytes: &mut [u8], changes: &[(usize, u8)]) {
    changes.iter().for_each(|&(place, byte)| bytes[place % bytes.len()] = byte);
}

/// Scrambles the records inside the blocks, and makes the index agree.
fn forge_records(folder: &Path, changes: &[(usize, u8)]) {
    const PACKED_BYTES: std::ops::Range<usize> = 8..12;
    let mut index = fs::read(folder.join("trace/index")).unwrap();
    let (old, mut new) = (fs::read(folder.join("trace/blocks")).unwrap(), Vec::new());
    let mut rest = &old[..];
    for (entry, change) in index.chunks_mut(40).zip(changes.iter().cycle()) {
        let length = u32::from_le_bytes(entry[PACKED_BYTES].try_into().unwrap());
        let mut records = zstd::decode_all(rest.split_off(..length as usize).unwrap()).unwrap();
        scramble(&mut records, &[*change]);
        let packed = zstd::bulk::compress(&records, 1).unwrap();
        entry[PACKED_BYTES].copy_from_slice(&(packed.len() as u32).to_le_bytes());
        new.extend(packed);
    }
    forge(folder, "trace/index", &index);
    forge(folder, "trace/blocks", &new);
}

/// Errors are fine here. Panics are not.
fn read_in_every_way(folder: &Path, honest: &Run) {
    verify(folder).ok();
    let Ok(run) = &Run::open(folder) else { return };
    diff(run, honest, signatures).ok();
    for filter in &[Filter::default(), Filter { hosts: vec![BOB], ..Filter::default() }] {
        for style in [Style::Text, Style::Json] {
            show::syscalls(run, filter, signatures, style, &mut sink()).ok();
            show::packets(run, filter, style, &mut sink()).ok();
            show::output(run, filter, style, &mut sink()).ok();
        }
        show::pcap(run, filter, &mut sink()).ok();
        show::perfetto(run, filter, signatures, &mut sink()).ok();
    }
}

#[test]
fn a_forged_run_causes_no_panic() {
    let (stored, honest) = (Script::chat(true).store(), Script::new(false).store());
    let (folder, honest) = (&stored.path, honest.open());
    let originals = ["trace/index", "trace/blocks", "trace/world.zst", "manifest.json"]
        .map(|name| (folder.join(name), fs::read(folder.join(name)).unwrap()));
    proptest!(|(target in 0..5, changes in prop::collection::vec(any::<(usize, u8)>(), 1..4))| {
        originals.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        match target {
            0 => {
                let mut index = fs::read(folder.join("trace/index")).unwrap();
                scramble(&mut index, &changes);
                forge(folder, "trace/index", &index);
            }
            1 => {
                let mut world = crate::fixture::world();
                scramble(&mut world, &changes);
                forge(folder, "trace/world.zst", &zstd::bulk::compress(&world, 1).unwrap());
            }
            _ => forge_records(folder, &changes),
        }
        read_in_every_way(folder, &honest);
    });
}
