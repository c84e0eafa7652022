//! The names of checks, which are the signatures of their failures.

use std::collections::BTreeMap;
use std::path::Path;

use tidelock_protocol::HostId;
use tidelock_scenario::{Check, Edition, Scenario, Variant, check_signatures};

use super::parse;

const TWINS: &str = "general: { stop_time: 10s }
hosts: { cache: { processes: [{ path: /node }] }, db: { processes: [{ path: /node }] } }
checks:
  - { history: no_lost_writes, hosts: cache }
  - { history: linearizable, hosts: cache }
  - { history: linearizable, hosts: db }
  - { must_print: up }
  - { must_print: up, from: 1s, by: 5s, at_least: 1 }
  - { must_not_print: lost, name: safe }
  - { must_not_print: torn, name: safe }";

fn names(scenario: &Scenario) -> Vec<&str> {
    scenario.checks().iter().map(|check| &*check.name).collect()
}

#[test]
fn only_namesakes_are_named_after_their_other_keys() {
    let scenario = parse(TWINS).unwrap();
    let expected = [
        "no lost writes",
        "linearizable (hosts: cache)",
        "linearizable (hosts: db)",
        "must print /up/",
        "must print /up/ (from: 1s, by: 5s, at_least: 1)",
        "safe (must not print /lost/)",
        "safe (must not print /torn/)",
    ];
    assert_eq!(names(&scenario), expected);
    assert!(scenario.checks().iter().map(Check::signature).eq(check_signatures(TWINS)));

    let mut variant = Variant::whole(&scenario, 1).unwrap();
    variant.hosts = [HostId(1)].into();
    assert_eq!(names(&parse(&variant.text()).unwrap()), expected[2..]);
}

#[test]
fn the_checks_of_an_old_run_keep_their_names() {
    let (path, files) = (Path::new("/s.yaml"), BTreeMap::new());
    let stored = Scenario::parse_as(Edition::UntilFormat11, TWINS, path, &files).unwrap();
    assert_eq!(names(&stored)[1..3], ["linearizable"; 2]);
}
