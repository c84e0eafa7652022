//! The absences that churn draws, against their specification.

use tidelock_protocol::world::lifecycle::{Absence, Leaving};
use tidelock_protocol::{Instant, Span};
use tidelock_scenario::Variant;

use super::population::assert_share;
use super::{parse, resolve, second, try_resolve};

const CHURN: &str = "online: { median: 10min, p90: 2h }, offline: 1min..21min, leave: { crash: 70%, stop: 30% }, new_identity: 20%";

fn scenario(general: &str, count: usize, keys: &str) -> String {
    format!(
        "general: {{ {general} }}
hosts: {{ peer: {{ count: {count}, processes: [{{ path: /node }}] }}, router: {{ nat: symmetric }} }}
faults: [{{ do: churn, {keys} }}]"
    )
}

fn absences(text: &str, seed: u64) -> Vec<Vec<Absence>> {
    let resolved = resolve(text, seed);
    assert!(resolved.faults.is_empty() && resolved.listed_faults.is_empty());
    resolved.world().hosts().map(|host| resolved.world().plan(host).absences).collect()
}

#[test]
fn stays_and_absences_have_their_distributions() {
    // The run is so long that it cuts off none of the first three.
    let text = scenario("stop_time: 100d", 30, CHURN);
    let (mut stays, mut all) = (Vec::new(), Vec::new());
    for of_host in (0..60).flat_map(|seed| absences(&text, seed).into_iter().take(30)) {
        let mut arrival = Instant::ZERO;
        for absence in of_host.into_iter().take(3) {
            stays.push(absence.from - std::mem::replace(&mut arrival, absence.until));
            all.push(absence);
        }
    }
    assert_share(&stays, 0.5, |&stay| stay <= Span::from_secs(600));
    assert_share(&stays, 0.9, |&stay| stay <= Span::from_secs(7200));
    assert_share(&all, 0.25, |absence| absence.until - absence.from <= Span::from_secs(360));
    assert_share(&all, 0.7, |absence| absence.leaving == Leaving::Crash);
    assert_share(&all, 0.7 * 0.2, |absence| {
        absence.leaving == Leaving::Crash && absence.renews_identity
    });
}

#[test]
fn a_host_keeps_its_churn_in_every_variant() {
    let whole = absences(&scenario("stop_time: 9h", 20, CHURN), 3);
    assert_eq!(
        absences(&scenario("stop_time: 9h, quiet_period: 1h", 30, CHURN), 3)[..20],
        whole[..20]
    );
    for (short, long) in absences(&scenario("stop_time: 1h", 20, CHURN), 3).iter().zip(&whole) {
        assert_eq!(
            *short,
            Vec::from_iter(long.iter().copied().filter(|absence| absence.from < second(3600)))
        );
    }

    let text =
        scenario("stop_time: 9h", 20, &format!("pick: 30%, {}", CHURN.replace("2h", "20min")));
    let (picked, parsed) = (absences(&text, 3), parse(&text).unwrap());
    assert_eq!(picked.iter().filter(|own| !own.is_empty()).count(), 6);
    let mut variant = Variant::whole(&parsed, 3).unwrap();
    assert!(resolve(&variant.text(), 3).table == resolve(&text, 3).table);
    variant.hosts.truncate(9);
    assert_eq!(absences(&variant.calm().text(), 3), picked[..9]);
}

#[test]
fn what_begins_after_a_fork_is_drawn_from_the_runs_own_seed() {
    let text = scenario(
        "stop_time: 100s, fork: { at: 50s, seed: 9 }",
        20,
        "online: 1s..9s, offline: 1s..9s",
    );
    for (one, other) in absences(&text, 1).iter().zip(&absences(&text, 2)).take(20) {
        let shared = one.partition_point(|absence| absence.from < second(50));
        assert!(shared > 0 && one[..shared] == other[..shared] && one[shared..] != other[shared..]);
    }
}

#[test]
fn hosts_leave_only_between_the_times_and_for_good_by_default() {
    let all =
        absences(&scenario("stop_time: 100s", 1, "online: 10s, offline: 5s, between: 20s..50s"), 1);
    let times = Vec::from_iter(all[0].iter().map(|absence| (absence.from, absence.until)));
    assert_eq!(times, [(second(30), second(35)), (second(45), second(50))]);
    assert_eq!(
        absences(&scenario("stop_time: 100s", 1, "online: 10s"), 1)[0][0].until,
        Instant::NEVER
    );
}

#[test]
fn a_mistake_in_churn_is_named() {
    for (keys, expected) in [
        ("offline: 1s", "add `online`"),
        ("online: 1s, at: 5s", "`at` doesn't go with churn"),
        ("online: 1s, leave: quit", "`quit` is no way to leave"),
        ("online: 1s, grace: 1s", "add `leave: stop`"),
        ("online: 1s, new_identity: 5%", "no host comes back"),
        ("online: 1s, pick: 4", "aren't that many hosts"),
        ("online: 1s, hosts: pear", "did you mean `peer`?"),
        ("online: 0, offline: 0", "more than 10000 times"),
    ] {
        let error =
            try_resolve(&scenario("stop_time: 100s", 3, keys), 1).err().expect(keys).to_string();
        assert!(error.contains(expected), "{error}");
    }
}
