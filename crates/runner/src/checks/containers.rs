//! Where hosts differ from the containers that they stand for: they have copies of a shared volume, and all reach
//! each other. A run in which that has mattered is stopped by name, as of the moment at which it first did.

use std::collections::BTreeMap;

use tidelock_protocol::world::World;
use tidelock_protocol::world::container::{Look, SharedChange, SharedUse};
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Failure, HostSummary};

/// Python's cache, which a program does the same with as without.
const CACHE: &str = "__pycache__";

/// Returns the earliest such named error.
pub fn first_difference(
    world: World<'_>,
    hosts: &[HostSummary],
    run_end: Instant,
) -> Option<Failure> {
    missed_change(world, hosts).or_else(|| crossed_networks(world, hosts, run_end))
}

/// One host's use of a path in one of its copies.
struct Use {
    at: Instant,
    host: HostId,
    place: u32,
    usage: SharedUse,
    /// The number of a change that the others were told of, and what it was.
    told: Option<(u64, SharedChange)>,
}

/// When each copy, by its host and place, repeated each change, by its host and number.
type Hearings = BTreeMap<((HostId, u32), (HostId, u64)), Instant>;

impl Use {
    fn is_of_same_copy(&self, other: &Self) -> bool {
        (self.host, self.place) == (other.host, other.place)
    }

    /// Returns when this look would first have met the `other` use, if their copies were one. The path has `all` these.
    fn misses(&self, other: &Self, all: &[Self], hearings: &Hearings) -> Option<Instant> {
        use SharedUse::{Changed, Created, Diverged, Permitted, Seen};
        let Seen { look, first, last } = self.usage else { return None };
        let has_done_the_same = || {
            all.iter()
                .any(|own| own.is_of_same_copy(self) && own.usage == other.usage && own.at <= first)
        };
        let has_heard = || {
            other.told.is_some_and(|(number, change)| {
                let heard = hearings.get(&((self.host, self.place), (other.host, number)));
                (look, change) != (Look::Contents, SharedChange::Appended)
                    && heard.is_some_and(|&at| at < first)
            })
        };
        let since = match (look, other.usage) {
            (Look::Opening { .. } | Look::Lock { .. } | Look::Standstill, Diverged) => None,
            (_, Diverged) => self.is_of_same_copy(other).then_some(other.at),
            _ if self.is_of_same_copy(other) => None,
            // What the others are told of moves their times too.
            (Look::Standstill, Changed) if other.told.is_none() && first < other.at => {
                return Some(last).filter(|&last| other.at < last);
            }
            (Look::Standstill, _) => None,
            (
                Look::Lock { is_exclusive },
                Seen { look: Look::Lock { is_exclusive: excludes }, first: from, last: to },
            ) => ((is_exclusive || excludes) && first <= to).then_some(from),
            (Look::Lock { .. }, _) | (_, Seen { .. }) => None,
            (Look::Opening { .. }, Changed) | (Look::Contents | Look::Status, Created { .. }) => {
                None
            }
            (Look::Opening { uid }, Created { uid: owner }) if [0, owner].contains(&uid) => None,
            _ if other.at > last || has_heard() => None,
            (_, Permitted { .. }) if has_done_the_same() => None,
            _ => Some(other.at),
        };
        since.filter(|&since| since <= last).map(|since| since.max(first))
    }
}

/// Returns the uses by the volume's name and the path in it. A new name is also a use of its directory's list,
/// and any other change one of all its directory's files, which a watch looks at.
fn uses_by_path(world: World<'_>, hosts: &[HostSummary]) -> BTreeMap<String, Vec<Use>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (host, summary) in world.hosts().zip(hosts).filter(|(_, own)| !own.shared_uses.is_empty()) {
        let files = world.plan(host).files;
        for &(at, place, ref path, usage) in &summary.shared_uses {
            let (usage, told) = match usage {
                SharedUse::Heard { .. } => continue,
                SharedUse::Told { number, change } => (change.unheard(), Some((number, change))),
                _ => (usage, None),
            };
            let volume = files.get(place as usize).and_then(|file| file.shared.as_deref());
            let path = format!("{}{}", volume.unwrap_or_default(), String::from_utf8_lossy(path));
            let of_directory = path.rfind('/').and_then(|end| match usage {
                SharedUse::Seen { .. } => None,
                SharedUse::Diverged => Some((path[..=end].to_owned(), usage)),
                SharedUse::Named | SharedUse::Created { .. } => {
                    Some((path[..=end].to_owned(), SharedUse::Changed))
                }
                _ => Some((format!("{}/", &path[..=end]), SharedUse::Changed)),
            });
            if !path.contains(CACHE) {
                for (key, usage) in of_directory.into_iter().chain([(path, usage)]) {
                    all.entry(key).or_default().push(Use { at, host, place, usage, told });
                }
            }
        }
    }
    all
}

fn hearings(world: World<'_>, hosts: &[HostSummary]) -> Hearings {
    let of_hosts = world.hosts().zip(hosts).flat_map(|(host, summary)| {
        summary.shared_uses.iter().filter_map(move |&(at, place, _, usage)| match usage {
            SharedUse::Heard { source, number } => Some((((host, place), (source, number)), at)),
            _ => None,
        })
    });
    of_hosts.collect()
}

fn missed_change(world: World<'_>, hosts: &[HostSummary]) -> Option<Failure> {
    let (all, hearings) = (uses_by_path(world, hosts), &hearings(world, hosts));
    let misses = all.iter().flat_map(|(path, uses)| {
        let looks = uses.iter().filter(|own| matches!(own.usage, SharedUse::Seen { .. }));
        let pairs = looks.flat_map(move |own| uses.iter().map(move |other| (own, other)));
        pairs.filter_map(move |(own, other)| {
            Some((own.misses(other, uses, hearings)?, path, own.host, other.host))
        })
    });
    let (at, path, reader, writer) = misses.min()?;
    let cause = if reader == writer {
        "where its copy is not as the volume itself would be".into()
    } else {
        format!("which {} has changed or locked in a copy of its own", world.name(writer))
    };
    let (volume, reader) = (path.split('/').next()?, world.name(reader));
    let signature = format!("SharedVolume: {volume}");
    let text = format!(
        "{signature}\n{reader} looks at {}, {cause}.\n\
         If that doesn't matter, remove `shared` or `watched` from those `files`. Otherwise prepare them beforehand, and bind them.",
        path.replace("//", "/*").escape_debug()
    );
    Some(Failure::new(Some(reader.into()), Some(at), text, signature))
}

/// A summary doesn't have the time at which two hosts first talked.
fn crossed_networks(world: World<'_>, hosts: &[HostSummary], run_end: Instant) -> Option<Failure> {
    let networks_of = |host| {
        let containers =
            world.plan(host).processes.into_iter().filter_map(|own| own.lifecycle.container);
        let networks = Vec::from_iter(containers.flat_map(|container| container.networks));
        (!networks.is_empty()).then_some((host, networks))
    };
    let members = Vec::from_iter(world.hosts().filter_map(networks_of));
    let sends = |from: &HostId, to| hosts[from.index()].destinations.contains(to);
    let mut pairs = members.iter().flat_map(|one| members.iter().map(move |other| (one, other)));
    let ((one, _), (other, _)) = pairs.find(|((one, ours), (other, theirs))| {
        sends(one, other) && sends(other, one) && ours.iter().all(|name| !theirs.contains(name))
    })?;
    let (one, other) = (world.name(*one), world.name(*other));
    let signature =
        String::from("SeparateNetworks: containers with no network in common have talked");
    let text = format!(
        "{signature}\nThey are {one} and {other}. If that is meant, remove their `networks`."
    );
    Some(Failure::new(Some(one.into()), Some(run_end), text, signature))
}
