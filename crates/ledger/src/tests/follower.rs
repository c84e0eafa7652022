//! A follower among facts that are damaged, repeated or senseless.

use std::sync::Arc;

use crate::*;

fn sweep() -> Hash {
    Hash::of(b"sweep")
}

fn set_aside(run: RunId, reason_bytes: usize) -> Fact {
    let (id, event) =
        (AttemptId { started_ms: 1, nonce: 1 }, Event::SetAside("x".repeat(reason_bytes)));
    Fact::of_sweep(sweep(), Body::Attempt(Attempt { run, id, event }))
}

/// Has two large facts, which it also returns.
async fn ledger() -> (Arc<MemoryLedger>, Follower, Vec<Fact>) {
    let memory = Arc::new(MemoryLedger::default());
    let ledger: Arc<dyn Ledger> = memory.clone();
    let facts = Vec::from([1, 2].map(|seed| set_aside(seed.into(), MAX_FACT_BYTES)));
    ledger.commit(facts.clone()).await.unwrap();
    (memory, ledger.follow(Topic::Runs(sweep())), facts)
}

#[tokio::test]
async fn large_facts_come_one_at_a_time_and_once_however_many_refer_to_them() {
    let (memory, mut follower, facts) = ledger().await;
    let reference = memory.facts().remove(0);
    let foreign = Fact { sweep: Some(Hash::of(b"other")), ..reference.clone() };
    memory.append(&[reference, foreign]).await.unwrap();
    for fact in facts {
        assert!(follower.more().await.unwrap() == [fact]);
    }
    follower.catch_up(|_| panic!("a fact has come again")).await.unwrap();
}

#[tokio::test]
async fn a_damaged_fact_hides_no_other_and_comes_when_it_is_back() {
    let ((memory, mut follower, facts), mut read) = (ledger().await, Vec::new());
    let bytes = memory.inputs().remove(&facts[0].id()).unwrap();
    assert!(follower.catch_up(|fact| read.push(fact)).await.unwrap_err().is_damage());
    assert!(read == facts[1..]);
    memory.inputs().insert(facts[0].id(), bytes);
    follower.catch_up(|fact| read.insert(0, fact)).await.unwrap();
    assert!(read == facts);
}

#[tokio::test]
async fn a_run_that_no_job_can_name_is_refused_and_left_out() {
    let ledger: Arc<dyn Ledger> = Arc::new(MemoryLedger::default());
    let facts = [MAX_TIME_NS + 1, MAX_TIME_NS]
        .map(|at_ns| set_aside(RunId { seed: 1, branches: vec![(at_ns, None)] }, 1));
    assert!(matches!(ledger.commit(facts.to_vec()).await, Err(Error::Refused(_))));
    ledger.append(&facts).await.unwrap();
    assert_eq!(ledger.follow(Topic::Runs(sweep())).more().await.unwrap(), facts[1..]);
}
