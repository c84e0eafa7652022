//! A submitter whose first run is slow makes only a trial of its start, and leaves the whole run to the workers.

use tidelock_tests::Bench;
use tidelock_tests::sweeps::by_seed;

use crate::rig::{Rig, end, log};

/// It reads `early` at once, and `late` after half of the run. The submitter's checker is as slow as a long run, but
/// ends when that run is cut off.
fn slow_rig(script: &str) -> Rig {
    let bench = Bench::default();
    ["early", "late"].into_iter().for_each(|name| bench.write(name, name));
    bench.write(
        "s.yaml",
        format!(
            r#"general: {{ stop_time: 60 s }}
checks: [{{ name: slow, run: [sh, -c, '[ -n "$HOOK" ] || ! mkdir "$BENCH/begun" || while kill -0 $PPID; do :; done'] }}]
hosts: {{ a: {{ processes: [{{ path: /bin/sh, args: [-c, 'cat /scenario/early; sleep 30; {script}'] }}] }} }}"#
        ),
    );
    Rig::with(bench)
}

#[test]
fn workers_begin_after_a_trial_and_make_the_first_seed_too() {
    let rig = slow_rig("true");
    let worker = rig.worker("one", "true");
    let ended = end(rig.sweep("1..3")).expect(0).says("3 passed");
    assert!(!ended.stdout.contains("waiting"), "{}", ended.stdout);
    assert_eq!(log(&worker).matches(r#""finished""#).count(), 3);
    end(rig.sweep("1..4 --detach")).expect(0);
}

#[test]
fn a_file_that_is_read_after_the_trial_is_supplied() {
    let rig = slow_rig("grep -q late /scenario/late");
    let _worker = rig.worker("one", "true");
    end(rig.sweep("1..3")).expect(0).says("is waiting for").says("3 passed");
    assert_eq!(by_seed(&rig.fleet.as_reader("results store --json")).len(), 3);
    rig.fleet.as_reader("verify store").expect(0);
}
