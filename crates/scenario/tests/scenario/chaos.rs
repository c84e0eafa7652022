//! The rules of failures, over more seeds than could be run.

use std::collections::BTreeSet;

use tidelock_protocol::world::HostFault;
use tidelock_protocol::world::chaos::{Aim, Harm, Rule};
use tidelock_protocol::{Instant, Span};

use crate::{plan, resolve, second};

const SEEDS: u64 = 300;
const EVERYTHING: &str = "also: [damage, wipes, memory], may_stay: true";

/// The rules of five hosts that may fail and a sixth that may not, each with its host, less the delays.
fn failures(settings: &str, seed: u64) -> Vec<(usize, Rule)> {
    let rules = |settings: &str| {
        let text = format!(
            "general: {{ stop_time: 100s, quiet_period: 20s }}
hosts: {{ h: {{ count: 6, execution: counted, processes: [{{ path: ./a }}] }} }}
chaos: {{ {settings} }}"
        );
        let resolved = resolve(&text, seed);
        let of_host = |host| plan(resolved.world(), &format!("h{host}")).chaos.rules;
        Vec::from_iter(
            (0..6).flat_map(|host| of_host(host).into_iter().map(move |rule| (host, rule))),
        )
    };
    let branches = settings.find("branches").map_or("", |place| &settings[place..]);
    let (delays, mut all) =
        (rules(branches), rules(&format!("may_fail: h0 h1 h2 h3 h4, {settings}")));
    all.retain(|rule| !delays.contains(rule));
    all
}

/// A survey harms nobody, and all members have it at once.
fn harms(settings: &str, seed: u64) -> Vec<(usize, Rule)> {
    let mut all = failures(settings, seed);
    all.retain(|(_, rule)| !matches!(rule.faults[..], [HostFault::Survey { .. }]));
    all
}

/// The names of the faults that any seed draws.
fn kinds(settings: &str) -> String {
    let faults =
        (0..SEEDS).flat_map(|seed| harms(settings, seed)).flat_map(|(_, rule)| rule.faults);
    let name = |fault| format!("{fault:?}").split([' ', '(']).next().unwrap().to_owned();
    Vec::from_iter(BTreeSet::from_iter(faults.map(name))).join(" ")
}

#[test]
fn presets_choose_the_kinds_and_nothing_is_lost_unless_offered() {
    let usual = "ClockJump ClockSkew Clog Crash Disk DnsFailure DropCache Evict Firewall FlakyDisk \
        GracefulRestart HoldIn HoldOut HungDisk Impair Kill Pause Repair Reset SlowDisk Throttle";
    for (settings, expected) in [
        ("", usual),
        ("failures: []", ""),
        ("failures: [network]", "Clog DnsFailure Firewall HoldIn HoldOut Impair Reset"),
        ("failures: [network], without: [hold, link, reset]", "DnsFailure Firewall"),
        ("failures: [crashes]", "Crash Disk Kill"),
        ("failures: [disks]", "Disk DropCache Evict FlakyDisk HungDisk Repair SlowDisk"),
        (
            "failures: [disks], without: [disk_full, io_error, failed_sync, evict]",
            "HungDisk SlowDisk",
        ),
        ("failures: [restarts], also: [damage]", "Damage GracefulRestart"),
        ("failures: [wipes, memory]", "OomKill Wipe"),
    ] {
        assert_eq!(kinds(settings), expected, "{settings}");
    }
}

#[test]
fn at_most_two_hosts_are_failing_at_once_and_the_same_two_lose_data_through_all_branches() {
    for seed in 0..SEEDS {
        let rules = harms(&format!("{EVERYTHING}, branches: ['20s:{}', '50s:7']", seed + 1), seed);
        // All members have the rules of a rank, and only one can have that rank.
        let victim = |(host, rule): &(usize, Rule)| {
            rule.rank.map(|rank| (rank.surveyed_at, rank.salt, rank.place)).ok_or(*host)
        };
        let hosts = |is_wanted: &dyn Fn(&Rule) -> bool| {
            BTreeSet::from_iter(rules.iter().filter(|(_, rule)| is_wanted(rule)).map(victim))
        };
        for (host, rule) in &rules {
            assert!(*host < 5 && rule.longest <= Span::from_secs(10), "{seed}: {rule:?}");
            assert!(rule.over_by <= second(80) || rule.over_by == Instant::NEVER);
            assert!(
                hosts(&|other| (other.from..other.over_by).contains(&rule.from)).len() <= 2,
                "{seed}"
            );
            if let [HostFault::GracefulRestart { grace, .. }] = rule.faults[..] {
                assert!(
                    rule.until + grace <= rule.over_by + Span::from_nanos(1),
                    "{seed}: {rule:?}"
                );
            }
        }
        let loses_data =
            |fault: &_| matches!(fault, HostFault::Damage { .. } | HostFault::Wipe { .. });
        let fragile = hosts(&|rule| rule.faults.iter().any(loses_data));
        assert!(fragile.len() <= 2 && fragile.iter().all(Result::is_err), "{seed}");
    }
}

#[test]
fn a_branch_only_cuts_the_rules_before_it_short() {
    for seed in 0..SEEDS {
        let at = 1 + seed % 85;
        let past = |branches: &str| {
            let mut rules = failures(&format!("{EVERYTHING}, branches: [{branches}]"), seed);
            rules.retain(|(_, rule)| rule.from < second(at));
            rules.iter_mut().for_each(|(_, rule)| rule.until = rule.until.min(second(at)));
            rules
        };
        assert_eq!(past(""), past(&format!("'{at}s:9'")), "{seed}");
        assert_eq!(past(""), past(&format!("'{at}s:calm'")), "{seed}");
    }
}

#[test]
fn failures_overlap_flap_fill_an_outage_end_unevenly_and_stay_only_if_they_may() {
    let share = |settings, has: fn(&[(usize, Rule)], usize, &Rule) -> bool| {
        let seeds = (0..SEEDS).map(|seed| harms(settings, seed));
        let count =
            seeds.filter(|all| all.iter().any(|(host, rule)| has(all, *host, rule))).count();
        100 * count as u64 / SEEDS
    };
    let overlap = share("", |_, _, rule| rule.harm == Harm::Nuisance);
    let flap = share("", |_, _, rule| {
        rule.until == rule.over_by && rule.from + rule.longest * 10 < rule.until
    });
    let whole = share("", |_, _, rule| rule.shortest == Span::from_secs(10));
    let uneven = share("", |all, host, rule| {
        let is_single = |rule: &Rule| (rule.harm, rule.aim) == (Harm::Failure, Aim::Once);
        let mut fellows =
            all.iter().filter(|(other, fellow)| *other != host && fellow.from == rule.from);
        is_single(rule)
            && fellows.any(|(_, fellow)| is_single(fellow) && fellow.longest < rule.shortest)
    });
    assert!([overlap, flap, whole, uneven].iter().all(|&percent| percent > 20));
    let stays = |_: &[(usize, Rule)], _, rule: &Rule| rule.over_by == Instant::NEVER;
    assert_eq!(share("", stays), 0);
    assert!((35..65).contains(&share("may_stay: true", stays)));
}

#[test]
fn the_faults_of_a_rule_do_not_grow_with_the_group() {
    let most_in_a_rule = |count: usize| {
        let text = format!(
            "general: {{ stop_time: 20s }}
hosts: {{ h: {{ count: {count}, processes: [{{ path: ./a }}] }} }}
chaos: {{ may_fail: h, also: [wipes] }}"
        );
        let of_seed = |seed| {
            let resolved = resolve(&text, seed);
            let rules =
                (0..20).flat_map(|host| plan(resolved.world(), &format!("h{host}")).chaos.rules);
            rules.map(|rule| rule.faults.len()).max().unwrap_or(0)
        };
        (0..16).map(of_seed).max().unwrap()
    };
    // A set has up to about sixteen runs of ids, and a hold takes two faults for each.
    for most in [100, 1000].map(most_in_a_rule) {
        assert!((5..=40).contains(&most), "{most}");
    }
}
