//! Nothing is stored as one object that a gateway would give a tail.

use tidelock_inputs::Hash;

use super::*;
use crate::store::PIECE_BYTES;

const GATEWAYS_HEAD_BYTES: usize = 64 << 20;

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    bytes
}

async fn assert_all_small(store: &Store) {
    for object in store.list("").await.unwrap() {
        assert!(object.bytes < GATEWAYS_HEAD_BYTES as u64 * 3 / 4, "{object:?}");
    }
}

#[tokio::test]
async fn a_large_input_is_stored_in_pieces_and_each_is_checked() {
    let (store, file) = (Fixture::current().await.sweep.store, noise(GATEWAYS_HEAD_BYTES + 1));
    let hash = Hash::of(&file);
    let is_damaged = async || {
        let checked = contents::check(&store, hash).await;
        matches!(checked, Err(Error::Damaged(key)) if key == contents::key(hash))
    };
    contents::put(&store, &file).await.unwrap();
    assert_all_small(&store).await;
    contents::check(&store, hash).await.unwrap();

    let piece = &store.list("pieces").await.unwrap()[0].key;
    store.put(piece, "rot".into()).await.unwrap();
    assert!(is_damaged().await);
    store.delete(piece).await.unwrap();
    assert!(is_damaged().await);
    contents::put(&store, &file).await.unwrap();
    contents::check(&store, hash).await.unwrap();

    // As earlier versions stored it.
    let whole = zstd::encode_all(&*file, 1).unwrap();
    store.put(&contents::key(hash), whole.into()).await.unwrap();
    contents::check(&store, hash).await.unwrap();
}

#[tokio::test]
async fn so_is_a_large_layer_and_the_first_to_claim_its_key_keeps_it() {
    let (store, first) = (Fixture::current().await.sweep.store, "a".repeat(50 << 20));
    assert!(store.claim("layer", &first).await.unwrap() == first);
    assert!(store.claim("layer", &"b".repeat(PIECE_BYTES)).await.unwrap() == first);
    assert_all_small(&store).await;
}

#[tokio::test]
async fn a_forged_list_gets_no_more_out_of_a_piece_than_was_stored() {
    let store = Fixture::current().await.sweep.store;
    let read = async |key: &str, pieces: &[&[u8]]| {
        let hashes = Vec::from_iter(pieces.iter().map(|it| Hash::of(it)));
        for (piece, hash) in pieces.iter().zip(&hashes) {
            store.put(&format!("pieces/{hash}"), piece.to_vec().into()).await.unwrap();
        }
        let list = format!("pieces\n{}", serde_json::to_string(&hashes).unwrap());
        store.put(key, list.into()).await.unwrap();
        store.get_document(key).await.ok().map(|it| it.len())
    };
    let full = [&b"a 0\n"[..], &vec![1; PIECE_BYTES]].concat();
    assert_eq!(read("a", &[&full, b"a 1\nx"]).await, Some(PIECE_BYTES + 1));
    assert_eq!(read("a", &[&full, &full]).await, None);
    assert_eq!(read("b", &[&full, b"b 1\nx"]).await, None);
    assert_eq!(read("a", &[b"a 0\nx", b"a 1\nx"]).await, None);
}
