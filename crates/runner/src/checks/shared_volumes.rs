//! Whether a host has looked at something in its copy of a shared volume that the volume itself would not have had.
//!
//! A copy gets new folders, empty files, owners, modes, mount points and the sizes of appends after one latency, so sharers start
//! 17 ms apart. Contents come in views. A view leaves out a path that two services have changed, sockets, pipes, hard links,
//! extended attributes, mapped files, and what exceeds 128 MiB for a host or 4 GiB of reading files again. What a power cut,
//! a wipe or damage takes from one copy is a change that the others miss.

use std::collections::{BTreeMap, BTreeSet};

use tidelock_protocol::world::World;
use tidelock_protocol::world::container::{Look, SharedChange, SharedUse};
use tidelock_protocol::{HostId, Instant, Span};
use tidelock_scenario::Scenario;
use tidelock_trace::{Failure, HostSummary};

/// A busy machine may hold any write up for so long. So a reader that learns of one within this time has missed nothing.
const LAG: Span = Span::from_millis(10);
/// Python's cache, which a program does the same with as without.
const CACHE: &str = "__pycache__";

/// One host's use of a path in one of its copies.
#[derive(Clone, Copy)]
struct Use {
    at: Instant,
    host: HostId,
    place: u32,
    usage: SharedUse,
    /// The number of a change that the others were told of, and what it was.
    told: Option<(u64, SharedChange)>,
    /// The number of the first entry of a view that has this change.
    shown: Option<u64>,
}

/// When each copy, by its host and place, repeated each change, by its host and number.
type Hearings = BTreeMap<((HostId, u32), (HostId, u64)), Instant>;

/// What is known of a run besides the uses of one path.
struct Context<'a> {
    world: World<'a>,
    hearings: Hearings,
    /// Each host that has changed a volume, with that volume's name.
    writers: BTreeSet<(HostId, String)>,
}

impl Use {
    fn is_change(&self) -> bool {
        !matches!(self.usage, SharedUse::Seen { .. })
    }

    /// When this use's copy took a view that has the `other`.
    fn views(&self, other: &Self, hearings: &Hearings) -> Option<Instant> {
        hearings.get(&((self.host, self.place), (other.host, other.shown?))).copied()
    }

    fn is_of_same_copy(&self, other: &Self) -> bool {
        (self.host, self.place) == (other.host, other.place)
    }

    /// Returns when this look would first have met the `other` use, if their copies were one. The path has `all` these.
    fn misses(
        &self,
        other: &Self,
        (path, all): (&str, &[Self]),
        context: &Context<'_>,
    ) -> Option<Instant> {
        use SharedUse::{Changed, Created, Diverged, Named, Permitted, Seen};
        let Context { world, hearings, writers } = context;
        let Seen { look, first, last } = self.usage else { return None };
        // Two that each write, and then miss the other's write, can't both have been held up. A watch gets no
        // event from a view, and an open file doesn't follow its name.
        let may_lag = || {
            look != Look::Watch
                && (look, other.usage) != (Look::Contents, Named)
                && !writers.contains(&(self.host, volume_of(path).into()))
        };
        let has_view = || {
            self.views(other, hearings)
                .is_some_and(|at| at < first || at <= other.at + LAG && may_lag())
        };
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
            (Look::Opening { .. } | Look::Lock { .. } | Look::FolderTime, Diverged) => None,
            (_, Diverged) => self.is_of_same_copy(other).then_some(other.at),
            _ if self.is_of_same_copy(other) => None,
            // Other hosts move the time after one latency. A call that asks only whether it is a folder is the same.
            (Look::FolderTime, Changed) => {
                let moved = if self.host == other.host {
                    Instant::NEVER
                } else {
                    other.at + world.normal_latency(other.host, self.host)
                };
                Some(other.at + LAG).filter(|&due| due.max(first) < moved)
            }
            (Look::FolderTime, _) => None,
            (
                Look::Lock { is_exclusive },
                Seen { look: Look::Lock { is_exclusive: excludes }, first: from, last: to },
            ) => ((is_exclusive || excludes) && first <= to).then_some(from),
            (Look::Lock { .. }, _) | (_, Seen { .. }) => None,
            (Look::Opening { .. }, Changed) | (Look::Contents | Look::Status, Created { .. }) => {
                None
            }
            (Look::Opening { uid }, Created { uid: owner }) if [0, owner].contains(&uid) => None,
            _ if other.at > last || has_heard() || has_view() => None,
            (_, Permitted { .. }) if has_done_the_same() => None,
            _ => Some(other.at),
        };
        since.filter(|&since| since <= last).map(|since| since.max(first))
    }
}

fn volume_of(path: &str) -> &str {
    path.split('/').next().unwrap_or(path)
}

/// Returns the uses by the volume's name and the path in it.
fn uses_by_path(world: World<'_>, hosts: &[HostSummary]) -> BTreeMap<String, Vec<Use>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (host, summary) in world.hosts().zip(hosts).filter(|(_, own)| !own.shared_uses.is_empty()) {
        let (files, mut next_entries) = (world.plan(host).files, BTreeMap::new());
        for &(at, place, ref path, usage) in summary.shared_uses.iter().rev() {
            let (usage, told) = match usage {
                SharedUse::Heard { .. } => continue,
                SharedUse::Shown { number } => {
                    next_entries.insert((place, path), number);
                    continue;
                }
                SharedUse::Told { number, change } => (change.unheard(), Some((number, change))),
                _ => (usage, None),
            };
            let shown = next_entries.get(&(place, path)).copied();
            let volume = files.get(place as usize).and_then(|file| file.shared.as_deref());
            let path = format!("{}{}", volume.unwrap_or_default(), String::from_utf8_lossy(path));
            if !path.contains(CACHE) {
                all.entry(path).or_default().push(Use { at, host, place, usage, told, shown });
            }
        }
    }
    all
}

/// A host that moves or removes what another changes has moved a stale file. Its views of that volume then count for nothing.
fn void_stale_views(all: &mut BTreeMap<String, Vec<Use>>, hearings: &Hearings) {
    let mut stale = BTreeSet::new();
    for (path, uses) in all.iter() {
        let below = all.range(format!("{path}/")..format!("{path}0")).flat_map(|(_, uses)| uses);
        let changes = uses.iter().chain(below).filter(|other| other.is_change());
        let is_move =
            |own: &&Use| own.usage == SharedUse::Named && own.told.is_none() && own.shown.is_some();
        for own in uses.iter().filter(is_move) {
            let follows = |later: &Use, earlier| {
                later.views(earlier, hearings).is_some_and(|at| at <= later.at)
            };
            let mut others = changes.clone().filter(|other| !other.is_of_same_copy(own));
            if others.any(|other| !follows(own, other) && !follows(other, own)) {
                stale.insert((own.host, volume_of(path).to_owned()));
            }
        }
    }
    for (path, uses) in all.iter_mut().filter(|_| !stale.is_empty()) {
        for own in uses.iter_mut().filter(|own| stale.contains(&(own.host, volume_of(path).into())))
        {
            own.shown = None;
        }
    }
}

/// A new name is also a use of its directory's list, and any other change one of all its directory's files, which a watch looks at.
fn add_directories(all: &mut BTreeMap<String, Vec<Use>>) {
    let mut more = Vec::new();
    for (path, uses) in all.iter() {
        let Some(list) = path.rfind('/').map(|end| &path[..=end]) else { continue };
        for &own in uses {
            let (key, usage) = match own.usage {
                SharedUse::Seen { .. } => continue,
                SharedUse::Diverged => (list.to_owned(), own.usage),
                SharedUse::Named | SharedUse::Created { .. } => {
                    (list.to_owned(), SharedUse::Changed)
                }
                _ => (format!("{list}/"), SharedUse::Changed),
            };
            more.push((key, Use { usage, ..own }));
        }
    }
    for (key, own) in more {
        all.entry(key).or_default().push(own);
    }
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

pub fn missed_change(
    scenario: &Scenario,
    world: World<'_>,
    hosts: &[HostSummary],
) -> Option<Failure> {
    let (mut all, hearings) = (uses_by_path(world, hosts), hearings(world, hosts));
    let writers = all.iter().flat_map(|(path, uses)| {
        uses.iter().filter(|own| own.is_change()).map(|own| (own.host, volume_of(path).to_owned()))
    });
    let context = &Context { world, writers: writers.collect(), hearings };
    void_stale_views(&mut all, &context.hearings);
    add_directories(&mut all);
    let misses = all.iter().flat_map(|(path, uses)| {
        let looks = uses.iter().filter(|own| matches!(own.usage, SharedUse::Seen { .. }));
        let pairs = looks.flat_map(move |own| uses.iter().map(move |other| (own, other)));
        pairs.filter_map(move |(own, other)| {
            Some((own.misses(other, (path, uses), context)?, path, own.host, other.host))
        })
    });
    let (at, path, reader, writer) = misses.min()?;
    let cause = if reader == writer {
        "where its copy is not as the volume itself would be".into()
    } else {
        format!("which {} has changed or locked in a copy of its own", world.name(writer))
    };
    let writers = context.writers.iter().filter(|(_, volume)| volume == volume_of(path));
    let remedy = remedy(scenario, world, [reader, writer], writers.map(|(host, _)| *host));
    let (volume, reader) = (volume_of(path), world.name(reader));
    let signature = format!("SharedVolume: {volume}");
    let text = format!(
        "{signature}\n{reader} looks at {}, {cause}.\n\
         If that doesn't matter, remove `shared` or `watched` from those `files`. {remedy}",
        path.replace("//", "/*").escape_debug()
    );
    Some(Failure::new(Some(reader.into()), Some(at), text, signature))
}

/// Says how the `pair`, and the volume's other `writers`, can come to share its files.
fn remedy(
    scenario: &Scenario,
    world: World<'_>,
    pair: [HostId; 2],
    writers: impl Iterator<Item = HostId>,
) -> String {
    if pair.iter().any(|&host| scenario.is_replica(host)) {
        return "Replicas keep their own machines, so otherwise prepare the files beforehand, and bind them.".into();
    }
    let hosts = BTreeSet::from_iter(writers.chain(pair).filter(|&host| !scenario.is_replica(host)));
    let mut services = Vec::new();
    for plan in hosts.into_iter().map(|host| world.plan(host)) {
        if plan.is_pod || plan.processes.iter().any(|process| process.lifecycle.container.is_none())
        {
            return "Otherwise list their processes under one host.".into();
        }
        services.push(plan.name.clone());
        services
            .extend(plan.tenants().filter_map(|own| own.root.rsplit('/').next()).map(String::from));
    }
    format!(
        "Otherwise put them on one machine: import again, with\n  --join {}",
        services.join(",")
    )
}
