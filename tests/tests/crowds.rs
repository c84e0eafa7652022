//! No call walks all of a host's mappings or waiters. If one did, these runs would need several times their budget.

use tidelock_tests::Bench;

fn fits_its_budget(case: &str, faults: &str) {
    let scenario = format!(
        "general: {{ stop_time: 100s, cpu_budget: 40s }}
hosts: {{ host: {{ processes: [{{ path: ./crowds, args: {case} }}] }} }}
faults: [{faults}]"
    );
    Bench::with_program("crowds").run(&scenario, "run", "").expect(0);
}

#[test]
fn the_end_of_a_slow_sync_wakes_only_its_thread() {
    fits_its_budget("syncs", "{ do: slow_disk, at: 0s, latency: 100ms }");
}

#[test]
fn a_mapped_file_grows_and_syncs_without_a_look_at_the_others() {
    fits_its_budget("segments", "");
}

#[test]
fn a_new_mapping_skips_the_gaps_that_are_too_small() {
    fits_its_budget("gaps", "");
}
