//! Runs that ask for a file which the bundle lacks.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidelock_inputs::Source;
use tidelock_protocol::lower::Question;

use super::{Fake, Fixture, POLICY, steady};
use crate::attempt::{AttemptId, Entry, Event};
use crate::simulator::Ending;
use crate::*;

fn request(path: &str) -> InputRequest {
    let request = serde_json::json!({ "question": Question::Stat, "path": path });
    serde_json::from_value(request).unwrap()
}

#[tokio::test]
async fn a_rerun_that_looks_at_a_new_path_is_nondeterministic() {
    let (fixture, count) = (Fixture::current().await, AtomicU64::new(0));
    // A third run would agree with the first.
    let straying = Fake(move |seed| match count.fetch_add(1, Relaxed) {
        1 => Err(Ending::Unrecorded(request("/new"))),
        _ => steady(seed),
    });
    let survey = fixture.complete("1", Policy { rerun_percent: 100.0, ..POLICY }, straying).await;
    assert!(matches!(survey.history(&1.into()).state(), State::Diverged(_)));
}

#[tokio::test]
async fn a_wait_that_is_dated_in_the_future_hides_no_other() {
    let fixture = Fixture::current().await;
    let (answered, open) = (request("/answered"), request("/open"));
    let mut layer = layers::Layer::default();
    let nothing = Source::folder(fixture.folder.path()).unwrap();
    layer.listing.record(&nothing, answered.question, &answered.path).unwrap();
    layers::Layers::read(&fixture.sweep)
        .await
        .unwrap()
        .push(&layer, &fixture.sweep, async { Ok(()) })
        .await
        .unwrap();
    for (started_ms, input) in [(u64::MAX, answered), (1, open)] {
        let attempt = AttemptId { started_ms, nonce: 0 };
        let entry = Entry { attempt, event: Event::Waiting(input) };
        fixture.sweep.commit(vec![entry.to_body(&1.into())]).await.unwrap();
    }
    // Without a scenario, nobody can supply the other file, so to run the seed is no use.
    let survey = fixture.complete("1", POLICY, Fake(steady)).await;
    assert!(matches!(survey.history(&1.into()).state(), State::Waiting(_)));
}

#[tokio::test]
async fn a_lost_run_that_looks_at_a_new_path_is_nondeterministic_since_no_layer_is_lost_with_it() {
    let fixture = Fixture::current().await;
    std::fs::remove_file(fixture.attempt(&super::job([1])).await).unwrap();
    let straying = Fake(|_| Err(Ending::Unrecorded(request("/new"))));
    let survey = fixture.complete("1", POLICY, straying).await;
    assert!(matches!(survey.history(&1.into()).state(), State::Diverged(_)));
}

#[tokio::test]
async fn a_screened_seed_whose_exact_run_lacks_a_file_is_not_run_without_end() {
    let (fixture, policy) = (Fixture::current().await, Policy { keeps_passing: false, ..POLICY });
    let other = fixture.complete("2", policy, Fake(steady)).await.history(&2.into());
    let pass = RunResult { digest: attempt::NO_DIGEST, ..other.results().next().unwrap().clone() };
    fixture.sweep.add_event(&1.into(), Event::Ran(pass)).await.unwrap();
    let count = AtomicU64::new(0);
    let straying = Fake(move |_| {
        assert!(count.fetch_add(1, Relaxed) < 10, "it is handed out again and again");
        Err(Ending::Unrecorded(request("/new")))
    });
    assert!(
        fixture
            .complete("1", POLICY, straying)
            .await
            .history(&1.into())
            .given_up(&POLICY)
            .is_some()
    );
}
