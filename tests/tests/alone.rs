//! One host replayed without the others.

use std::fs;

use tidelock_tests::{Bench, driftnet, edited};

const CAPTURING: &str = "running all hosts once";

/// Driftnet in miniature, over links that lose and reorder packets.
fn unruly_network() -> String {
    let damage = ("10Mbit..1000Mbit", "10Mbit..1000Mbit\n  loss: 1%\n  jitter: 20ms");
    edited(&driftnet("small.yaml"), &[("--credit-delay-us 10000", "--fix-stall"), damage])
}

fn digest_of(bench: &Bench, run: &str, name: &str) -> String {
    let manifest = bench.json(&format!("{run}/manifest.json"));
    let host = manifest["hosts"].as_array().unwrap().iter().find(|host| host["name"] == name);
    host.unwrap()["digest"].as_str().unwrap().into()
}

#[test]
fn packets_are_captured_once_and_the_run_stays_as_it_was() {
    let bench = Bench::default();
    bench.run(&unruly_network(), "run", "").expect(0);
    bench.tidelock("replay run --host relay3").expect(0).says(CAPTURING);
    for host in ["relay3", "client9", "relay0"] {
        let replay = bench.tidelock(&format!("replay run --host {host}"));
        assert_eq!(replay.expect(0).says(&digest_of(&bench, "run", host)).stderr, "");
    }
    bench.tidelock("verify run").expect(0);
}

#[test]
fn a_first_look_goes_only_as_far_as_it_must_and_serves_other_hosts() {
    let bench = Bench::default();
    bench.run(&unruly_network(), "run", "").expect(0);
    let look = |host: &str, to: &str| {
        let command = format!("trace syscalls run --host {host} --to {to}");
        let [stored, replayed] =
            ["", " --replay"].map(|how| bench.tidelock(&format!("{command}{how}")).expect(0));
        let times = |text: &str| Vec::from_iter(text.lines().map(|line| line[..12].to_owned()));
        assert!(!stored.stdout.is_empty());
        assert_eq!(times(&replayed.stdout), times(&stored.stdout));
        replayed.stderr.contains(CAPTURING)
    };
    assert!(look("relay3", "2s"));
    assert!(!look("relay3", "2s") && !look("client9", "2s") && !look("relay0", "1234ms"));
    assert!(look("relay0", "2001ms"));
    bench.tidelock("replay run --host relay3").expect(0).says(CAPTURING);
    assert!(!look("client9", "1h"));
}

#[test]
fn a_run_with_payloads_needs_no_capture() {
    let bench = Bench::default();
    bench.run(&unruly_network(), "run", "--payloads").expect(0);
    let replay = bench.tidelock("replay run --host relay0").expect(0);
    assert_eq!(replay.says(&digest_of(&bench, "run", "relay0")).stderr, "");
}

#[test]
fn a_damaged_capture_is_made_again() {
    let bench = Bench::default();
    bench.run(&unruly_network(), "run", "").expect(0);
    bench.tidelock("replay run --host relay1").expect(0);
    let captures = fs::read_dir(bench.path(Bench::CACHE).join("tidelock/arrivals")).unwrap();
    for capture in captures.flatten().map(|entry| entry.path()) {
        let mut bytes = fs::read(&capture).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(&capture, bytes).unwrap();
    }
    bench.tidelock("replay run --host relay1").expect(0).says(CAPTURING);
}

#[test]
fn a_bundle_will_do_and_the_host_can_be_kept() {
    let bench = Bench::default();
    bench.run(&unruly_network(), "run", "").expect(0);
    bench.tidelock("bundle run --out bundle").expect(0);
    bench.tidelock("replay bundle --host client2 --out one").expect(0);
    assert_eq!(digest_of(&bench, "one", "client2"), digest_of(&bench, "run", "client2"));
    let output = |run, host| bench.output(run, host, "stdout");
    assert_eq!(output("one", "client2"), output("run", "client2"));
    assert!(!output("one", "client2").is_empty() && output("one", "client3").is_empty());
    bench.tidelock("verify one").expect(0);
    bench.tidelock("replay one").expect(2).says("holds only client2");
    bench.tidelock("replay one --host client3").expect(2).says("holds only client2");
    assert_eq!(bench.json("one/stats.json")["simulated_s"], 15.0);
    bench.tidelock("replay run --host nobody").expect(2).says("nobody");
}
