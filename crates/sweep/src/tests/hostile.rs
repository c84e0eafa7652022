//! A store may hold anything. Nothing in it may write outside the folder that it is fetched to.

use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::FileExt;

use tidelock_inputs::Hash;
use tidelock_ledger::Held;
use tidelock_trace::{Digest, FileHasher, Manifest, Stored};
use tidelock_untrusted::budget;

use super::{Ending, Fake, Fixture, JobSlot, POLICY, RunSpec, Simulator, steady, write_run};
use crate::archive::{Files, pack, unpack};
use crate::attempt::hash_of;
use crate::traces::Packed;
use crate::{Definition, Sweep};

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
        assert_eq!(
            unpack(&*packed.finish().unwrap(), 0, None, (folder.path(), Files::All)).is_ok(),
            is_harmless
        );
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
        unpack(packed, packed.len() as u64, None, (tempfile::tempdir().unwrap().path(), Files::All))
            .is_ok()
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
        assert!(unpacks(&pack(&run, &manifest, None, Vec::new()).unwrap()));
    }
}

#[tokio::test]
async fn outputs_take_room_only_in_proportion_unless_we_padded_them() {
    let fixture = Fixture::current().await;
    let run = fixture.folder.path().join("run");
    fixture.complete("1", POLICY, Fake(steady)).await;
    fixture.sweep.fetch(1, None, &run).await.unwrap();
    let unpacks = |packed: &[u8]| {
        unpack(packed, packed.len() as u64, None, (tempfile::tempdir().unwrap().path(), Files::All))
            .is_ok()
    };
    let with_files = |files| Manifest { files, ..Manifest::read(&run).unwrap() };
    let packed_head = |manifest: &Manifest| {
        let head = manifest.to_bytes();
        budget::pack(&[&(head.len() as u64).to_le_bytes(), &head[..]].concat(), 1).unwrap()
    };

    let piece = vec![b'y'; 32 << 20];
    std::fs::create_dir_all(run.join("hosts")).unwrap();
    std::fs::write(run.join("piece"), &piece).unwrap();
    let stored = Stored::File { bytes: piece.len() as u64, blake3: Digest::of(&piece) };
    let names = Vec::from_iter((0..34).map(|number| format!("hosts/log{number}")));
    names.iter().for_each(|name| std::fs::hard_link(run.join("piece"), run.join(name)).unwrap());
    let manifest = with_files(names.iter().map(|name| (name.clone(), stored.clone())).collect());
    let files = zstd::encode_all(&*piece, 1).unwrap().repeat(names.len());
    assert!(!unpacks(&[packed_head(&manifest), files].concat()));
    assert!(unpacks(&pack(&run, &manifest, None, Vec::new()).unwrap()));

    let deep = (0..300).map(|top| (format!("{top}{}", "/a".repeat(1000)), Stored::EmptyFolder {}));
    assert!(!unpacks(&packed_head(&with_files(deep.collect()))));
}

#[tokio::test]
async fn only_bytes_that_are_read_earn_a_budget() {
    let fixture = Fixture::current().await;
    let run = fixture.folder.path().join("run");
    fixture.complete("1", POLICY, Fake(steady)).await;
    fixture.sweep.fetch(1, None, &run).await.unwrap();
    let digest = hash_of(Manifest::read(&run).unwrap().digest);
    let unpacks = async |archive: &[u8]| {
        let (mut blob, out) = (tempfile::tempfile().unwrap(), tempfile::tempdir().unwrap());
        blob.write_all(archive).unwrap();
        let (range, hash) = (0..1 << 40, Hash::of(archive));
        let held = Held { run: 1.into(), digest, has_failed: false, range, hash };
        Packed::in_blob(&blob, &held).unwrap().unpack(out.path()).await.is_ok()
    };

    let zeros = vec![0; 128 << 20];
    std::fs::create_dir_all(run.join("trace")).unwrap();
    std::fs::write(run.join("trace/blocks"), &zeros).unwrap();
    let stored = Stored::File { bytes: zeros.len() as u64, blake3: Digest::of(&zeros) };
    let files = [("trace/blocks".into(), stored)].into();
    let manifest = Manifest { files, ..Manifest::read(&run).unwrap() };
    let head = manifest.to_bytes();
    let plain = [&(head.len() as u64).to_le_bytes(), &head[..], &zeros].concat();
    let bomb = zstd::encode_all(&*plain, 1).unwrap();
    assert!(!unpacks(&bomb).await);
    assert!(unpacks(&pack(&run, &manifest, None, Vec::new()).unwrap()).await);
}

#[tokio::test]
async fn zeros_are_unpacked_only_in_proportion_and_holes_not_at_all() {
    let fixture = Fixture::current().await;
    let (run, out) = (fixture.folder.path().join("run"), tempfile::tempdir().unwrap());
    fixture.complete("1", POLICY, Fake(steady)).await;
    fixture.sweep.fetch(1, None, &run).await.unwrap();
    let honest = Manifest::read(&run).unwrap();
    let with_file = |hasher: FileHasher| Manifest {
        files: [("hosts/db".into(), hasher.finish())].into(),
        ..honest.clone()
    };
    let hasher = || FileHasher::new(honest.format, "hosts/db");

    let mut zeros = hasher();
    zeros.skip(16 << 30);
    let head = with_file(zeros).to_bytes();
    let head = budget::pack(&[&(head.len() as u64).to_le_bytes(), &head[..]].concat(), 1).unwrap();
    let bomb = [head, zstd::encode_all(&*vec![0; 64 << 20], 1).unwrap().repeat(256)].concat();
    let refusal =
        unpack(&*bomb, 0, None, (tempfile::tempdir().unwrap().path(), Files::All)).err().unwrap();
    assert!(refusal.to_string().contains("too many zeros"), "{refusal}");

    std::fs::create_dir_all(run.join("hosts")).unwrap();
    let (file, mut sparse) = (std::fs::File::create(run.join("hosts/db")).unwrap(), hasher());
    for (hole, piece) in [(1 << 20, vec![1; 1 << 20]), (1 << 40, vec![2; 5])] {
        sparse.skip(hole);
        file.write_all_at(&piece, sparse.count()).unwrap();
        sparse.update(&piece);
    }
    let packed = pack(&run, &with_file(sparse), None, Vec::new()).unwrap();
    assert!(packed.len() < 10_000);
    unpack(&*packed, 0, None, (out.path(), Files::All)).unwrap();
    let (copy, mut end) = (std::fs::File::open(out.path().join("hosts/db")).unwrap(), [9; 6]);
    copy.read_exact_at(&mut end, file.metadata().unwrap().len() - 6).unwrap();
    assert_eq!(end, [0, 2, 2, 2, 2, 2]);
}

/// Writes runs whose records have a layout that is unknown here.
struct OtherBuild;

#[async_trait::async_trait]
impl Simulator for OtherBuild {
    async fn run(&self, spec: &RunSpec, _place: &JobSlot) -> Ending {
        let ending = write_run(spec, format!("host{}", spec.run.seed));
        let manifest = Manifest { protocol: "other".into(), ..Manifest::read(&spec.out).unwrap() };
        std::fs::write(spec.out.join("manifest.json"), manifest.to_bytes()).unwrap();
        ending
    }
}

#[tokio::test]
async fn another_builds_traces_hide_no_damage_in_its_store() {
    let fixture = Fixture::current().await;
    fixture.complete("1", POLICY, OtherBuild).await;
    fixture.complete("2", POLICY, OtherBuild).await;
    assert_eq!(
        fixture.sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap().problems.len(),
        2
    );

    let definition = Definition { version: "0.0.1+other".into(), ..Definition::default() };
    let sweep = Sweep { definition: definition.into(), ..fixture.sweep.clone() };
    let intact = sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap();
    assert!(intact.problems.is_empty() && intact.other_build.is_some());
    for blob in fixture.blobs().await {
        let bytes = std::fs::read(&blob).unwrap();
        std::fs::write(&blob, &bytes[1..]).unwrap();
        assert!(
            !sweep.audit(tidelock_runner::version(), &|_, _| {}).await.unwrap().problems.is_empty()
        );
        std::fs::write(&blob, bytes).unwrap();
    }
}
