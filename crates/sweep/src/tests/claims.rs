//! A worker's false facts about blobs cost no run.

use tidelock_ledger::{Blob, BlobCopy, Hash, Held};

use super::*;

impl Fixture {
    /// The same sweep, as a fleet would have it. `id` may make it another.
    fn on_fleet(&self, id: Hash) -> Sweep {
        let Store { ledger, shelves, .. } = self.sweep.store.clone();
        Sweep {
            store: Store::on_fleet("", "fleet.json".as_ref(), ledger, shelves),
            id,
            ..self.sweep.clone()
        }
    }

    /// Stores one blob with `seeds`, and returns its facts.
    async fn stored(&self, seeds: &[u64]) -> (Blob, BlobCopy) {
        let file = self.attempt(&job(seeds.iter().copied())).await;
        let watch = self.sweep.watch().await.unwrap();
        let copy = watch.holdings().copies().find(|copy| file.ends_with(copy.key())).unwrap();
        (watch.holdings().get(copy.blob).unwrap().blob.clone().unwrap(), copy.clone())
    }
}

#[tokio::test]
async fn another_sweeps_copy_is_neither_collected_nor_expired() {
    let mut fixture = Fixture::current().await;
    let (victim, victims_copy) = fixture.stored(&[1]).await;
    fixture.sweep.id = Hash::of(b"another sweep");
    let (decoy, decoys_copy) = fixture.stored(&[1, 2]).await;
    let sweep = fixture.on_fleet(fixture.sweep.id);
    let claim = Blob { runs: decoy.runs[..1].into(), ..victim };
    sweep.commit(vec![Body::Blob(claim), Body::Copy(victims_copy)]).await.unwrap();
    assert_eq!(sweep.collect().await.unwrap(), Collected::default());
    sweep.expire(tidelock_runner::version(), Duration::ZERO).await.unwrap();
    let watch = sweep.watch().await.unwrap();
    assert!(watch.holdings().deletion_orders().map(|order| order.copy().id).eq([decoys_copy.id]));
}

#[tokio::test]
async fn a_copy_is_not_spare_for_a_blob_that_has_only_its_results() {
    let fixture = Fixture::current().await;
    fixture.stored(&[1]).await;
    let (sweep, file) =
        (fixture.on_fleet(fixture.sweep.id), std::fs::File::open(&fixture.blobs().await[0]));
    let head = blob::open(file.unwrap()).unwrap().head;
    let junk = [(); 2].map(|()| blob::Archive::Packed(b"junk".into()));
    let forged =
        blob::write(tempfile::tempfile().unwrap(), &[&head[..], &head].concat(), &junk).unwrap();
    let copy = sweep.store.shelves.store(forged.content, false).await.unwrap().remove(0);
    sweep.commit(vec![Body::Blob(forged.blob), Body::Copy(copy)]).await.unwrap();
    assert_eq!(sweep.collect().await.unwrap(), Collected::default());
}

#[tokio::test]
async fn no_later_fact_about_a_blob_spoils_its_run() {
    let (fixture, wrong) = (Fixture::current().await, Hash::of(b"wrong"));
    let (blob, _) = fixture.stored(&[1]).await;
    let held = || blob.runs[0].clone();
    let claims = [
        Held { hash: wrong, ..held() },
        Held { digest: wrong, ..held() },
        Held { range: 0..1 << 60, ..held() },
    ];
    for (number, held) in claims.into_iter().enumerate() {
        fixture.sweep.commit(vec![Body::Blob(Blob { runs: vec![held], ..blob })]).await.unwrap();
        fixture
            .sweep
            .fetch(1, None, &fixture.folder.path().join(number.to_string()))
            .await
            .unwrap();
        assert_eq!(fixture.finished().await, [1]);
        assert_eq!(fixture.tidy().await, (1, Vec::new()));
    }
}
