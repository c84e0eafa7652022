//! Keepers and their etcd as guests of Tidelock, under its chaos.

use std::fs;

use tidelock_tests::fleet::Plan;
use tidelock_tests::{Bench, binary, root};

/// `SEEDS` names others than the first. Keys are drawn anew each time, so to replay a seed keep the bench.
#[test]
fn no_fact_is_lost_to_power_cuts_disk_errors_partitions_or_clocks() {
    let bench = Bench::default();
    for name in ["scenario.yaml", "client.sh"] {
        fs::copy(root().join("tests/programs/keepers").join(name), bench.path(name)).unwrap();
    }
    fs::copy(binary("tidelock"), bench.path("tidelock")).unwrap();
    let keepers = "keeper0=keeper0,keeper1=keeper1,keeper2=keeper2";
    bench.tidelock(&format!("fleet plan plans --keepers {keepers} --shelves one,two")).expect(0);
    let owner = Plan::read(&bench.path("plans/fleet.json")).unwrap().credentials;
    bench.write("authority.pem", owner.authority);
    bench.write("owner.pem", owner.certificate + &owner.key);
    let seeds = std::env::var("SEEDS").unwrap_or("1..1".into());
    let sweep = bench.tidelock(&format!(
        "sweep scenario.yaml --seeds {seeds} --store store --jobs 3 --keep-failing-only"
    ));
    assert!(
        sweep.code == Some(0),
        "{}{}see {}",
        sweep.stdout,
        sweep.stderr,
        bench.keep().display()
    );
}
