//! A fleet that frees each input at the last moment at which a deletion could, and a submitter that may be killed
//! after any of its commits.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use tidelock_inputs::Listing;
use tidelock_ledger::{
    self as ledger, ByteStream, Content, Cursor, Fact, Hash, Ledger, Page, Topic,
};
use tidelock_ledger::{Body, MemoryLedger, MemoryShelves};
use tidelock_protocol::lower::Question;
use tidelock_scenario::Scenario;
use tidelock_store::Census;

use super::{Fake, POLICY, steady};
use crate::dispatch::Standing;
use crate::*;

#[derive(Default)]
struct Freeing(Arc<MemoryLedger>);

#[async_trait]
impl Ledger for Freeing {
    async fn append(&self, facts: &[Fact]) -> ledger::Result<()> {
        let (census, all) =
            (Census::new(self.0.clone()), Vec::from_iter(self.0.inputs().keys().copied()));
        let inputs =
            all.into_iter().filter(|&input| facts.iter().all(|it| it.sweep != Some(input)));
        let (sweep, inputs) =
            (Hash::of(b"a deleted store"), inputs.map(ledger::Released).collect());
        self.0.append(&[Fact::of_sweep(sweep, Body::StoreCleared { inputs })]).await?;
        let all = self.0.inputs().keys().copied().collect();
        for input in census.unneeded(all).await? {
            self.0.inputs().remove(&input);
        }
        self.0.append(facts).await?;
        let incomplete = census.count_inputs().await?.incomplete_sweeps;
        assert!(
            incomplete.is_empty(),
            "an input is lost if the submitter is killed after {facts:?}"
        );
        Ok(())
    }

    async fn holds_inputs(&self, hashes: Vec<Hash>) -> ledger::Result<bool> {
        Ok(self.lacking_inputs(hashes).await?.is_empty())
    }

    async fn read(&self, topic: Topic, from: Cursor, wait: Duration) -> ledger::Result<Page> {
        self.0.read(topic, from, wait).await
    }

    async fn put_input(&self, content: Content) -> ledger::Result<()> {
        self.0.put_input(content).await
    }

    async fn get_input(&self, hash: Hash) -> ledger::Result<ByteStream> {
        self.0.get_input(hash).await
    }
}

struct OneWorker;

#[async_trait]
impl Inquiry for OneWorker {
    async fn standing(&self, _: Hash, _: OrderId, _: &Terms) -> Result<Standing> {
        Ok(Standing { workers: 1, ..Standing::default() })
    }
}

#[tokio::test]
async fn no_layer_and_no_order_is_committed_before_its_inputs_are_safe() {
    let (folder, seeds) = (tempfile::tempdir().unwrap(), "1..2".parse().unwrap());
    let (path, cache) = (folder.path().join("s.yaml"), tempfile::tempdir().unwrap());
    let text = "{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: /bin/true }] } } }";
    std::fs::write(&path, text).unwrap();
    std::fs::write(folder.path().join("data"), "some guest reads this").unwrap();
    let proposal =
        Proposal::new(Scenario::load(&path).unwrap(), Choice::of_seeds(&seeds), false).unwrap();
    let (ledger, shelves) =
        (Arc::new(Freeing::default()), Arc::new(MemoryShelves::new(&["a", "b"])));
    let sweep =
        proposal.sweep_in(&Store::on_fleet("store", &path, ledger.clone(), shelves)).await.unwrap();
    sweep.request(&seeds).await.unwrap();
    let setup = |proposal| Setup {
        workplace: Workplace::new(1),
        pack_mode: PackMode::Auto,
        cache: cache.path(),
        simulator: Box::new(Fake(steady)),
        proposal,
        has_peers: false,
    };

    let (runner, mut seen) =
        (Runner::new(&sweep, setup(Some(&proposal))).await.unwrap(), Listing::default());
    seen.record(&proposal.origin.source, Question::Content, &b"/scenario/data"[..].into()).unwrap();
    assert_eq!(seen.contents().len(), 1);
    runner.bundle.add(&1.into(), &seen, &proposal.origin).await.unwrap();

    let runner = Runner::new(&sweep, setup(None)).await.unwrap();
    let workers = Workers::Fleet { keepers: Arc::new(OneWorker), placement: Placement::default() };
    let mut submitter =
        Submitter::attach(&sweep, workers, runner, &seeds, POLICY, false).await.unwrap();
    submitter.submit(&mut |_| ControlFlow::Continue(())).await.unwrap();
    let catalog = sweep.catalog().await.unwrap();
    assert!(catalog.standing().any(|(_, order)| order.build.is_some()));
}
