//! Variants that keep only a random part of the faults.
//!
//! In a real system, to leave out any early fault changes the timing of all that follows, and the failure comes
//! again only by luck. A small cut then needs as much luck as a large one. So these cut much, each in another way.

use std::collections::BTreeSet;

use tidelock_protocol::random::Random;
use tidelock_protocol::{Instant, Span};

use super::simplify::{DELAYS, by_time};
use super::{DrawnFault, Variant};
use crate::document::FaultKind;

/// How many sixteenths are kept.
const OF_FAILURES: [u64; 8] = [16, 16, 12, 8, 8, 4, 2, 1];
const OF_DELAYS: [u64; 8] = [0, 0, 0, 1, 2, 4, 8, 12];

/// The places of faults that make up one strike, such as torn writes and their power cut.
type Incident = Vec<usize>;

impl Variant<'_> {
    /// Each `number` gives another variant. It need not have fewer faults.
    pub fn thinned(&self, number: u64) -> Self {
        let random = &mut Random::new(number, "", "thinning");
        let is_delay = |incident: &Incident| self.is_brief_delay(&self.faults[incident[0]].fault);
        let (delays, failures) = self.incidents().into_iter().partition(is_delay);
        let mut is_kept = vec![false; self.faults.len()];
        for (incidents, shares) in [(failures, OF_FAILURES), (delays, OF_DELAYS)] {
            let share = shares[random.below(shares.len() as u64) as usize];
            choose(incidents, share, random)
                .into_iter()
                .flatten()
                .for_each(|place| is_kept[place] = true);
        }
        let mut variant = self.with_faults(|place, drawn| is_kept[place] || drawn.installs());
        // The pass of a call that set a strike off comes at quite another time once earlier strikes are gone.
        match random.below(4) {
            0 => {}
            1 => variant.faults.iter_mut().for_each(DrawnFault::loosen),
            _ => variant.faults.iter_mut().for_each(DrawnFault::fix_in_time),
        }
        // A shorter run is a cheaper try.
        variant.move_strikes_earlier([0, 2, 3, 4, 4, 4][random.below(6) as usize]);
        if random.below(2) == 0 {
            variant.seed = 1 + random.below(1000);
        }
        variant
    }

    /// Returns the variant with no brief delays, and of the other incidents only the last `count` that begin before
    /// `failed_at`. Those come at fixed times, and as early as chaos could have had them, which makes a cheap try.
    pub fn with_last_incidents(&self, count: usize, failed_at: Instant) -> Self {
        let mut incidents = self.incidents();
        let matters =
            |drawn: &DrawnFault| drawn.start() < failed_at && !self.is_brief_delay(&drawn.fault);
        incidents.retain(|incident| incident.iter().any(|&place| matters(&self.faults[place])));
        let kept = BTreeSet::from_iter(incidents.into_iter().rev().take(count).flatten());
        let mut variant =
            self.with_faults(|place, drawn| kept.contains(&place) || drawn.installs());
        variant.faults.iter_mut().for_each(DrawnFault::fix_in_time);
        variant.move_strikes_earlier(4);
        variant
    }

    /// Moves all the strikes of chaos, and the end, by so many `quarters` of the way to where chaos began. Nothing
    /// moves if some other fault, or a pass that is counted from the start, would be left behind.
    fn move_strikes_earlier(&mut self, quarters: u64) {
        let moves = |drawn: &DrawnFault| !drawn.installs() && !drawn.sets_date();
        let room = |drawn: &DrawnFault| match drawn.chaos_since {
            Some(since) if drawn.fault.nth.is_none() => drawn.fault.start().max(since) - since,
            _ => Span::ZERO,
        };
        let room = self.faults.iter().filter(|drawn| moves(drawn)).map(room).min();
        let by = Span::from_secs(room.unwrap_or_default().as_secs() * quarters / 4);
        for drawn in self.faults.iter_mut().filter(|drawn| by > Span::ZERO && moves(drawn)) {
            for range in [&mut drawn.fault.at, &mut drawn.fault.between].into_iter().flatten() {
                range.low.0 -= by.as_nanos();
                range.high.0 -= by.as_nanos();
            }
            drawn.begins = drawn.begins - by;
            drawn.window = drawn.begins..=drawn.begins;
        }
        self.stop_time = self.stop_time - by;
    }

    /// In order of time.
    fn incidents(&self) -> Vec<Incident> {
        let places =
            Vec::from_iter((0..self.faults.len()).filter(|&place| !self.faults[place].installs()));
        let key = |place: usize| {
            let drawn = &self.faults[place];
            (drawn.start(), drawn.fault.hosts.as_ref().map(|names| &names.0))
        };
        places.chunk_by(|&left, &right| key(left) == key(right)).map(<[_]>::to_vec).collect()
    }
}

impl DrawnFault {
    /// Whether it is a `sync` by which chaos has put an installation on the disk.
    fn installs(&self) -> bool {
        self.fault.kind == FaultKind::Sync && self.chaos_since.is_some()
    }

    fn loosen(&mut self) {
        if let Some(loose) = super::simplify::loosened(self).into_iter().next() {
            self.fault = loose;
        }
    }

    /// A listed fault stays as it is, since it must also strike a fixed program, which may get there at another time.
    fn fix_in_time(&mut self) {
        match self.fault.kind {
            _ if !self.is_of_chaos => {}
            kind if kind != FaultKind::Hold && DELAYS.contains(&kind) => self.loosen(),
            _ => self.fault = by_time(self),
        }
    }
}

/// Returns about so many `sixteenths` of the `incidents`: the last, some in a row, or any, of which later ones
/// are likelier.
fn choose(mut incidents: Vec<Incident>, sixteenths: u64, random: &mut Random) -> Vec<Incident> {
    let all = incidents.len() as u64;
    let count = (all * sixteenths + random.below(16)) / 16;
    incidents.reverse();
    match random.below(3) {
        0 => {}
        1 => incidents.rotate_left(random.below(all) as usize),
        _ => {
            let mut keys = (1..).map(|age: u64| random.below(age << 20));
            incidents.sort_by_cached_key(|_| keys.next());
        }
    }
    incidents.truncate(count as usize);
    incidents
}
