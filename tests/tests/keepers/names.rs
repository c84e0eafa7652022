//! Keepers that have DNS names, which each finds only in a file of the test's.

use tidelock_tests::fleet::{Fleet, Layout, LocalFleet, Node};
use tidelock_tests::{Bench, eventually};

/// Returns a fleet whose keepers are `k1.test` and so on, with that `suffix`, and their lines in `hosts`.
fn named(count: usize, suffix: &str) -> (Fleet, Vec<String>) {
    let (bench, keepers) =
        (Bench::default(), Vec::from_iter((1..=count).map(|host| format!("k{host}.test{suffix}"))));
    let servers = format!("--keepers {} --shelves s1.test,s2.test", keepers.join(","));
    bench.tidelock(&format!("fleet plan .tidelock-fleet/plans {servers}")).expect(0);
    let fleet = Fleet::plan_as(bench, &Layout::default());
    let network = LocalFleet::loopback_network().unwrap();
    let hosts =
        Vec::from_iter((1..=count).map(|host| format!("{network}.{host} k{host}.test{suffix}\n")));
    fleet.bench.write("hosts", hosts.concat());
    fleet.bench.write("nsswitch.conf", "hosts: files\n");
    (fleet, hosts)
}

#[track_caller]
fn start_until_serving(fleet: &mut Fleet, keepers: std::ops::Range<usize>) {
    let script =
        r#"for file in hosts nsswitch.conf; do mount --bind $file /etc/$file; done; exec "$@""#;
    let mut earlier = Vec::new();
    for keeper in keepers.map(Node::Keeper) {
        fleet.kill(keeper);
        earlier
            .push((keeper, fleet.local.log(keeper).metadata().map_or(0, |log| log.len() as usize)));
        fleet.start_below(&["unshare", "--mount", "sh", "-ec", script, "-"], keeper, |command| {
            command
        });
    }
    let serves =
        |&(keeper, bytes): &(Node, usize)| fleet.log(keeper)[bytes..].contains(r#""serving""#);
    eventually("they serve", || earlier.iter().all(serves));
}

#[test]
fn a_name_may_end_in_a_dot() {
    start_until_serving(&mut named(3, ".").0, 0..3);
}

#[test]
fn a_dead_keeper_whose_name_is_gone_keeps_no_other_out() {
    let (mut fleet, hosts) = named(5, "");
    start_until_serving(&mut fleet, 0..5);
    fleet.kill(Node::Keeper(0));
    fleet.bench.write("hosts", hosts[1..].concat());
    start_until_serving(&mut fleet, 4..5);
    fleet.bench.write("hosts", hosts.concat());
    start_until_serving(&mut fleet, 0..1);
}
