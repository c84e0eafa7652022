//! A store may hold anything. Nothing in it may write outside the folder that it is fetched to.

use std::collections::BTreeMap;
use std::io::Write;

use tidelock_trace::{Digest, Manifest, Stored};

use super::{Fake, Fixture, POLICY, steady};
use crate::archive::{pack, unpack};

#[tokio::test]
async fn a_pack_can_not_write_outside_its_folder() {
    let fixture = Fixture::current().await;
    let (honest, outside) = (fixture.folder.path().join("honest"), tempfile::tempdir().unwrap());
    fixture.complete("1", POLICY, Fake(steady)).await;
    fixture.sweep.fetch(1, None, &honest).await.unwrap();

    let file = || Stored::File { bytes: 0, blake3: Digest::of(b"") };
    let link = |target: &str| Stored::Link { link: target.into() };
    let absolute = format!("{}/escaped", outside.path().display());
    let cases = [
        (true, vec![("a/b", file()), ("c", link("a"))]),
        (false, vec![("../escaped", file())]),
        (false, vec![(&*absolute, file())]),
        (false, vec![("a", link("..")), ("a/escaped", file())]),
        (false, vec![("a", link(&absolute))]),
        (false, vec![("manifest.json", file())]),
    ];
    for (is_harmless, files) in cases {
        let files: BTreeMap<_, _> = files.into_iter().map(|(name, it)| (name.into(), it)).collect();
        let head = Manifest { files, ..Manifest::read(&honest).unwrap() }.to_bytes();
        let mut packed = zstd::Encoder::new(Vec::new(), 1).unwrap();
        packed.write_all(&[&(head.len() as u64).to_le_bytes(), &head[..]].concat()).unwrap();
        let folder = tempfile::tempdir_in(outside.path()).unwrap();
        assert_eq!(unpack(&*packed.finish().unwrap(), 0, folder.path()).is_ok(), is_harmless);
        assert_eq!(outside.path().read_dir().unwrap().count(), 1);
    }
}

#[tokio::test]
async fn a_trace_unpacks_only_in_proportion_unless_we_padded_it() {
    let fixture = Fixture::current().await;
    let run = fixture.folder.path().join("run");
    fixture.complete("1", POLICY, Fake(steady)).await;
    fixture.sweep.fetch(1, None, &run).await.unwrap();
    let unpacks = |packed: &[u8]| {
        unpack(packed, packed.len() as u64, tempfile::tempdir().unwrap().path()).is_ok()
    };
    for (name, size) in [("trace/index", 20 << 20), ("trace/world.zst", 1 << 20)] {
        let zeros = vec![0; size];
        std::fs::create_dir_all(run.join("trace")).unwrap();
        std::fs::write(run.join(name), &zeros).unwrap();
        let files =
            [(name.into(), Stored::File { bytes: size as u64, blake3: Digest::of(&zeros) })];
        let manifest = Manifest { files: files.into(), ..Manifest::read(&run).unwrap() };
        let head = manifest.to_bytes();
        let plain = [&(head.len() as u64).to_le_bytes(), &head[..], &zeros].concat();
        assert!(!unpacks(&zstd::encode_all(&*plain, 1).unwrap()));
        assert!(unpacks(&pack(&run, &manifest, Vec::new()).unwrap()));
    }
}
