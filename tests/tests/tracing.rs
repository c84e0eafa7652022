//! What the trace and the digest notice.

use std::collections::BTreeSet;

use tidelock_protocol::layout::HEAP;
use tidelock_tests::{Bench, alone};

fn flipping(way: &str, place: usize) -> String {
    format!(
        "
general: {{ stop_time: 1s }}
hosts:
  source: {{ ip_addr: 10.0.0.1, processes: [{{ path: ./flipper, args: {way} {place:04} }}] }}
  target: {{ ip_addr: 10.0.0.2, processes: [] }}
"
    )
}

#[test]
fn a_flipped_bit_changes_the_digest_and_diff_names_what_moved_it() {
    let bench = Bench::with_program("flipper");
    // With no way of moving it, the bit is in no buffer or payload. So nothing else gives it away.
    for place in [0, 1] {
        bench.run(&flipping("keep", place), &format!("keep{place}"), "").expect(0);
    }
    assert_eq!(bench.digest("keep0"), bench.digest("keep1"));

    for (way, mover) in [("write", "write("), ("read", "read("), ("sendfile", "10.0.0.2")] {
        let mut digests = BTreeSet::new();
        for place in [0, 1, 7, 8, 111, 112, 1471, 1472, 2983, 2984, 2999] {
            let run = format!("{way}{place}");
            bench.run(&flipping(way, place), &run, "").expect(0);
            assert!(digests.insert(bench.digest(&run)), "{run}");
        }
        let difference = bench.tidelock(&format!("diff {way}0 {way}1")).expect(1).stdout;
        let is_named = |line: &str| line.starts_with("+ ") && line.contains(mover);
        assert!(difference.lines().any(is_named), "{difference}");
    }
}

#[test]
fn a_wild_write_into_the_records_leaves_no_run() {
    let bench = Bench::with_program("flipper");
    let scenario = alone("./flipper", &format!("scribble {}", HEAP.start));
    bench.run(&scenario, "run", "").expect(4).says("overwritten");
    assert!(!bench.path("run").exists());
}
