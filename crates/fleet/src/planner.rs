//! Writes a folder of plans, one for each server, user and group of workers, and later adds to it.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidelock_ledger::Revocation;
use tidelock_untrusted::{Directory, invalid, private};

use crate::authority::{Authority, Purpose};
use crate::plan::{FORMAT, ID_BYTES, is_bucket, is_name, read_secret};
use crate::{Address, KeeperSecrets, Member, Plan, Role, Server, random_hex};

pub const KEEPER_PORT: u16 = 7400;
pub const SHELF_PORT: u16 = 7410;
/// One for its clients, and one for etcd's peers.
const PORTS_OF_A_KEEPER: u16 = 2;
pub(crate) const AUTHORITY_FILE: &str = "authority.json";
const DEFAULT_LIFETIME: Duration = Duration::from_hours(365 * 24);
const MAX_LIFETIME: Duration = Duration::from_hours(100 * 366 * 24);
/// Of the plan with which the authority itself tells the servers of a revocation.
const OWN_LIFETIME: Duration = Duration::from_hours(24);
const NAME_RULE: &str = "a name is 1 to 32 small letters and digits, with hyphens inside";

/// The servers and clients that a user asks for.
#[derive(Default)]
pub struct Layout {
    pub keepers: Vec<Site>,
    pub shelves: Vec<Site>,
    pub bucket: Option<String>,
    pub clients: Clients,
}

/// The users and groups of workers that are to have plans of their own.
#[derive(Default)]
pub struct Clients {
    pub members: Vec<Member>,
    /// Of their certificates, or else of those of a new fleet's first three clients.
    pub lifetime: Option<Duration>,
}

/// A client that has had a plan.
#[derive(Serialize, Deserialize)]
struct Enrolled {
    member: Member,
    lifetime_s: u64,
    /// The highest serial number that is revoked.
    revoked: Option<u64>,
    /// Whether it has been revoked and not asked for since. It then gets no new plan.
    is_barred: bool,
}

/// A server as a user writes it: `[NAME=]HOST[:PORT]`.
#[derive(Clone, Debug)]
pub struct Site {
    name: Option<String>,
    address: String,
}

/// All that it takes to write any member's plan. Only this module reads it.
#[derive(Serialize, Deserialize)]
struct Founding {
    format: u32,
    fleet: String,
    keepers: Vec<Server>,
    shelves: Vec<Server>,
    bucket: Option<String>,
    authority: Authority,
    etcd_authority: Authority,
    receipt_key: [u8; 32],
    #[serde(default = "first_clients")]
    clients: Vec<Enrolled>,
}

/// Every fleet begins with one client of each role, which has that role's name.
fn first_clients() -> Vec<Enrolled> {
    let client = |role: Role| Enrolled::new(Member { role, name: role.name().into() });
    [Role::Owner, Role::Worker, Role::Reader].map(client).into()
}

impl Enrolled {
    fn new(member: Member) -> Self {
        Self { member, lifetime_s: DEFAULT_LIFETIME.as_secs(), revoked: None, is_barred: false }
    }

    /// Whether its `plan` can stay: it is neither revoked nor near its end.
    fn may_keep(&self, plan: &Plan) -> bool {
        let certificate = plan.credentials.read_certificate();
        certificate.is_ok_and(|it| !it.is_due() && Some(it.serial) > self.revoked)
    }
}

/// Returns `None` if there is no plan at `path`. One that can't be read could be neither renewed nor readdressed.
fn stored_plan(path: &Path) -> io::Result<Option<Plan>> {
    match read_secret(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(invalid(format_args!("{error}; or delete it, to have it written anew"))),
        plan => plan.map(Some),
    }
}

/// Where [`write_plans`] puts the plan of the server `name`, or the plan that all clients of `role` may share.
pub fn plan_file(folder: &Path, role: Role, name: &str) -> PathBuf {
    folder.join(match role {
        Role::Owner => "fleet.json".into(),
        Role::Worker | Role::Reader => format!("{role}.json"),
        Role::Keeper | Role::Shelf => format!("{role}-{name}.json"),
    })
}

fn file_of(folder: &Path, member: &Member) -> PathBuf {
    match (member.role, member.personal_name()) {
        (Role::Owner, Some(name)) => folder.join(format!("user-{name}.json")),
        (role, Some(name)) => folder.join(format!("{role}-{name}.json")),
        (role, None) => plan_file(folder, role, &member.name),
    }
}

/// Founds a fleet in `folder`, or adds the shelves and clients of `layout` to the one that is there. Returns the
/// files that it wrote: those that were missing, clients' plans that had to be renewed, and all if a keeper has moved.
pub fn write_plans(folder: &Path, layout: &Layout) -> io::Result<Vec<PathBuf>> {
    let own_file = folder.join(AUTHORITY_FILE);
    // A layout that is refused makes no folder.
    if !own_file.exists() {
        Founding::new(layout)?.extend(layout)?;
    }
    let _lock = lock(folder)?;
    let mut founding = match read_secret(&own_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Founding::new(layout)?,
        read => read?,
    };
    founding.extend(layout)?;
    let plans = founding.wanted_plans(folder)?;
    // The authority knows of a certificate before anybody can have it.
    write_json(&own_file, &founding)?;
    plans.into_iter().map(|(path, plan)| write_json(&path, &plan).map(|()| path)).collect()
}

/// Records in `folder` that all certificates so far of the clients with these `names` are revoked. Returns every
/// revocation that it has recorded, and a plan that may commit them.
pub(crate) fn record_revocations(
    folder: &Path,
    names: &[String],
) -> io::Result<(Vec<Revocation>, Plan)> {
    let own_file = folder.join(AUTHORITY_FILE);
    if !own_file.exists() {
        let folder = folder.display();
        return Err(invalid(format_args!(
            "{folder} has no {AUTHORITY_FILE}; give the folder that `tidelock fleet plan` wrote"
        )));
    }
    let _lock = lock(folder)?;
    let mut founding: Founding = read_secret(&own_file)?;
    let known =
        Vec::from_iter(founding.clients.iter().map(|client| &*client.member.name)).join(", ");
    for name in names {
        let Some(client) = founding.clients.iter_mut().find(|client| client.member.name == *name)
        else {
            return Err(invalid(format_args!(
                "no user or group of workers is called {name}; there are: {known}"
            )));
        };
        (client.revoked, client.is_barred) = (Some(founding.authority.next_serial()), true);
    }
    let member = Member { role: Role::Keeper, name: "authority".into() };
    let plan = founding.plan(member, Purpose::Client { lifetime: OWN_LIFETIME })?;
    write_json(&own_file, &founding)?;
    let revocation =
        |client: Enrolled| Some(Revocation { name: client.member.name, serial: client.revoked? });
    Ok((founding.clients.into_iter().filter_map(revocation).collect(), plan))
}

fn lock(folder: &Path) -> io::Result<Directory> {
    let directory = private::folder(folder, |folder| folder.file(AUTHORITY_FILE).is_ok())?;
    directory.as_file().lock().map(|()| directory)
}

fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    private::write(path, serde_json::to_string_pretty(value)? + "\n")
}

impl Founding {
    fn new(layout: &Layout) -> io::Result<Self> {
        let fleet = random_hex::<ID_BYTES>()?;
        let mut receipt_key = [0; 32];
        getrandom::fill(&mut receipt_key).map_err(|error| io::Error::other(error.to_string()))?;
        let mut clients = first_clients();
        for client in &mut clients {
            client.lifetime_s = layout.clients.lifetime.unwrap_or(DEFAULT_LIFETIME).as_secs();
        }
        Ok(Self {
            format: FORMAT,
            clients,
            keepers: layout.keepers()?,
            shelves: Vec::new(),
            bucket: layout.bucket.clone(),
            authority: Authority::new(format!("Tidelock fleet {fleet}"))?,
            etcd_authority: Authority::new(format!("etcd of Tidelock fleet {fleet}"))?,
            receipt_key,
            fleet,
        })
    }

    fn extend(&mut self, layout: &Layout) -> io::Result<()> {
        if !layout.keepers.is_empty() {
            self.move_keepers(layout.keepers()?)?;
        }
        if layout.bucket.is_some() && layout.bucket != self.bucket {
            return Err(invalid("a fleet is planned there already, and its bucket can't change"));
        }
        for site in &layout.shelves {
            let address = site.address(SHELF_PORT)?;
            let is_planned = |shelf: &Server| {
                shelf.address == address
                    && site.name.as_ref().is_none_or(|name| *name == shelf.name)
            };
            if !self.shelves.iter().any(is_planned) {
                let name = site.name.clone().unwrap_or(format!("s{}", self.shelves.len() + 1));
                self.shelves.push(Server { name, address });
            }
        }
        self.enrol(&layout.clients)?;
        self.check()
    }

    /// The keepers that stay must have every confirmed fact between them, since the others' disks may be empty.
    fn move_keepers(&mut self, wanted: Vec<Server>) -> io::Result<()> {
        let names = |keepers: &[Server]| Vec::from_iter(keepers.iter().map(|it| it.name.clone()));
        if names(&wanted) != names(&self.keepers) {
            return Err(invalid(format_args!(
                "a fleet is planned there already, whose keepers are {}, in that order",
                names(&self.keepers).join(", ")
            )));
        }
        let (moves, most) =
            (wanted.iter().filter(|it| !self.keepers.contains(it)), (wanted.len() / 2).max(1));
        if moves.count() > most {
            return Err(invalid(format_args!(
                "a fleet is planned there already, and only {most} of its keepers can move at a time"
            )));
        }
        self.keepers = wanted;
        Ok(())
    }

    fn enrol(&mut self, Clients { members, lifetime }: &Clients) -> io::Result<()> {
        if lifetime.is_some_and(|lifetime| lifetime.as_secs() == 0 || lifetime > MAX_LIFETIME) {
            return Err(invalid(
                "a certificate is valid for a second at least, and 100 years at most",
            ));
        }
        for member in members {
            if !is_name(&member.name) {
                return Err(invalid(format_args!("{:?} is no name: {NAME_RULE}", member.name)));
            }
            let place = self.clients.iter().position(|client| client.member.name == member.name);
            let client = match place {
                Some(place) => &mut self.clients[place],
                None => self.clients.push_mut(Enrolled::new(member.clone())),
            };
            if client.member != *member {
                return Err(invalid(format_args!(
                    "the fleet has the {} already, so choose another name",
                    client.member
                )));
            }
            client.is_barred = false;
            client.lifetime_s = lifetime.map_or(client.lifetime_s, |lifetime| lifetime.as_secs());
        }
        Ok(())
    }

    fn check(&self) -> io::Result<()> {
        let machines = BTreeSet::from_iter(self.shelves.iter().map(|shelf| shelf.address.host()));
        match &self.bucket {
            None if machines.len() < 2 => {
                return Err(invalid("a fleet needs shelves on two or more hosts, or a bucket"));
            }
            Some(_) if !machines.is_empty() => {
                return Err(invalid("a fleet has shelves or a bucket, and not both"));
            }
            Some(bucket) if !is_bucket(bucket) => {
                return Err(invalid("write the bucket as s3://BUCKET/PREFIX, with no key in it"));
            }
            _ => {}
        }
        let mut taken = BTreeSet::new();
        for (servers, ports) in [(&self.keepers, PORTS_OF_A_KEEPER), (&self.shelves, 1)] {
            let mut names = BTreeSet::new();
            for Server { name, address } in servers {
                if !names.insert(name) {
                    return Err(invalid(format_args!("two servers are called {name}")));
                }
                let mut wanted = (0..ports).map(|offset| address.port.checked_add(offset));
                if !wanted
                    .all(|port| port.is_some_and(|port| taken.insert(address.with_port(port))))
                {
                    let rule = "a shelf takes one port, and a keeper two in a row";
                    return Err(invalid(format_args!("{name} has no room at {address}: {rule}")));
                }
            }
        }
        Ok(())
    }

    /// Makes the plans that `folder` lacks or must have renewed, each with its path.
    fn wanted_plans(&mut self, folder: &Path) -> io::Result<Vec<(PathBuf, Plan)>> {
        let path_of = |member: &Member| file_of(folder, member);
        let (mut wanted, mut readdressed) = (Vec::new(), Vec::new());
        let is_outdated = |plan: &Plan| plan.keepers != self.keepers;
        for client in self.clients.iter().filter(|client| !client.is_barred) {
            let plan = stored_plan(&path_of(&client.member))?;
            if let Some(plan) = plan.filter(|plan| client.may_keep(plan)) {
                readdressed.extend(Some(plan).filter(is_outdated));
            } else {
                let lifetime = Duration::from_secs(client.lifetime_s);
                wanted.push((client.member.clone(), Purpose::Client { lifetime }));
            }
        }
        let servers = [(Role::Keeper, self.keepers.clone()), (Role::Shelf, self.shelves.clone())];
        for (role, servers) in &servers {
            for server in servers {
                let member = Member { role: *role, name: server.name.clone() };
                let has_moved =
                    |plan: &Plan| *role == Role::Keeper && !plan.keepers.contains(server);
                match stored_plan(&path_of(&member))?.filter(|plan| !has_moved(plan)) {
                    Some(plan) => readdressed.extend(Some(plan).filter(is_outdated)),
                    None => wanted.push((member, Purpose::Server(&server.address))),
                }
            }
        }
        let mut plans = Vec::new();
        for (member, purpose) in wanted {
            plans.push(self.plan(member, purpose)?);
        }
        let readdress = |plan| Plan { keepers: self.keepers.clone(), ..plan };
        plans.extend(readdressed.into_iter().map(readdress));
        Ok(plans.into_iter().map(|plan| (path_of(&plan.member), plan)).collect())
    }

    fn plan(&mut self, member: Member, purpose: Purpose) -> io::Result<Plan> {
        let secrets = || {
            let etcd = self.etcd_authority.issue(&member, purpose)?;
            io::Result::Ok(KeeperSecrets { receipt_key: self.receipt_key, etcd })
        };
        let keeper_secrets = (member.role == Role::Keeper).then(secrets).transpose()?;
        Ok(Plan {
            format: FORMAT,
            fleet: self.fleet.clone(),
            keepers: self.keepers.clone(),
            shelves: self.shelves.clone(),
            bucket: self.bucket.clone(),
            credentials: self.authority.issue(&member, purpose)?,
            keeper_secrets,
            member,
        })
    }
}

impl Layout {
    fn keepers(&self) -> io::Result<Vec<Server>> {
        if ![1, 3, 5].contains(&self.keepers.len()) {
            return Err(invalid(
                "a fleet needs three or five keepers, or one if that may not fail",
            ));
        }
        let server = |(site, letter): (&Site, char)| {
            let name = site.name.clone().unwrap_or(letter.into());
            Ok(Server { name, address: site.address(KEEPER_PORT)? })
        };
        self.keepers.iter().zip('a'..).map(server).collect()
    }
}

impl Site {
    fn address(&self, default_port: u16) -> io::Result<Address> {
        Address::parse(&self.address, Some(default_port)).map_err(invalid)
    }
}

impl FromStr for Site {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((name, address)) = text.split_once('=') else {
            return Ok(Self { name: None, address: text.into() });
        };
        if !is_name(name) {
            return Err(NAME_RULE.into());
        }
        Ok(Self { name: Some(name.into()), address: address.into() })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn layout(keepers: &str, shelves: &str) -> Layout {
        let sites =
            |text: &str| text.split_whitespace().map(|site| site.parse().unwrap()).collect();
        Layout { keepers: sites(keepers), shelves: sites(shelves), ..Layout::default() }
    }

    #[test]
    fn a_shelf_is_added_without_changing_any_plan() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, first) = (folder.path(), layout("x y z", "x y"));
        assert_eq!(write_plans(folder, &first).unwrap().len(), 8);
        assert!(write_plans(folder, &first).unwrap().is_empty());
        let added = write_plans(folder, &layout("", "big=z:99")).unwrap();
        assert_eq!(added, [folder.join("shelf-big.json")]);
        let (shelf, owner) = (Plan::read(&added[0]).unwrap(), folder.join("fleet.json"));
        assert_eq!(shelf.own_server(Role::Shelf).unwrap().address.to_string(), "z:99");
        assert_eq!(shelf.credentials.authority, Plan::read(&owner).unwrap().credentials.authority);
        assert!(write_plans(folder, &layout("x v w", "")).is_err());
        assert!(write_plans(folder, &layout("x y other=z", "")).is_err());
        assert!(write_plans(folder, &layout("", "big=w")).is_err());
    }

    #[test]
    fn a_layout_that_cannot_work_leaves_nothing() {
        let top = tempfile::tempdir().unwrap();
        let folder = top.path().join("plans");
        let bad =
            [("x y", "x y"), ("x", "x x:1"), ("x", "x:7401 y"), ("x:65535", "x y"), ("", "x y")];
        for (keepers, shelves) in bad {
            assert!(
                write_plans(&folder, &layout(keepers, shelves)).is_err(),
                "{keepers} {shelves}"
            );
            assert!(!folder.exists());
        }
    }

    #[test]
    fn a_plan_that_cannot_be_read_is_named_before_anything_changes() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path();
        write_plans(folder, &layout("x y z", "x y")).unwrap();
        let authority = fs::read(folder.join(AUTHORITY_FILE)).unwrap();
        let expect_refusal = |name: &str| {
            let error = write_plans(folder, &layout("x y w", "")).unwrap_err().to_string();
            assert!(error.contains(name), "{error}");
            assert_eq!(fs::read(folder.join(AUTHORITY_FILE)).unwrap(), authority);
            fs::remove_file(folder.join(name)).unwrap();
        };
        fs::set_permissions(folder.join("worker.json"), PermissionsExt::from_mode(0o644)).unwrap();
        expect_refusal("worker.json");
        fs::write(folder.join("shelf-s2.json"), "{").unwrap();
        expect_refusal("shelf-s2.json");
        assert_eq!(write_plans(folder, &layout("x y w", "")).unwrap().len(), 8);
    }

    #[test]
    fn plans_are_private_and_only_keepers_have_their_secrets() {
        let folder = tempfile::tempdir().unwrap();
        for path in write_plans(folder.path(), &layout("x", "x y")).unwrap() {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
            let plan = Plan::read(&path).unwrap();
            assert_eq!(plan.keeper_secrets.is_some(), plan.member.role == Role::Keeper);
            assert_eq!(fs::read_to_string(&path).unwrap().matches("BEGIN PRIVATE").count(), {
                1 + usize::from(plan.member.role == Role::Keeper)
            });
            fs::set_permissions(&path, PermissionsExt::from_mode(0o644)).unwrap();
            assert!(Plan::read(&path).err().unwrap().to_string().contains("chmod 600"));
        }
    }
}
