//! Readers that ask the store for its layers.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use serde_json::json;
use tokio::time::timeout;

use super::{Fixture, POLICY, write_run_that_saw};
use crate::admission::JobSlot;
use crate::job::{Job, Purpose, Task};
use crate::layers::{Layer, Layers};
use crate::runner::Done;
use crate::simulator::{Ending, RunSpec, Simulator};
use crate::store::StoreEndpoint;
use crate::*;

/// A submitter doesn't poll its reads while it runs a seed itself, and that reads the store too.
#[tokio::test]
async fn a_read_that_is_put_aside_holds_up_no_other() {
    let fixture = Fixture::current().await;
    let key = fixture.attempt(&Job::run(1.into(), POLICY)).await.records.remove(0);
    let delay = Duration::from_millis(200);
    let config = ThrottleConfig { wait_list_per_call: delay, ..ThrottleConfig::default() };
    let slow = Arc::new(ThrottledStore::new(fixture.objects.objects.fork(), config));
    let store = Store::over("slow", vec![StoreEndpoint::plain(slow)], Duration::ZERO);
    let sweep = Sweep::open(&store).await.unwrap();

    let mut put_aside = pin!(sweep.read_key(&key));
    assert!(timeout(delay / 2, &mut put_aside).await.is_err());
    let history = timeout(Duration::from_secs(60), sweep.history(&1.into())).await;
    assert!(matches!(history.unwrap().unwrap().state(), State::Finished(_)));
}

fn rare() -> serde_json::Value {
    json!({ "/rare": { "stat": "missing" } })
}

/// Only seed 2 looks at a path.
struct Curious;

#[async_trait]
impl Simulator for Curious {
    async fn run(&self, spec: &RunSpec, _place: &JobSlot) -> Ending {
        let inputs = if spec.run.seed == 2 { rare() } else { json!({}) };
        write_run_that_saw(spec, format!("host{}", spec.run.seed), inputs)
    }
}

#[tokio::test]
async fn a_batch_is_not_collected_while_one_of_its_runs_lacks_a_layer() {
    let fixture = Fixture::current().await;
    let sweep = &fixture.sweep;
    let layer = Layer { listing: serde_json::from_value(rare()).unwrap(), ..Layer::default() };
    let add_layer = async || Layers::read(sweep).await.unwrap().push(&layer).await.unwrap();
    add_layer().await;
    let tasks = (1..=3).map(|seed| Task { run: seed.into(), digest: None }).collect();
    let (job, runner) =
        (Job::new(tasks, Purpose::Run, POLICY), fixture.runner(Curious).await.unwrap());
    runner.attempt(&job, runner.admission.enter().await, &mut Done::default()).await.unwrap();
    fixture.attempt(&Job::run(1.into(), POLICY)).await;

    for folder in ["inputs", "witnesses"] {
        let object = sweep.store.list(folder).await.unwrap().remove(0);
        sweep.store.delete(&object.key).await.unwrap();
    }
    sweep.obsolete_leftovers().await.unwrap();
    sweep.collect().await.unwrap();
    add_layer().await;
    assert!(matches!(sweep.history(&2.into()).await.unwrap().state(), State::Finished(_)));
}
