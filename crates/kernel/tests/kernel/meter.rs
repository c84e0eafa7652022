//! From when a host must be metered.

use tidelock_protocol::Instant;
use tidelock_protocol::counted::Execution;

use crate::fake::{Thread, plan};

#[test]
#[should_panic = "it begins again at 500000000 ns"]
fn missed_ticks_cast_no_doubt_on_the_periods_before_a_snapshot() {
    let mut plan = plan("host");
    plan.processes[0].execution = Execution::Auto;
    let [main] = Thread::boot_hosts([plan]);
    main.miss_ticks_after_snapshot(Instant::from_nanos(600_000_000));
}
