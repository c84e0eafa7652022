//! For each draw that is made once for a run, two forked seeds differ in it, or the fork's notice names it.

use std::collections::BTreeSet;

use tidelock_scenario::{Course, Found, Scenario};

use crate::{parse, second};

const FROZEN: &str = "drawn for the shared start";

fn forked(host: &str, rest: &str) -> Scenario {
    let text =
        format!("general: {{ stop_time: 30s }}\nhosts: {{ h: {{ count: 5, {host} }} }}\n{rest}");
    let scenario = parse(&text).unwrap();
    let course = Course { fork: Some(scenario.fork_at(second(2), None)), ..Course::default() };
    assert_eq!(course.fork, course.fork.unwrap().to_string().parse().ok());
    scenario.on_course(course).unwrap()
}

/// Returns how many different worlds twelve seeds give, in all that isn't drawn as a run goes on.
fn variety(scenario: &Scenario) -> usize {
    let of_seed = |seed| {
        let resolved = scenario.resolve(seed, |_| Found::File { executable: true }).unwrap();
        let world = resolved.world();
        let of_host = |host| {
            let plan = world.plan(host);
            let may_be_wiped =
                plan.chaos.rules.iter().any(|rule| {
                    rule.faults.iter().any(|fault| format!("{fault:?}").contains("Wipe"))
                });
            format!(
                "{:?}",
                (
                    &plan.processes,
                    &plan.files,
                    plan.cpu_speed,
                    plan.first_pid,
                    &plan.network,
                    plan.absences.is_empty(),
                    may_be_wiped
                )
            )
        };
        String::from_iter(world.hosts().map(of_host))
    };
    BTreeSet::from_iter((1..=12).map(of_seed)).len()
}

#[test]
fn a_draw_is_each_seeds_own_if_it_is_first_used_after_the_fork_and_else_is_named() {
    let (plain, wipes) = (
        "processes: [{ path: ./a }]",
        "chaos: { may_fail: h, at_most: 1, failures: [wipes], between:",
    );
    let starting =
        |at: &str, keys: &str| format!("processes: [{{ path: ./a, start_time: {at}, {keys} }}]");
    let both =
        "processes: [{ path: ./a, args: '{seed}' }, { path: ./a, start_time: 3s, args: '{seed}' }]";
    for (host, rest, name) in [
        (starting("2s", "args: '{seed}'"), "", None),
        (starting("2s", "environment: { A: '{index+{seed}}' }"), "", None),
        (starting("3s", "args: '{pick:h:2:,:{name}}'"), "", None),
        (plain.into(), &*format!("{wipes} 2s..20s }}"), None),
        (starting("1s", "args: '{seed}'"), "", Some("{seed}")),
        (both.into(), "", Some("{seed}")),
        (
            starting("3s", "args: '{seed}'") + ", files: { /a: { text: '{seed}' } }",
            "",
            Some("{seed}"),
        ),
        (starting("1s", "args: '{pick:h:2:,:{name}}'"), "", Some("{pick")),
        (format!("{plain}, cpu_speed: 1GHz..4GHz"), "", Some("cpu_speed")),
        (format!("{plain}, first_pid: 1000..9000"), "", Some("first_pid")),
        (format!("{plain}, own_nat: [full_cone, symmetric]"), "", Some("own NATs")),
        (
            plain.into(),
            "faults: [{ do: churn, hosts: h, pick: 2, online: 1s..3s, offline: 1s }]",
            Some("churn"),
        ),
    ] {
        let scenario = forked(&host, rest);
        let notices = scenario.shared_by_fork(second(2), None);
        let notice = notices.iter().find(|notice| notice.contains(FROZEN));
        match name {
            None => {
                assert!(notice.is_none() && variety(&scenario) > 3, "{host} {rest}: {notices:?}")
            }
            Some(name) => assert!(
                notice.unwrap().contains(name) && variety(&scenario) == 1,
                "{host} {rest}: {notices:?}"
            ),
        }
    }
    for (rest, name) in
        [(&*format!("{wipes} 1s..20s }}"), "wipe"), ("prepare: [{ run: 'true' }]", "prepare")]
    {
        let notices = forked(plain, rest).shared_by_fork(second(2), None);
        assert!(notices.iter().any(|notice| notice.contains(FROZEN) && notice.contains(name)));
    }
}
