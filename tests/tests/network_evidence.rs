//! A fault of the network has struck only if a packet has met it, and one that hasn't changes no call.

use tidelock_scenario::FaultKind;
use tidelock_tests::Bench;
use tidelock_tests::services::Script;

/// The ways to aim a fault of this kind at `db`'s traffic. `evidence.rs` has the other kinds.
fn spellings(kind: FaultKind) -> &'static [&'static str] {
    use FaultKind::*;
    match kind {
        Partition => &["hosts: db", "hosts: peer, peers: db", "hosts: db, one_way: true"],
        Link => &[
            "hosts: db, latency: 9ms",
            "hosts: peer, loss: 100%",
            "hosts: db, bandwidth_up: 1Mbit",
            "hosts: peer, bandwidth_down: 1Mbit",
            "hosts: peer, peers: db, latency: 9ms",
        ],
        Hold => {
            &["hosts: db", "hosts: db, direction: out", "hosts: peer, direction: in", "ports: 9"]
        }
        Firewall | DnsFailure => &["hosts: db"],
        Reset | ShortRead | ShortWrite | Stall | Starve => &[],
        Kill | Pause | Restart | OomKill | MemoryLimit | Throttle | Upgrade => &[],
        DiskFull | IoError | FailedSync | TornWrites | SlowDisk | HungDisk => &[],
        Corrupt | Truncate | LoseFile | Wipe | Crash | ClockJump | ClockSkew => &[],
        Repair | DropCache | Sync | Heal | Quiet => &[],
        // A ring needs four hosts, and is made of firewalls.
        Ring | Survey | ReadOnlyDisk | Evict | SkewChoices => &[],
        Churn | NewAddress | Move => &[],
    }
}

/// `db` looks `peer` up and sends it one datagram, just after 5 s. Returns which faults struck, and its calls.
fn run(general: &str, faults: &str) -> (Vec<bool>, String) {
    let (bench, rest) = (Bench::default(), &format!("faults: [{faults}]"));
    let other_hosts = "peer: {}, idle: { processes: [{ path: sleep, args: '2' }] }";
    let script = Script::of("sleep 5; echo > /dev/udp/peer/9; sleep 9");
    bench.run(&Script { general, other_hosts, rest, ..script }.scenario(), "run", "").expect(0);
    let manifest = bench.json("run/manifest.json");
    let claims = manifest["sometimes"].as_object().into_iter().flat_map(|claims| claims.values());
    let struck = Vec::from_iter(claims.map(|claim| claim == true));
    let kinds = manifest["tested"]["faults"].as_array().map_or(0, Vec::len);
    assert_eq!(kinds > 0, struck.contains(&true), "{faults}");
    let calls = bench.tidelock("trace syscalls run --host db").expect(0).stdout;
    (
        struck,
        calls
            .split_inclusive('\n')
            .filter(|line| !line.ends_with("---\n") && !line.ends_with("***\n"))
            .collect(),
    )
}

#[test]
fn each_kind_strikes_while_packets_flow_and_changes_nothing_otherwise() {
    use FaultKind::{DnsFailure, Firewall, Hold, Link, Partition};
    let (_, undisturbed) = run("", "");
    for kind in [Partition, Link, Hold, Firewall, DnsFailure] {
        for keys in spellings(kind) {
            let fault = |at| format!("{{ do: {}, at: {at}, for: 2s, {keys} }}", kind.name());
            assert_eq!(run("", &fault("4s")).0, [true], "{}", fault("4s"));
            let (struck, calls) = run("", &fault("1s"));
            assert!(struck == [false] && calls == undisturbed, "{}: {struck:?}", fault("1s"));
        }
    }
}

#[test]
fn a_packet_meets_only_the_faults_on_its_own_way() {
    let faults = [
        "do: partition, hosts: db, peers: peer, one_way: true",
        "do: partition, hosts: peer, peers: db, one_way: true",
        "do: partition, hosts: db, peers: idle",
        "do: link, hosts: idle, latency: 9ms",
        "do: link, hosts: db, bandwidth_down: 1Mbit",
    ];
    let faults = faults.map(|keys| format!("{{ at: 4s, for: 2s, {keys} }}")).join(", ");
    assert_eq!(run("", &faults).0, [true, false, false, false, false]);
}

#[test]
fn times_count_from_the_origin_of_faults_and_a_link_may_be_put_back() {
    let cuts = "{ do: partition, hosts: db, at: 2s, for: 2s }, { do: partition, hosts: db, at: 4.5s, for: 1s }";
    assert_eq!(run("faults_after: idle", cuts).0, [true, false]);
    let links = "{ do: link, hosts: peer, at: 0s, loss: 100% }, { do: link, hosts: peer, at: 3s, loss: 0% }";
    assert_eq!(run("", links).0, [false, true]);
}

#[test]
fn a_healed_fault_is_not_met_by_what_meets_a_later_one() {
    for keys in ["do: hold", "do: hold, direction: out", "do: partition", "do: dns_failure"] {
        let faults = |heal| {
            format!(
                "{{ {keys}, hosts: db, at: 1s, for: 9s }}, {heal} {{ {keys}, hosts: db, at: 4s, for: 2s }}"
            )
        };
        assert_eq!(run("", &faults("")).0, [true, true], "{keys}");
        let struck = run("", &faults("{ do: heal, at: 2s },")).0;
        assert_eq!((struck.first(), struck.last()), (Some(&false), Some(&true)), "{keys}");
    }
}

#[test]
fn a_fault_of_a_link_does_not_strike_while_its_host_has_no_power() {
    for keys in [
        "do: partition, hosts: peer",
        "do: partition, hosts: db, peers: peer",
        "do: link, hosts: peer, latency: 9ms",
    ] {
        for (outage, strikes) in [("4s", false), ("2.5s", true)] {
            let faults = format!(
                "{{ do: crash, hosts: peer, at: 3s, for: {outage} }}, {{ {keys}, at: 4s, for: 2s }}"
            );
            assert_eq!(run("", &faults).0, [true, strikes], "{faults}");
        }
    }
}
