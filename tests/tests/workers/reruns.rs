//! Workers share the reruns of a forked sweep's failures.

use tidelock_tests::sweeps::{by_seed, hooked_bench};

use crate::rig::{Rig, end};

/// Every seed fails in one way. From seed 5 on, a checker fails it too.
#[test]
fn no_worker_checks_a_kind_of_failure_that_a_lower_seed_of_its_order_has_had_checked() {
    let rig = Rig::with(hooked_bench("/bin/false", ""));
    let _workers = ["a", "b", "c"].map(|name| rig.worker(name, "[ $TIDELOCK_SEED -lt 5 ]"));
    let confirmed_after = |seeds: &str| {
        end(rig.sweep(&format!("{seeds} --fork-at 1s"))).expect(1);
        let results = by_seed(&rig.fleet.as_reader("results store --json"));
        let confirmed = results.iter().filter(|(_, line)| line["confirmed"] == true);
        Vec::from_iter(confirmed.map(|(&seed, _)| seed))
    };
    assert_eq!(confirmed_after("1"), [1]);
    assert_eq!(confirmed_after("1..4"), [1]);
    assert_eq!(confirmed_after("1..5"), [1, 5]);
}
