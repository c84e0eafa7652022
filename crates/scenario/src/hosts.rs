//! Expands groups into hosts, and gives each a name, an id and an address.
//!
//! Ids and addresses follow the alphabetical order of the keys, as Shadow's do, so that the order
//! in which a file lists its hosts changes nothing. A test's driver comes last.

use std::collections::{BTreeMap, HashMap};
use std::iter::successors;
use std::net::Ipv4Addr;
use std::ops::{Range, RangeInclusive};

use tidelock_protocol::HostId;

use crate::document::values::Address;
use crate::document::{self, Defaults, Document, Entries, Located, Process, Role, Words};
use crate::error::{Mistake, Result};
use crate::placeholders::Syntax;
use crate::population::HostDraws;
use crate::population::map::Map;

const MAX_HOSTS: u64 = tidelock_protocol::mailbox::ControlBlock::MAX_HOSTS as u64;
const MAX_CPUS: u32 = 1024;
/// Lower ids are those of process groups.
const PIDS: RangeInclusive<u64> = 1000..=4_000_000;
/// Public, so that software which shuns private addresses takes it, and in no block that is
/// known to be unused: libtorrent's DHT ignores those, and Shadow's is one of them.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(12, 0, 0, 1);
const SHADOWS_FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(11, 0, 0, 1);
/// For hosts that are behind a NAT.
const FIRST_PRIVATE_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 2);

pub struct HostInstance {
    pub name: String,
    pub address: Ipv4Addr,
    /// Its place in the document's `hosts`.
    entry: usize,
    /// Its place in its group, if it is in one.
    pub index: Option<u32>,
    /// The NAT that it is behind.
    pub gateway: Option<HostId>,
    /// The router that its `own_nat` has added, even if it has drawn `none`.
    pub router: Option<HostId>,
    pub draws: HostDraws,
}

impl HostInstance {
    /// Returns a host with no entry, no group and no address.
    pub fn outsider(name: &str) -> Self {
        let (name, address, draws) = (name.into(), Ipv4Addr::UNSPECIFIED, HostDraws::default());
        Self { name, address, entry: 0, index: None, gateway: None, router: None, draws }
    }

    /// The name of its group, or else its own.
    pub fn group(&self) -> &str {
        let digits = self.index.map_or(0, |index| index.checked_ilog10().unwrap_or(0) + 1);
        &self.name[..self.name.len() - digits as usize]
    }

    pub fn key<'a>(&self, document: &'a Document) -> &'a Located<String> {
        &document.hosts.0[self.entry].0
    }

    pub fn written<'a>(&self, document: &'a Document) -> &'a document::Host {
        &document.hosts.0[self.entry].1
    }
}

pub struct Hosts {
    pub all: Vec<HostInstance>,
    /// The graph's bottlenecks, whose ids follow those of `all`. No list of hosts names one.
    pub edges: Vec<crate::network::Edge>,
    /// The ids that each name of a host or a group stands for, by that name in lower case.
    named: HashMap<String, Range<u32>>,
    /// How the hosts' texts are read.
    pub syntax: Syntax,
    /// The seed of the hosts' [draws](Self::draw).
    pub seed: u64,
    /// What `{seed}` gives, and what `{pick:…}` draws from. After a fork they may be other than that.
    pub shown_seed: u64,
    pub seed_of_picks: u64,
    /// Whether `{seed}` gives a mark, which is written out as `{seed}` again.
    pub keeps_seed: bool,
    pub map: Map,
    /// Whether the scenario has a `prepare`, and the files of that once they are made.
    pub prepares: bool,
    pub prepared: Option<crate::prepare::PreparedFiles>,
}

impl Hosts {
    pub fn expand(document: &Document) -> Result<Self> {
        let mut entries: Vec<_> = document.hosts.0.iter().enumerate().collect();
        entries.sort_by_key(|(_, (key, host))| {
            (matches!(host.role, Some(Role::Driver | Role::Composer)), key.as_str())
        });

        let syntax = match document.general.arithmetic {
            Some(false) => Syntax::Plain,
            _ => Syntax::Arithmetic,
        };
        let mut hosts = Self {
            all: Vec::new(),
            edges: Vec::new(),
            named: HashMap::new(),
            syntax,
            seed: 0,
            shown_seed: 0,
            seed_of_picks: 0,
            keeps_seed: false,
            map: Map::default(),
            prepares: !document.prepare.is_empty(),
            prepared: None,
        };
        for (entry, (key, written)) in entries {
            check_entry(document, key, written)?;
            hosts.add(entry, key, written.count)?;
        }
        if hosts.all.is_empty() {
            let help = "add one under `hosts`, with the processes that it runs";
            return Err(Mistake::new(0..0, "the scenario has no hosts", help));
        }
        hosts.assign_gateways(document)?;
        hosts.assign_addresses(document)?;
        Ok(hosts)
    }

    fn add(&mut self, entry: usize, key: &Located<String>, count: Option<u32>) -> Result<()> {
        let first = self.all.len() as u32;
        if u64::from(first) + u64::from(count.unwrap_or(1)) > MAX_HOSTS {
            return Err(key.mistake(format!("more than {MAX_HOSTS} hosts"), "lower the `count`"));
        }
        let host =
            |name: String, index| HostInstance { entry, index, ..HostInstance::outsider(&name) };
        self.claim(key, key, first..first + count.unwrap_or(1))?;
        let Some(count) = count else {
            self.all.push(host(key.value.clone(), None));
            return Ok(());
        };
        for index in 0..count {
            let name = format!("{}{index}", key.value);
            self.claim(key, &name, first + index..first + index + 1)?;
            self.all.push(host(name, Some(index)));
        }
        Ok(())
    }

    fn claim(&mut self, key: &Located<String>, name: &str, ids: Range<u32>) -> Result<()> {
        match self.named.insert(name.to_ascii_lowercase(), ids) {
            None => Ok(()),
            Some(_) => Err(key.mistake(
                format!("the name `{name}` is used twice"),
                "rename one: a group takes its own name, and that name with each index",
            )),
        }
    }

    fn assign_addresses(&mut self, document: &Document) -> Result<()> {
        let mut taken = BTreeMap::new();
        let mut previous = FIRST_ADDRESS;
        for host in &mut self.all {
            let Some(given) = &host.written(document).ip_addr else { continue };
            host.address = if host.index > Some(0) { address_after(previous) } else { given.0 };
            previous = host.address;
            if !Address::is_unicast(host.address) {
                let message = format!("{} would have {}", host.name, host.address);
                return Err(given.mistake(message, "begin the group at a lower address"));
            }
            if let Some(other) = taken.insert(host.address, host.name.clone()) {
                let message = format!("{other} and {} both have {}", host.name, host.address);
                return Err(given.mistake(message, "change one, or leave `ip_addr` out"));
            }
        }
        for host in &self.all {
            let written = host.written(document);
            for given in written.further_addresses() {
                if written.nat.is_some() {
                    return Err(given.mistake("a NAT has only one address", "remove this"));
                }
                if let Some(other) = taken.insert(given.0, host.name.clone()) {
                    let message = format!("{other} and {} both have {}", host.name, given.0);
                    return Err(given.mistake(message, "give each secondary address to one host"));
                }
            }
        }
        self.hand_out_addresses(document, &taken)
    }

    /// To the hosts that have none yet.
    fn hand_out_addresses(
        &mut self,
        document: &Document,
        taken: &BTreeMap<Ipv4Addr, String>,
    ) -> Result<()> {
        let general = &document.general;
        let first = general.first_address.as_ref().map_or_else(
            || match document.defaults() {
                Defaults::Tidelock => FIRST_ADDRESS,
                Defaults::Shadow => SHADOWS_FIRST_ADDRESS,
            },
            |given| given.0,
        );
        let prefix = general.subnet_per_host.as_ref();
        if let Some(prefix) = prefix.filter(|prefix| !(16..=24).contains(&prefix.value)) {
            return Err(prefix
                .mistake("no such subnets can be handed out", "write 16, 24 or a length between"));
        }
        for (first, prefix, is_behind_nat) in
            [(first, prefix, false), (FIRST_PRIVATE_ADDRESS, None, true)]
        {
            let next = |&address: &Ipv4Addr| match prefix {
                Some(length) => Ipv4Addr::from_bits(address.to_bits() + (1 << (32 - length.value))),
                None => address_after(address),
            };
            let mut free =
                successors(Some(first), |it| Some(next(it)).filter(|&it| Address::is_unicast(it)))
                    .filter(|address| !taken.contains_key(address));
            let others =
                self.all.iter_mut().filter(|host| host.written(document).router_of.is_none());
            let waiting = others.filter(|host| host.address.is_unspecified());
            for host in waiting.filter(|host| host.gateway.is_some() == is_behind_nat) {
                let help = "lower `first_address`, or give `subnet_per_host` a longer prefix";
                let run_out = || host.key(document).mistake("the addresses have run out", help);
                host.address = free.next().ok_or_else(run_out)?;
            }
        }
        Ok(())
    }

    /// The ids of a host or a group, if there is one of that name.
    pub fn find(&self, name: &str) -> Option<Range<u32>> {
        self.named.get(&name.to_ascii_lowercase()).cloned()
    }

    /// The same for a name that was written at `bytes`, and must be known.
    pub fn require(&self, name: &str, bytes: &Range<usize>) -> Result<Range<u32>> {
        self.find(name).ok_or_else(|| {
            let mut known: Vec<&str> = self.named.keys().map(String::as_str).collect();
            known.sort_unstable();
            Mistake::unknown(bytes.clone(), "host", name, known)
        })
    }

    /// The ids of a host or a group. None if there is no such name.
    pub fn named(&self, name: &str) -> Range<u32> {
        self.find(name).unwrap_or_default()
    }

    /// The hosts that a list of hosts, groups, ranges and patterns names, in order of id. No list means all.
    pub fn select(&self, names: Option<&Located<Words>>) -> Result<Vec<HostId>> {
        let Some(names) = names else {
            return Ok((0..self.all.len() as u32).map(HostId).collect());
        };
        if names.0.is_empty() {
            return Err(names.mistake("this names no host", "name some, or leave it out for all"));
        }
        let mut ids = Vec::new();
        for name in &names.0 {
            ids.extend(self.matching(name, &names.bytes)?.into_iter().map(HostId));
        }
        ids.sort_unstable();
        ids.dedup();
        Ok(ids)
    }
}

/// Skips those that end in 0 or 255, because a host's interface has a /24.
pub fn address_after(address: Ipv4Addr) -> Ipv4Addr {
    let bits = address.to_bits();
    Ipv4Addr::from_bits(if bits & 255 < 254 { bits + 1 } else { (bits | 255) + 2 })
}

fn check_entry(document: &Document, key: &Located<String>, host: &document::Host) -> Result<()> {
    // The name is also a folder's, and goes into DNS messages with an index on its end.
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    let longest_label = if host.count.is_some() { 57 } else { 63 };
    let is_label =
        |part: &str| (1..=longest_label).contains(&part.len()) && part.bytes().all(allowed);
    if key.len() > 247 || key.starts_with('-') || !key.split('.').all(is_label) {
        let help = "use letters, digits, `-` and `.`, as in a DNS name";
        return Err(key.mistake(format!("`{}` can't be a host's name", key.value), help));
    }
    if key.eq_ignore_ascii_case("localhost") {
        return Err(key.mistake("`localhost` is each host's name for itself", "choose another"));
    }
    let latency = document.setting(host, |settings| settings.latency);
    if let Some(latency) = latency.filter(|given| given.low.0 == 0 && document.network.is_none()) {
        let help = "hosts advance in steps of the least latency: give it some, such as `1ms`";
        return Err(latency.mistake("a latency can't be zero", help));
    }
    let cpus = document.setting(host, |settings| settings.cpus);
    if let Some(cpus) = cpus.filter(|cpus| cpus.get() > MAX_CPUS) {
        return Err(cpus.mistake("too many CPUs", format!("use at most {MAX_CPUS}")));
    }
    let first_pid = document.setting(host, |settings| settings.first_pid);
    if let Some(pid) =
        first_pid.filter(|it| !PIDS.contains(&it.low.0) || !PIDS.contains(&it.high.0))
    {
        let help = format!("choose from {} to {}", PIDS.start(), PIDS.end());
        return Err(pid.mistake("this can't be the first process id", help));
    }
    document.layers(host).filter_map(|given| given.environment).try_for_each(check_environment)?;
    crate::tenants::check(document, host)?;
    host.processes.iter().try_for_each(|process| check_process(document, process))
}

fn check_process(document: &Document, process: &Process) -> Result<()> {
    let stop = &document.general.stop_time;
    let start = process.start_time.as_ref();
    if let Some(start) = start.filter(|start| start.high >= stop.value) {
        let help = format!("start it before the stop time, {}", stop.value);
        return Err(start.mistake("the process would never start", help));
    }
    let latest_start = start.map(|start| start.high).unwrap_or_default();
    if let Some(shutdown) = process.shutdown_time.as_ref().filter(|at| at.value <= latest_start) {
        let help = format!("shut it down after its start time, {latest_start}");
        return Err(shutdown.mistake("the process wouldn't have started yet", help));
    }
    check_environment(&process.environment)
}

fn check_environment(environment: &Entries<String>) -> Result<()> {
    for (name, value) in &environment.0 {
        if name.is_empty() || name.contains(['=', '\0']) || value.contains('\0') {
            let help = "write `NAME: value`, with no `=` in the name and no NUL in either";
            return Err(name.mistake("this can't be an environment variable", help));
        }
    }
    Ok(())
}
