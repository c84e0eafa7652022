//! The rules by which a host draws its own strikes, as the scenario drew them for a seed.
//!
//! A rule's strikes depend only on the rule and on the host's past. In particular they don't depend
//! on `until`, so a branch can cut a rule short and leave all that came before as it was.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::strike::Peers;
use super::{Chance, HostFault};
use crate::{Instant, Span};

/// A strike comes this soon after the line that sets it off.
pub const DELAY_AFTER_LINE: core::ops::Range<Span> = Span::from_micros(200)..Span::from_millis(500);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChaosPlan {
    /// How rare a call site or a kind of line is counts from here, which leaves out programs' starts.
    pub since: Instant,
    /// Nothing is struck before this barrier opens.
    pub after_barrier: Option<u32>,
    /// Nor while a process of the host has started, and has yet to show its first sign of readiness.
    pub spares_first_starts: bool,
    /// With that: nor while a step is under way for which such a process waits.
    pub spares_first_steps: bool,
    /// Given if the host may fail: when chaos begins, and when it is over. What the host has
    /// installed by the time that it can first be struck is put on its disk.
    pub syncs_installation: Option<(Instant, Instant)>,
    /// The longest that one delay may last, or a series of delays with little time between them.
    pub longest_delay: Span,
    /// No row of outages lasts longer. It is `None` for a run from before that limit.
    pub longest_outage: Option<Span>,
    pub restarts: Option<RestartLimit>,
    /// In order of `from`.
    pub rules: Vec<Rule>,
}

/// How many strikes of all rules together may have the host's programs start again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartLimit {
    /// So many from [`ChaosPlan::since`] on,
    pub at_first: u64,
    /// and one more each time that this has passed. It is not zero.
    pub interval: Span,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rule {
    pub harm: Harm,
    pub aim: Aim,
    /// What one strike does: several faults if a partition has peers with scattered ids. The host
    /// fills in [`HostFault::ANY_PROCESS`] and [`Rule::RECENT_PEER`], and draws which connection
    /// or file each strike hits.
    pub faults: Vec<HostFault>,
    /// The mean time from the end of one strike to the next.
    pub gap: Span,
    /// The greatest chance of a strike at any one call or line, or in any one start.
    pub max_chance: Chance,
    /// A strike's length is drawn between these, log-uniformly.
    pub shortest: Span,
    pub longest: Span,
    /// Strikes begin within `from..until`, and end by `over_by`. If that is never, they stay.
    pub from: Instant,
    pub until: Instant,
    pub over_by: Instant,
    pub seed: u64,
    /// If this is given, the rule strikes only on the host that has this rank.
    pub rank: Option<Rank>,
}

/// A place among the members of a group, in order of how many packets each has sent to the others.
///
/// Each member gets every member's count from a [survey](HostFault::Survey), and no member has a rank
/// until it has all the counts. So no two members can have the same rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rank {
    /// The *hub*, which has sent the most, has place 0.
    pub place: u32,
    /// When the survey ended.
    pub surveyed_at: Instant,
    /// The lowest id of a member.
    pub first: u32,
    /// Bit N is set if the host with the id `first + N` is a member.
    pub members: u32,
    /// Decides the order of members with equal counts.
    pub salt: u32,
}

impl Rule {
    /// Stands for the host to which the latest packet went.
    pub const RECENT_PEER: Peers = Peers { first: 0, end: 0 };
}

/// What limits a rule's strikes, besides the rule itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Harm {
    /// They keep nothing waiting, or their host has the right to fail. Only one that cuts it off is limited, as a failure's part.
    Nuisance,
    /// All of a host's delays together keep to [`ChaosPlan::longest_delay`].
    Delay,
    /// A host has one at a time, and a row of them keeps to [`ChaosPlan::longest_outage`].
    Failure,
}

/// Where a rule strikes. Each call site or kind of line gets an equal share of the strikes, however
/// often it occurs, so that rare ones are favoured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aim {
    /// At random times.
    Time,
    /// At `from`, and never again.
    Once,
    /// Before any call, and when a blocked one wakes.
    Sites,
    /// The same for a quarter of the sites, which the salt picks alike on all hosts.
    SomeSites { salt: u32 },
    /// Before and after syncs.
    Syncs,
    /// Before and after syncs, renames, truncations and removals.
    Storage,
    /// At calls that change files, soon after a process has been started again.
    Recovery,
    /// At the first site of a program.
    Starts,
    /// Soon after a line of output.
    Lines,
    /// At TCP reads or writes that Linux could cut short.
    Transfers,
    /// At one step of each restart of a process. Every step of a start is as likely as the next.
    Step(Steps),
}

/// The steps of a start that a rule chooses from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Steps {
    All,
    /// Those that write, sync, rename, truncate or remove.
    Changes,
}

/// Only so much of a line says what kind it is.
pub const LINE_HEAD_BYTES: usize = 256;

/// What lines of one kind have in common: their words, without those that have digits in them.
pub fn words_of(line: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let head = &line[..line.len().min(LINE_HEAD_BYTES)];
    let words = head.split(|byte| !byte.is_ascii_alphanumeric());
    words.filter(|word| word.len() > 1 && word.iter().all(u8::is_ascii_alphabetic))
}
