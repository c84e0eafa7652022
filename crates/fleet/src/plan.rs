//! The file that each member of a fleet is given: where the servers are, and who it is itself.

use std::collections::BTreeSet;
use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelock_untrusted::invalid;

use crate::{Address, is_hex};

pub(crate) const FORMAT: u32 = 1;
pub(crate) const ID_BYTES: usize = 8;
const MAX_FILE_BYTES: u64 = 16 << 20;

/// Holds secrets, and so has no `Debug`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Plan {
    pub format: u32,
    /// Random, so that a folder of one fleet is never taken for another's by mistake. It proves nothing.
    pub fleet: String,
    pub keepers: Vec<Server>,
    /// Those that were planned when this file was written. The keepers know of any that joined later.
    pub shelves: Vec<Server>,
    /// `s3://BUCKET/PREFIX`, if blobs go there and not to shelves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket: Option<String>,
    pub member: Member,
    pub credentials: Credentials,
    /// Only in a keeper's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keeper_secrets: Option<KeeperSecrets>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    pub name: String,
    /// A keeper's etcd also takes the next port.
    pub address: Address,
}

/// Whom a certificate names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub role: Role,
    /// A server's name, a user's, or that of a group of workers.
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Submits sweeps and retires shelves, and may do all that a worker may.
    Owner,
    /// Takes jobs, and adds blobs and results.
    Worker,
    /// Only reads.
    Reader,
    /// The only role that may delete a blob.
    Keeper,
    /// Only tells the keepers where it is.
    Shelf,
}

/// One end of mutual TLS, all in PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// The certificate that the other end's must be signed by.
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct KeeperSecrets {
    /// Signs receipts. The same for all keepers.
    pub receipt_key: [u8; 32],
    /// For etcd, as server, peer and client. etcd admits every certificate of an authority, so
    /// these have one of their own, which signs nothing else.
    pub etcd: Credentials,
}

impl Plan {
    /// Refuses a file that other users can read or change, or that `fleet plan` can't have written, or
    /// whose certificate has expired.
    pub fn read(path: &Path) -> io::Result<Self> {
        let plan: Self = read_secret(path)?;
        plan.check().map(|()| plan).map_err(unusable(path))
    }

    /// A plan may be a stranger's, and its fields end up in paths, URLs and messages.
    fn check(&self) -> io::Result<()> {
        let Self {
            format: _,
            fleet,
            keepers,
            shelves,
            bucket,
            member,
            credentials,
            keeper_secrets,
        } = self;
        let are_named = |servers: &[Server]| {
            let mut names = BTreeSet::new();
            servers.iter().all(|server| is_name(&server.name) && names.insert(&server.name))
        };
        let certificate = credentials.read_certificate()?;
        let have_two_ports = keepers.iter().all(|keeper| keeper.address.port < u16::MAX);
        let fields = [
            ("fleet", is_hex::<ID_BYTES>(fleet)),
            ("keepers", (1..=5).contains(&keepers.len()) && are_named(keepers) && have_two_ports),
            ("shelves", are_named(shelves)),
            ("bucket", bucket.as_deref().is_none_or(is_bucket)),
            ("member", is_name(&member.name) && certificate.member == *member),
            ("keeper_secrets", keeper_secrets.is_some() == (member.role == Role::Keeper)),
        ];
        match fields.into_iter().find(|(_, is_sound)| !is_sound) {
            None => certificate.require_unexpired().map_err(invalid),
            Some((field, _)) => {
                Err(invalid(format_args!("its `{field}` isn't what `tidelock fleet plan` wrote")))
            }
        }
    }

    /// Refuses the plan unless it is for one of `roles`.
    pub fn require(&self, roles: &[Role]) -> io::Result<()> {
        if roles.contains(&self.member.role) {
            return Ok(());
        }
        let wanted: Vec<_> = roles.iter().map(|role| role.name()).collect();
        let (role, wanted) = (self.member.role, wanted.join(" or "));
        let problem = format!("the fleet's file is for the role {role}, and this needs {wanted}");
        Err(io::Error::new(ErrorKind::PermissionDenied, problem))
    }

    /// The server that this plan is for, which must be of `role`.
    pub fn own_server(&self, role: Role) -> io::Result<&Server> {
        self.require(&[role])?;
        let servers = if role == Role::Keeper { &self.keepers } else { &self.shelves };
        let own = servers.iter().find(|server| server.name == self.member.name);
        own.ok_or_else(|| invalid(format_args!("the plan has no {}", self.member)))
    }
}

/// Reads a file of JSON whose `format` is ours. No error quotes it.
pub(crate) fn read_secret<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    #[derive(Deserialize)]
    struct Numbered {
        format: u32,
    }
    let malformed = |error: serde_json::Error| {
        let line = error.line();
        invalid(format_args!("it isn't the file that `tidelock fleet plan` wrote (line {line})"))
    };
    let read = || {
        let (file, mut text) = (File::open(path)?, Vec::new());
        (&file).take(MAX_FILE_BYTES).read_to_end(&mut text)?;
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
        let Numbered { format } = serde_json::from_slice(text).map_err(malformed)?;
        if format != FORMAT {
            return Err(invalid(format_args!("it has format {format}, and we read {FORMAT}")));
        }
        // A group may share it, as Kubernetes does with a pod's secrets.
        if file.metadata()?.mode() & 0o007 != 0 {
            return Err(invalid(
                "it holds a key, and every user can read it; run `chmod 600` on it",
            ));
        }
        serde_json::from_slice(text).map_err(malformed)
    };
    read().map_err(unusable(path))
}

fn unusable(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("can't use {}: {error}", path.display()))
}

/// Whether a member may be called `name`, which becomes a label of DNS in its certificate.
pub(crate) fn is_name(name: &str) -> bool {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    name.bytes().all(is_allowed) && name.trim_matches('-') == name && (1..=32).contains(&name.len())
}

pub(crate) fn is_bucket(location: &str) -> bool {
    let names_one =
        url::Url::parse(location).is_ok_and(|url| url.scheme() == "s3" && url.has_host());
    names_one && !location.contains(['@', '?'])
}

impl Server {
    pub fn shares_machine_with(&self, other: &Self) -> bool {
        self.address.host() == other.address.host()
    }
}

impl Member {
    /// Its name, unless it is the client that everybody of its role may share.
    pub fn personal_name(&self) -> Option<&str> {
        (self.role.is_client() && self.name != self.role.name()).then_some(&self.name)
    }

    /// Fails unless its orders may take the share of `user`.
    pub fn may_order_for(&self, user: &str) -> Result<(), String> {
        match self.personal_name() {
            Some(own) if own != user => Err(format!(
                "the fleet's file is that of {own}, who may not order for another user"
            )),
            _ => Ok(()),
        }
    }
}

impl Role {
    pub const ALL: [Self; 5] = [Self::Owner, Self::Worker, Self::Reader, Self::Keeper, Self::Shelf];

    /// Whether its certificates expire and can be revoked. The other roles are servers.
    pub fn is_client(self) -> bool {
        matches!(self, Self::Owner | Self::Worker | Self::Reader)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Owner => "owner",
            Self::Worker => "worker",
            Self::Reader => "reader",
            Self::Keeper => "keeper",
            Self::Shelf => "shelf",
        }
    }
}

impl Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.name())
    }
}

impl Display for Member {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {}", self.role, self.name)
    }
}
