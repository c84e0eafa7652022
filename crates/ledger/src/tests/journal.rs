//! A journal under torn writes, damage and racing writers.

use std::fs;
use std::path::Path;

use bytes::Bytes;

use crate::frame::SEAL_BYTES;
use crate::{Error, Journal, Result};

fn read_all(path: &Path) -> Result<Vec<Bytes>> {
    let (journal, mut records, mut offset) = (Journal::open(path)?, Vec::new(), 0);
    loop {
        let chunk = journal.read(offset, 50)?;
        records.extend(chunk.records);
        offset = chunk.next;
        if chunk.is_last {
            return Ok(records);
        }
    }
}

const RECORDS: [&str; 3] = ["first", "second", "third"];

/// Returns the file's bytes, and where each record's frame ends.
fn write_three(path: &Path) -> (Vec<u8>, Vec<u64>) {
    let journal = Journal::open(path).unwrap();
    let ends = RECORDS.map(|record| journal.append(&[record]).unwrap().end);
    (fs::read(path).unwrap(), ends.into())
}

#[test]
fn a_write_that_is_torn_anywhere_loses_only_itself() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let (whole, ends) = write_three(&path);
    for (length, zeros) in (0..whole.len()).flat_map(|length| [(length, 0), (length, 100)]) {
        let torn = [&whole[..length], &vec![0; zeros]].concat();
        fs::write(&path, &torn).unwrap();
        let kept = ends.iter().filter(|&&end| torn.starts_with(&whole[..end as usize])).count();
        assert_eq!(read_all(&path).unwrap(), RECORDS[..kept]);
        Journal::open(&path).unwrap().append(&["later"]).unwrap();
        assert_eq!(read_all(&path).unwrap(), [&RECORDS[..kept], &["later"]].concat());
    }
}

#[test]
fn damage_to_any_synced_byte_is_named_and_the_rest_is_salvaged() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let (whole, _) = write_three(&path);
    for place in 0..whole.len() - SEAL_BYTES {
        let mut bytes = whole.clone();
        bytes[place] ^= 0x40;
        fs::write(&path, &bytes).unwrap();
        let journal = Journal::open(&path).unwrap();
        assert!(matches!(read_all(&path), Err(Error::Damaged(_) | Error::Refused(_))), "{place}");
        assert!(journal.append(&["later"]).is_err());
        assert_eq!(fs::read(&path).unwrap(), bytes);
        let salvage = journal.salvage().unwrap();
        assert!(salvage.records.len() >= 2);
        assert!(matches!(&salvage.gaps[..], [gap] if gap.contains(&(place as u64))), "{place}");
    }
}

#[test]
fn a_frame_that_is_cut_out_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("journal");
    let (whole, ends) = write_three(&path);
    fs::write(&path, [&whole[..ends[0] as usize], &whole[ends[1] as usize..]].concat()).unwrap();
    assert!(matches!(read_all(&path), Err(Error::Damaged(_))));
}

#[test]
fn writers_that_race_lose_nothing_and_readers_see_no_damage() {
    let folder = tempfile::tempdir().unwrap();
    let path = &folder.path().join("journal");
    std::thread::scope(|scope| {
        for writer in 0..4 {
            scope.spawn(move || {
                let journal = Journal::open(path).unwrap();
                for number in 0..25 {
                    let record = format!("{writer} {number} ").repeat(1000);
                    journal.append(&[&record]).unwrap();
                    assert!(read_all(path).unwrap().contains(&record.into()));
                }
            });
        }
    });
    assert_eq!(read_all(path).unwrap().len(), 100);
}
