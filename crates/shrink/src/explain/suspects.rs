//! How likely each packet and strike is to be the one that decided a failure, before any trial.
//!
//! A large run has millions of events, and the budget may buy fewer trials than a plain bisection of
//! them needs. So bisection halves the *suspicion* that is left, and not the number of events. A wrong
//! guess here costs a trial or two, and changes no answer that the trials give.
//!
//! Suspicion starts with the data that the failing host sends, and follows it through the network. What
//! a host receives between two of its sends, and the sends that follow, make up a *turn*. A turn passes
//! the suspicion of its arrivals on to its sends. All its arrivals are suspects, since they could race.
//! A turn counts for more on a host whose traffic is mostly suspect, and for less on a busy hub.

use tidelock_protocol::{HostId, Instant};

/// Of a turn's suspicion, this share goes on with its sends.
const PASSED_ON: f64 = 0.7;
/// This share goes to the host's next turn, since an arrival may cut a row of sends in two.
const KEPT: f64 = 0.2;
/// Of all suspicion, this share is spread over all events, wherever they happen.
const SPREAD: f64 = 0.25;
/// In that share, a packet with no data counts this much. Programs seldom notice such packets.
const WEIGHT_WITHOUT_DATA: f64 = 0.1;

/// A packet that is sent, or a strike that begins.
#[derive(Clone, Copy)]
pub struct Event {
    pub at: Instant,
    /// The host that receives the packet or is struck, and when.
    pub host: HostId,
    pub felt_at: Instant,
    pub kind: Kind,
    pub sent: Option<Sent>,
}

/// What names a packet.
#[derive(Clone, Copy)]
pub struct Sent {
    pub source: HostId,
    pub sequence: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Strike,
    Data { source: HostId },
    NoData,
}

#[derive(Clone, Copy)]
pub struct Suspect {
    pub event: Event,
    pub weight: f64,
}

#[derive(Clone, Copy, Default)]
struct Turn {
    arrivals: u32,
    suspicion: f64,
}

/// One host's part in the traffic.
#[derive(Clone, Default)]
struct Timeline {
    sends: Vec<Instant>,
    /// What arrives before each send, and after the last. With no arrivals, the previous turn goes on.
    turns: Vec<Turn>,
    /// How many of the sends have been given their suspicion.
    sent: usize,
    /// The suspicion of the present turn, and that of each of its sends.
    present: f64,
    of_each_send: f64,
}

impl Timeline {
    fn turn_at(&mut self, time: Instant) -> &mut Turn {
        self.turns.resize(self.sends.len() + 1, Turn::default());
        &mut self.turns[self.sends.partition_point(|&sent| sent < time)]
    }

    fn suspicion_per_arrival(&self, extra_arrivals: f64) -> f64 {
        let arrivals: f64 = self.turns.iter().map(|turn| f64::from(turn.arrivals)).sum();
        self.turns.iter().map(|turn| turn.suspicion).sum::<f64>() / (arrivals + extra_arrivals)
    }

    /// The suspicion of the next send. All that arrives before it must have been counted.
    fn send(&mut self) -> f64 {
        if let Some([turn, later @ ..]) = self.turns.get_mut(self.sent..)
            && turn.arrivals > 0
        {
            let sends = 1 + later.iter().take_while(|it| it.arrivals == 0).count();
            turn.suspicion += KEPT * self.present;
            self.present = turn.suspicion;
            self.of_each_send = PASSED_ON * turn.suspicion / sends as f64;
        }
        self.sent += 1;
        self.of_each_send
    }
}

/// `events` are in order of time, and concern so many `hosts`. The weights add up to at most 1.
pub fn weigh(events: &[Event], hosts: usize, failing: Option<HostId>) -> Vec<Suspect> {
    let near = follow(events, hosts, failing);
    let anywhere =
        |event: &Event| if event.kind == Kind::NoData { WEIGHT_WITHOUT_DATA } else { 1.0 };
    let all_near = near.iter().sum::<f64>().max(f64::MIN_POSITIVE);
    let all_anywhere: f64 = events.iter().map(anywhere).sum();
    let suspect = |(&event, near): (&Event, f64)| Suspect {
        event,
        weight: (1.0 - SPREAD) * (near / all_near) + SPREAD * anywhere(&event) / all_anywhere,
    };
    events.iter().zip(near).map(suspect).collect()
}

/// The suspicion that each event gets from the failing host's data.
fn follow(events: &[Event], hosts: usize, failing: Option<HostId>) -> Vec<f64> {
    let mut timelines = vec![Timeline::default(); hosts];
    let data = events.iter().enumerate().filter_map(|(place, event)| match event.kind {
        Kind::Data { source } => Some((place, source, event)),
        _ => None,
    });
    data.clone().for_each(|(_, source, event)| timelines[source.index()].sends.push(event.at));
    for (_, _, event) in data.clone() {
        timelines[event.host.index()].turn_at(event.felt_at).arrivals += 1;
    }
    let data_packets = data.clone().count();
    let mut weights = vec![0.0; events.len()];
    for (place, source, event) in data {
        let passed_on = timelines[source.index()].send();
        let is_own = [source, event.host].map(Some).contains(&failing);
        weights[place] = if is_own { 1.0 } else { passed_on };
        timelines[event.host.index()].turn_at(event.felt_at).suspicion += weights[place];
    }
    // The usual number of arrivals is added, or a host that hardly takes part would count the most.
    let usual_arrivals = 1.0 + (data_packets / hosts) as f64;
    let shares =
        Vec::from_iter(timelines.iter().map(|it| it.suspicion_per_arrival(usual_arrivals)));
    for (weight, event) in weights.iter_mut().zip(events) {
        let turn = timelines[event.host.index()].turn_at(event.felt_at);
        let in_turn = match event.kind {
            Kind::Strike => turn.suspicion,
            // A turn with many arrivals has more room for a race, but each is less likely to be in it.
            Kind::Data { .. } => *weight + turn.suspicion / f64::from(turn.arrivals).sqrt(),
            Kind::NoData => 0.0,
        };
        // Suspicion thins out wherever packets pile up, which is where races are. The root evens that out.
        *weight = in_turn.sqrt() * shares[event.host.index()];
    }
    weights
}

pub fn likeliest(suspects: &[Suspect]) -> Option<&Suspect> {
    suspects.iter().max_by(|left, right| left.weight.total_cmp(&right.weight))
}

/// Where to divide `suspects` into two parts of about equal weight. Events of one time stay together,
/// so there is no such place if all have the same time.
pub fn middle(suspects: &[Suspect]) -> Option<usize> {
    let half = suspects.iter().map(|it| it.weight).sum::<f64>() / 2.0;
    let mut before = 0.0;
    let places = suspects.windows(2).zip(1..).filter_map(|(pair, place)| {
        before += pair[0].weight;
        (pair[0].event.at < pair[1].event.at).then_some(((before - half).abs(), place))
    });
    places.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, place)| place)
}

/// The times that a bisection of `suspects` may try in so many `steps`.
pub fn middles(suspects: &[Suspect], steps: u32) -> Vec<Instant> {
    let Some(middle) = (steps > 0).then(|| middle(suspects)).flatten() else { return Vec::new() };
    let (first, second) = suspects.split_at(middle);
    [middles(first, steps - 1), vec![second[0].event.at], middles(second, steps - 1)].concat()
}

#[cfg(test)]
mod tests {
    use tidelock_protocol::Span;

    use super::*;

    /// Hosts 0 to 99 each send one packet along a path of two relays of their own.
    fn relayed() -> Vec<Event> {
        let hop = |hop: u32, client: u32| {
            let at = Instant::ZERO + Span::from_millis((hop * 1000 + client).into());
            let [source, host] = [hop, hop + 1].map(|it| HostId(it * 100 + client));
            Event {
                at,
                host,
                felt_at: at + Span::from_millis(500),
                kind: Kind::Data { source },
                sent: None,
            }
        };
        (0..200).map(|it| hop(it / 100, it % 100)).collect()
    }

    fn trials_to_find(suspects: &[Suspect], host: HostId) -> u32 {
        let Some(middle) = middle(suspects) else { return 0 };
        let (first, second) = suspects.split_at(middle);
        let part = if first.iter().any(|it| it.event.host == host) { first } else { second };
        1 + trials_to_find(part, host)
    }

    #[test]
    fn a_packet_that_carries_on_the_failing_hosts_data_is_found_sooner_and_no_other_much_later() {
        let suspects = weigh(&relayed(), 300, Some(HostId(37)));
        assert!(trials_to_find(&suspects, HostId(237)) <= 3);
        assert!((100..300).all(|host| trials_to_find(&suspects, HostId(host)) <= 8 + 3));
    }
}
