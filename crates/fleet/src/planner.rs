//! Writes a folder of plans, one for each role and server, and later adds shelves to it.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidelock_untrusted::{invalid, private};

use crate::authority::Authority;
use crate::plan::{FORMAT, ID_BYTES, is_bucket, is_name, read_secret};
use crate::{Address, KeeperSecrets, Member, Plan, Role, Server, random_hex};

pub const KEEPER_PORT: u16 = 7400;
pub const SHELF_PORT: u16 = 7410;
/// One for its clients, and one for etcd's peers.
const PORTS_OF_A_KEEPER: u16 = 2;
pub(crate) const AUTHORITY_FILE: &str = "authority.json";

/// The servers that a user asks for.
#[derive(Default)]
pub struct Layout {
    pub keepers: Vec<Site>,
    pub shelves: Vec<Site>,
    pub bucket: Option<String>,
}

/// A server as a user writes it: `[NAME=]HOST[:PORT]`.
#[derive(Clone, Debug)]
pub struct Site {
    name: Option<String>,
    address: String,
}

/// All that it takes to write any member's plan. Only [`write_plans`] reads it.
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
}

/// Where [`write_plans`] puts the plan of `role`. Only a server's `name` matters.
pub fn plan_file(folder: &Path, role: Role, name: &str) -> PathBuf {
    folder.join(match role {
        Role::Owner => "fleet.json".into(),
        Role::Worker | Role::Reader => format!("{role}.json"),
        Role::Keeper | Role::Shelf => format!("{role}-{name}.json"),
    })
}

/// Founds a fleet in `folder`, or adds the shelves of `layout` to the one that is there. Returns the
/// files that it wrote, which are those that were missing: no plan is ever changed.
pub fn write_plans(folder: &Path, layout: &Layout) -> io::Result<Vec<PathBuf>> {
    let own_file = folder.join(AUTHORITY_FILE);
    let open = || private::folder(folder, |folder| folder.file(AUTHORITY_FILE).is_ok());
    // A layout that is refused makes no folder.
    if !own_file.exists() {
        Founding::new(layout)?.extend(layout)?;
    }
    let directory = open()?;
    directory.as_file().lock()?;
    let mut founding = match read_secret(&own_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Founding::new(layout)?,
        read => read?,
    };
    founding.extend(layout)?;
    write_json(&own_file, &founding)?;

    let mut written = Vec::new();
    for (member, address) in founding.members() {
        let path = plan_file(folder, member.role, &member.name);
        if !path.exists() {
            write_json(&path, &founding.plan(member, address)?)?;
            written.push(path);
        }
    }
    Ok(written)
}

fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    private::write(path, serde_json::to_string_pretty(value)? + "\n")
}

impl Founding {
    fn new(layout: &Layout) -> io::Result<Self> {
        let fleet = random_hex::<ID_BYTES>()?;
        let mut receipt_key = [0; 32];
        getrandom::fill(&mut receipt_key).map_err(|error| io::Error::other(error.to_string()))?;
        Ok(Self {
            format: FORMAT,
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
        if !layout.keepers.is_empty() && layout.keepers()? != self.keepers {
            return Err(invalid("a fleet is planned there already, and its keepers can't change"));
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
        self.check()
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

    fn members(&self) -> Vec<(Member, Option<&Address>)> {
        let client = |role: Role| (Member { role, name: role.name().into() }, None);
        let mut members = Vec::from([Role::Owner, Role::Worker, Role::Reader].map(client));
        for (role, servers) in [(Role::Keeper, &self.keepers), (Role::Shelf, &self.shelves)] {
            for server in servers {
                members.push((Member { role, name: server.name.clone() }, Some(&server.address)));
            }
        }
        members
    }

    fn plan(&self, member: Member, address: Option<&Address>) -> io::Result<Plan> {
        let secrets = || {
            let etcd = self.etcd_authority.issue(&member, address)?;
            io::Result::Ok(KeeperSecrets { receipt_key: self.receipt_key, etcd })
        };
        Ok(Plan {
            format: FORMAT,
            fleet: self.fleet.clone(),
            keepers: self.keepers.clone(),
            shelves: self.shelves.clone(),
            bucket: self.bucket.clone(),
            credentials: self.authority.issue(&member, address)?,
            keeper_secrets: (member.role == Role::Keeper).then(secrets).transpose()?,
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
            return Err("a name is 1 to 32 small letters and digits, with hyphens inside".into());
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
        Layout { keepers: sites(keepers), shelves: sites(shelves), bucket: None }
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
        assert!(write_plans(folder, &layout("x y w", "")).is_err());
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
