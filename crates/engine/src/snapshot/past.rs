//! Lets one snapshot serve all the runs that have the same past, whatever their futures are.
//!
//! [`past_of`] leaves out of a table what no host can have looked at by some time, and `Kernel::adopt` renews
//! whatever a host has copied from those parts. The two must agree. Any field that is not named here counts as
//! past, so a new one can only make snapshots serve fewer runs. But code that looks ahead in one of the
//! lists that are cut short here must add what it learns to [`foreknowledge`].

use tidelock_protocol::counted::Metering;
use tidelock_protocol::world::chaos::{Aim, DELAY_AFTER_LINE, Rule};
use tidelock_protocol::world::strike::{Site, Trigger, TriggeredFault};
use tidelock_protocol::world::{HostPlan, World};
use tidelock_protocol::{Instant, Span};

/// Returns bytes that are equal for two worlds only if their runs are the same before `at`.
pub fn past_of(world: World<'_>, at: Instant) -> Vec<u8> {
    let (mut bytes, mut links_until) = (Vec::new(), Instant::ZERO);
    for host in world.hosts() {
        let mut plan = world.plan(host);
        let is_before_fork = plan.fork.is_some_and(|fork| at <= fork.at);
        // Faults that count from readiness can only come later than their times say.
        let are_faults_unknown = is_before_fork && world.fault_origin().is_none();
        if !are_faults_unknown {
            let new = world.new_link(host).filter(|_| !is_before_fork);
            let links = new.map(|new| (Instant::ZERO, new.link)).into_iter();
            // Until the run has decided when its faults begin, any of them may hold from its own time on.
            let earliest = world.with_faults_from(world.fault_origin().unwrap_or(Instant::ZERO));
            let links =
                links.chain(earliest.timeline(host).map(|change| (change.since, change.link)));
            links_until =
                links_until.max(tidelock_net::booked_until(plan.network.queue, links, at));
        }
        bytes.extend(foreknowledge(&plan));
        plan.faults.retain(|timed| timed.at < at && !are_faults_unknown);
        cut_triggers(&mut plan.triggered, at);
        cut_rules(&mut plan.chaos.rules, at);
        plan.absences.retain(|absence| absence.from < at);
        plan.reseeds.retain(|reseed| reseed.at < at);
        plan.sound_disk_from.take_if(|from| *from >= at);
        plan.calm_from.take_if(|from| *from >= at);
        if let Metering::From(_) = plan.metering {
            // It is only a hint, which no program can notice.
            plan.metering = Metering::default();
        }
        match &mut plan.fork {
            Some(fork) if is_before_fork => {
                fork.seed_after = 0;
                // The supervisor wakes for the fork, and only then looks at what is due later.
                for process in plan.processes.iter_mut().filter(|process| process.start >= fork.at)
                {
                    process.start = fork.at;
                    process.arguments.clear();
                    process.environment.clear();
                }
            }
            _ => bytes.extend(world.seed().to_le_bytes()),
        }
        bytes.extend(plan.encode());
    }
    bytes.extend(world.outline(links_until));
    bytes
}

/// What a host takes from faults that are still to come.
fn foreknowledge(plan: &HostPlan) -> impl Iterator<Item = u8> + use<> {
    let answers = [plan.may_lose_power(), plan.must_follow_device(), plan.chaos.rules.is_empty()];
    // These decide which passes a host counts from its start.
    let has_site = |test: fn(&Site) -> bool| {
        plan.triggered
            .iter()
            .any(|fault| matches!(&fault.trigger, Trigger::Call(site) if test(site)))
    };
    let passes = [plan.triggered.is_empty(), has_site(Site::is_short), has_site(Site::is_return)];
    answers.into_iter().chain(passes).map(u8::from)
}

/// Leaves only what can bear on a host before `at`.
fn cut_rules(rules: &mut Vec<Rule>, at: Instant) {
    rules.retain(|rule| rule.from < at);
    for rule in rules {
        let looks_ahead = if rule.aim == Aim::Lines { DELAY_AFTER_LINE.end } else { Span::ZERO };
        rule.until = rule.until.min(at + looks_ahead);
    }
}

/// Leaves only what can bear on a host before `at`. Those that are left keep their places.
fn cut_triggers(planned: &mut Vec<TriggeredFault>, at: Instant) {
    let is_unseen = |fault: &mut TriggeredFault| {
        fault.from >= at && fault.nth.is_none() && matches!(fault.trigger, Trigger::Call(_))
    };
    while planned.pop_if(is_unseen).is_some() {}
    planned.iter_mut().for_each(|fault| fault.until = fault.until.min(at));
}
