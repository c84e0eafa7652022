//! The draws that are made once for a whole run. A [fork](crate::Fork) freezes each, so that all its seeds have the same,
//! unless the draw is first used after the fork. Only [`Scenario::seed_of`] gives such a draw its seed, so
//! none can be frozen without a name for the notice.

use serde_json::json;
use tidelock_protocol::Instant;
use tidelock_protocol::world::network::PortAssignment;

use crate::document::Process;
use crate::sharing::{Start, earliest_start};
use crate::{Fork, Scenario, chaos, files};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Draw {
    SeedPlaceholder,
    PickPlaceholder,
    /// The hosts that chaos may wipe or damage.
    Fragile,
    Churners,
    Prepared,
    /// Regions, nodes, versions, own NATs and IPv6.
    Population,
    /// Processors' speeds, first process ids, and the ports that NATs draw.
    Machines,
}

impl Draw {
    const ALL: [Self; 7] = [
        Self::SeedPlaceholder,
        Self::PickPlaceholder,
        Self::Fragile,
        Self::Churners,
        Self::Prepared,
        Self::Population,
        Self::Machines,
    ];

    fn name(self) -> &'static str {
        match self {
            Self::SeedPlaceholder => "`{seed}`",
            Self::PickPlaceholder => "`{pick:…}`",
            Self::Fragile => "the hosts that chaos may wipe or damage",
            Self::Churners => "the hosts that churn picks",
            Self::Prepared => "the files of `prepare`",
            Self::Population => "the hosts' places, versions, own NATs and IPv6",
            Self::Machines => "`cpu_speed`, `first_pid` and NATs' random ports",
        }
    }

    /// How the draw begins in a text, if it is a placeholder.
    fn placeholder(self) -> Option<&'static str> {
        match self {
            Self::SeedPlaceholder => Some("{seed}"),
            Self::PickPlaceholder => Some("{pick:"),
            _ => None,
        }
    }

    fn uses_in(self, text: &str) -> usize {
        self.placeholder().map_or(0, |start| text.matches(start).count())
    }

    fn uses_by(self, process: &Process) -> usize {
        self.uses_in(&json!([process.args, process.environment]).to_string())
    }
}

impl Fork {
    pub(crate) fn leaves_to_seeds(self, draw: Draw) -> bool {
        match draw {
            Draw::SeedPlaceholder => self.own_seed,
            Draw::PickPlaceholder => self.own_picks,
            Draw::Fragile => self.own_victims,
            Draw::Churners | Draw::Prepared | Draw::Population | Draw::Machines => false,
        }
    }

    /// Whether the command of `process` differs between seeds, so that it may not start before the fork.
    pub(crate) fn holds_back(self, process: &Process) -> bool {
        Draw::ALL.into_iter().any(|draw| self.leaves_to_seeds(draw) && draw.uses_by(process) > 0)
    }
}

impl Scenario {
    /// Returns the seed from which the run of `seed` makes that `draw`.
    pub(crate) fn seed_of(&self, draw: Draw, seed: u64) -> u64 {
        self.fork().filter(|fork| !fork.leaves_to_seeds(draw)).map_or(seed, |fork| fork.seed)
    }

    /// Returns the fork `at` that time, which leaves to each seed the draws that are first used after it.
    /// `start` is the shared run's, up to that time at least. Without it, this goes by the scenario alone.
    pub fn fork_at(&self, at: Instant, start: Option<&Start>) -> Fork {
        let is_late = |draw| self.makes(draw) && self.is_first_used_after(draw, at, start);
        Fork {
            own_seed: is_late(Draw::SeedPlaceholder),
            own_picks: is_late(Draw::PickPlaceholder),
            own_victims: is_late(Draw::Fragile),
            ..Fork::new(at, self.seed())
        }
    }

    /// Whether the shared run could show that a fork `at` that time need freeze less than the scenario alone shows.
    pub fn could_start_spare_draws(&self, at: Instant) -> bool {
        self.fork_at(at, None) != self.fork_at(at, Some(&Start::default()))
    }

    /// Returns the draws that this scenario makes, and that all seeds of `fork` share.
    pub(crate) fn frozen_by(&self, fork: Fork) -> impl Iterator<Item = Draw> {
        Draw::ALL.into_iter().filter(move |&draw| !fork.leaves_to_seeds(draw) && self.makes(draw))
    }

    pub(crate) fn notice_of_frozen(&self, fork: Fork) -> Option<String> {
        let names = Vec::from_iter(self.frozen_by(fork).map(Draw::name));
        (!names.is_empty()).then(|| {
            format!(
                "these are drawn for the shared start, and so are the same in all seeds: {}",
                names.join("; ")
            )
        })
    }

    /// Whether two seeds can differ by that `draw`.
    pub(crate) fn makes(&self, draw: Draw) -> bool {
        let document = &self.document;
        match draw {
            Draw::SeedPlaceholder | Draw::PickPlaceholder => {
                self.any_text(|text| draw.uses_in(text) > 0)
            }
            Draw::Fragile => chaos::may_lose_data(self),
            Draw::Churners => document.churn.iter().any(|churn| churn.pick.is_some()),
            Draw::Prepared => !document.prepare.is_empty(),
            Draw::Population => self.has_drawn_population(),
            Draw::Machines => {
                let mut nats = self.network.plans.iter().filter_map(|plan| plan.nat.as_ref());
                nats.any(|nat| nat.ports == PortAssignment::Random)
                    || document.all_settings().any(|given| {
                        given.cpu_speed.is_some_and(|speed| speed.low != speed.high)
                            || given.first_pid.is_some_and(|first| first.low != first.high)
                    })
            }
        }
    }

    fn is_first_used_after(&self, draw: Draw, at: Instant, start: Option<&Start>) -> bool {
        if draw == Draw::Fragile {
            return !self.may_have_chaos_before(at, start);
        }
        // A server and its later clients may agree on a value, so all uses get one seed.
        let mut users = self.members().filter(|(_, process)| draw.uses_by(process) > 0);
        self.is_only_in_commands(draw)
            && users.all(|(member, process)| {
                let waits = process.after.is_some()
                    && start.is_some_and(|start| {
                        start.started.get(&member).is_none_or(|&began| began >= at)
                    });
                waits || earliest_start(process) >= at
            })
    }

    /// Whether nothing has that placeholder but the arguments and the variables of processes.
    fn is_only_in_commands(&self, draw: Draw) -> bool {
        let document = &self.document;
        let all = json!([
            document.hosts,
            document.host_option_defaults,
            document.prepare,
            document.dns,
            document.faults,
            document.measures,
            document.checks,
        ]);
        let processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
        let mut templates =
            files::all_written(document).filter_map(|(_, file)| file.template.as_ref());
        draw.uses_in(&all.to_string())
            == processes.map(|process| draw.uses_by(process)).sum::<usize>()
            && templates.all(|name| {
                draw.uses_in(&String::from_utf8_lossy(&self.side_files[&name.value])) == 0
            })
    }
}
