//! The rules for delays, which any machine may inflict on a correct program. Every seed has every
//! kind, each with a scale, a rate and victims of its own. `journal/chaos.md` has the figures.
//!
//! A host's delays form a *row* until it has rested for as long as they took, and no row is longer than `longest_delay`.
//! So a host is delayed for at most half of the time. Each kind strikes a host 32 times, and after that at most once for 100 of its
//! calls (25 for a short transfer), so an idle host costs nothing. A thread that makes 48 idle calls in a row while a sibling is
//! stalled is taken to be waiting for it, and stalls with it.

use std::ops::Range;

use tidelock_protocol::random::Random;
use tidelock_protocol::world::chaos::{Aim, Harm, Rule};
use tidelock_protocol::world::strike::Peers;
use tidelock_protocol::world::{Chance, HostFault};

use super::{Bounds, Epoch, log_uniform};

/// Delays that are shorter than this share of the longest find little, so they are drawn seldom.
const COARSE_SHARE: u64 = 32;
const FINEST_SHARE: u64 = 10_000;
/// For how much of the time a rule delays its victims, in thousandths.
const DUTY: Range<u64> = 50..500;
/// No gap is less than this share of the longest delay, or a rule would spend its budget at once.
const GAP_SHARE: u64 = 50;
/// The same for a strike at a time of its own, which also wakes its host.
const GAP_SHARE_IF_TIMED: u64 = 5;
const EVEN_CHANCE: Chance = Chance(Chance::ALWAYS.0 / 2);

/// The name of its random streams, its aim and its fault.
type Kind = (&'static str, Aim, HostFault);

fn kinds(random: &mut Random) -> [Kind; 10] {
    let peers = if random.below(2) == 0 { Peers::ALL } else { Rule::RECENT_PEER };
    [
        ("pauses", Aim::Time, HostFault::Pause { process: HostFault::ANY_PROCESS }),
        ("stalls", Aim::Sites, HostFault::Stall),
        ("more stalls", Aim::SomeSites { salt: random.draw() as u32 }, HostFault::Stall),
        ("starving", Aim::Sites, HostFault::Starve),
        ("inbound holds", Aim::Time, HostFault::HoldIn),
        ("outbound holds", Aim::Time, HostFault::HoldOut { peers }),
        ("slow syncs", Aim::Syncs, HostFault::Stall),
        ("slow starts", Aim::Starts, HostFault::Stall),
        ("short reads", Aim::Transfers, HostFault::ShortRead { bytes: 0 }),
        ("short writes", Aim::Transfers, HostFault::ShortWrite { bytes: 0 }),
    ]
}

/// Adds the epoch's delays to each host's rules.
pub(super) fn draw(bounds: &Bounds<'_>, epoch: &Epoch, rules: &mut [Vec<Rule>]) {
    for (name, aim, fault) in kinds(&mut epoch.stream("", "kinds")) {
        let random = &mut epoch.stream("", name);
        let (rule, victims) =
            (rule(bounds, epoch, aim, fault, random), Victims::draw(bounds, random));
        for (id, host) in (0..).zip(&bounds.hosts.all) {
            let own = &mut epoch.stream(&host.name, name);
            let seed = own.draw() ^ epoch.luck.unwrap_or(0);
            if victims.include(id, own) {
                rules[id as usize].push(Rule { seed, ..rule.clone() });
            }
        }
    }
}

fn rule(
    bounds: &Bounds<'_>,
    epoch: &Epoch,
    aim: Aim,
    fault: HostFault,
    random: &mut Random,
) -> Rule {
    let (longest, coarse) = (bounds.longest_delay, bounds.longest_delay / COARSE_SHARE);
    let scale = match random.below(5) {
        0 => log_uniform(random, longest / FINEST_SHARE, coarse),
        _ => log_uniform(random, coarse, longest),
    };
    let duty = random.log_uniform(DUTY.start, DUTY.end);
    // A delay lasts from a quarter of the scale to all of it, which is 0.55 of it on average.
    let gap = scale / 1000 * 550 / duty * (1000 - duty);
    let (harm, gap) = match (aim, fault) {
        (Aim::Transfers, _) => (Harm::Nuisance, log_uniform(random, longest / 1000, longest)),
        (_, HostFault::Starve) => (Harm::Nuisance, gap.max(longest / GAP_SHARE_IF_TIMED)),
        (Aim::Time, _) => (Harm::Delay, gap.max(longest / GAP_SHARE_IF_TIMED)),
        _ => (Harm::Delay, gap.max(longest / GAP_SHARE)),
    };
    Rule {
        harm,
        aim,
        faults: vec![fault],
        gap,
        max_chance: EVEN_CHANCE,
        shortest: scale / 4,
        longest: scale,
        from: epoch.time.start,
        until: epoch.time.end,
        over_by: bounds.between.end,
        seed: 0,
        rank: None,
    }
}

enum Victims {
    /// All hosts, or those of one group.
    Within(Range<u32>),
    ThreeInTen,
}

impl Victims {
    fn draw(bounds: &Bounds<'_>, random: &mut Random) -> Self {
        // The order in which the file lists its hosts must change nothing.
        let mut names =
            Vec::from_iter(bounds.document.hosts.0.iter().map(|(name, _)| name.as_str()));
        names.sort_unstable();
        let group = names[random.below(names.len() as u64) as usize];
        match random.below(4) {
            0 => Self::Within(bounds.hosts.named(group)),
            1 => Self::ThreeInTen,
            _ => Self::Within(0..u32::MAX),
        }
    }

    fn include(&self, host: u32, random: &mut Random) -> bool {
        match self {
            Self::Within(ids) => ids.contains(&host),
            Self::ThreeInTen => random.below(10) < 3,
        }
    }
}
