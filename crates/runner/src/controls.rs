//! A *control* is the same run with one thing changed. Here that is one host's disk, which works: a process that gives
//! up after an error of the disk, and ends alike in the control, has not ended for that error.

use tidelock_engine::Error::{Guest, GuestLost, Machine, OverBudget};
use tidelock_protocol::world::World;
use tidelock_protocol::world::lifecycle::GRACE_AFTER_DISK_ERROR;
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::summary::Excuse;
use tidelock_trace::{Draft, HostSummary};

use crate::service::Service;
use crate::{Error, Result};

pub struct Control<'a> {
    pub table: &'a [u8],
    pub until: Instant,
    /// Times from which other controls of the run may begin.
    pub save_at: &'a [Instant],
}

/// Runs a control, and keeps only its events.
pub type Simulate<'a> = dyn FnMut(Control<'_>) -> Result<Draft> + 'a;

/// A guest may do in a control what it never came to in the run, and be too much for the machine.
/// No other control may stand in then: a faster machine would have had this one's answer.
pub fn blame_control(mut error: Error) -> Error {
    if let Error::Engine(Guest(text) | GuestLost(text) | Machine(text) | OverBudget(text)) =
        &mut error
    {
        text.push_str("\nThat was in a control: the seed, run again with one thing changed.");
    }
    error
}

pub fn may_be_needed_for(host: &HostSummary) -> bool {
    let is_recovering = |&place| Service::of(host, place).open_recovery(Instant::NEVER).is_some();
    times_of_giving_up(host).next().is_some()
        || !host.holding_programs.is_empty()
        || host.states.keys().any(is_recovering)
}

fn times_of_giving_up(host: &HostSummary) -> impl Iterator<Item = Instant> {
    let leaders = host.processes.iter().filter_map(|process| process.end.as_ref());
    let ends = leaders.chain(host.descendants.iter().map(|process| &process.end));
    ends.filter(|end| end.excuse == Some(Excuse::GaveUp)).map(|end| end.at)
}

pub struct SoundDisk<'a> {
    /// Makes the table of the run with its chaos written out. Chaos would strike a control in other
    /// places, and then the scenario that `trace scenario` prints could have another verdict.
    write_out: &'a dyn Fn() -> Result<Vec<u8>>,
    table: Option<Vec<u8>>,
    simulate: &'a mut Simulate<'a>,
    /// When each control would begin to differ from the run, in order. It is empty if one control will do.
    departures: Vec<Instant>,
    /// The host, and the beginning of the faults, of the latest control.
    latest: Option<(HostId, Instant)>,
    /// Whether one that was to last for several ends has given no result.
    has_overreached: bool,
}

impl<'a> SoundDisk<'a> {
    pub fn new(
        hosts: &[HostSummary],
        write_out: &'a dyn Fn() -> Result<Vec<u8>>,
        simulate: &'a mut Simulate<'a>,
    ) -> Self {
        let of_host = |host| times_of_giving_up(host).map(move |at| troubles_began(host, at));
        let mut departures = Vec::from_iter(hosts.iter().flat_map(of_host));
        if departures.len() == 1 {
            departures.clear();
        }
        departures.sort_unstable();
        departures.dedup();
        Self { write_out, table: None, simulate, departures, latest: None, has_overreached: false }
    }

    /// Runs the control for the first of the `ends` of `host`, which are in order. Returns it, and for how
    /// many of them it has the answer. It stops there, since it may be costly to go on, or give no result.
    ///
    /// A fault's first control is as short as can be. A later one lasts for the ends up to twice as
    /// long after the fault, so that many ends need few controls.
    pub fn run(
        &mut self,
        host: HostId,
        summary: &HostSummary,
        ends: &[Instant],
    ) -> Result<(Draft, usize)> {
        let (first, since) = (ends[0], troubles_began(summary, ends[0]));
        let is_first = self.latest.replace((host, since)) != Some((host, since));
        let horizon = match is_first || self.has_overreached {
            true => first,
            false => first + (first - since) + GRACE_AFTER_DISK_ERROR,
        };
        let table = match &mut self.table {
            Some(table) => table,
            none => none.insert((self.write_out)()?),
        };
        let world = World::new(table).expect("the builder wrote it");
        let needs = |end: Instant| world.stop_time().min(end + GRACE_AFTER_DISK_ERROR);
        let shares_it = |&&end: &&Instant| {
            needs(end) <= needs(horizon) && troubles_began(summary, end) == since
        };
        let answered = ends.iter().take_while(shares_it).count();
        let stop_time = needs(ends[answered - 1]);
        let save_at = &self.departures[..self.departures.partition_point(|&at| at <= since)];
        match (self.simulate)(Control {
            table: &world.with_sound_disk(host, since),
            until: stop_time,
            save_at,
        }) {
            // A shorter one has all that the first end needs, so a faster machine has the same answer.
            Err(Error::Engine(Guest(_) | GuestLost(_) | Machine(_) | OverBudget(_)))
                if stop_time > needs(first) =>
            {
                self.has_overreached = true;
                self.run(host, summary, ends)
            }
            control => Ok((control?, answered)),
        }
    }
}

/// When the faults began whose errors may excuse an end `at` that time.
fn troubles_began(summary: &HostSummary, at: Instant) -> Instant {
    let mut faults = summary.faults_in_force.iter();
    let first =
        faults.find(|time| time.start <= at && at <= time.end.min(at) + GRACE_AFTER_DISK_ERROR);
    first.map_or(Instant::ZERO, |time| time.start)
}
