//! A keeper's own etcd: its process, and the few calls that are made to it, through the JSON
//! gateway on a Unix socket that only the keeper's user can reach.

use std::fmt::{self, Display};
use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{Stream, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidelock_ledger::{Error, Result};
use tidelock_untrusted::invalid;

use crate::wire::{self, unavailable};
use crate::{Credentials, Process};

/// In the keeper's folder.
pub const FOLDER: &str = "etcd";
/// etcd takes a socket's name from a URL's host and port.
const SOCKET: &str = "socket:0";
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// etcd's count of the changes to its keys.
pub type Revision = u64;

/// The first two numbers of a version of etcd.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Version(u32, u32);

impl Version {
    /// etcd 3.6 renames one of the [`arguments`], and no keeper has been tested with it.
    const NEWEST: Self = Self(3, 5);

    /// Returns the version of `program`. Fails if it is later than any that keepers can use.
    pub fn of(program: &Path) -> io::Result<Self> {
        let said = Command::new(program).arg("--version").output()?.stdout;
        let version = String::from_utf8_lossy(&said).split_whitespace().find_map(Self::parse);
        let problem = || format!("`{} --version` names no version", program.display());
        let version = version.ok_or_else(|| io::Error::other(problem()))?;
        if version > Self::NEWEST {
            return Err(invalid(format_args!(
                "{} is etcd {version}, which is too new; put etcd 3.4 or {} first in PATH",
                program.display(),
                Self::NEWEST
            )));
        }
        Ok(version)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split('.').map(str::parse);
        Some(Self(numbers.next()?.ok()?, numbers.next()?.ok()?))
    }
}

impl Display for Version {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.{}", self.0, self.1)
    }
}

/// What etcd needs to know to start as a member of one cluster.
pub struct Membership {
    pub name: String,
    pub peer_url: String,
    /// Where `peer_url` leads on this machine. etcd listens on no DNS name.
    pub listen: SocketAddr,
    /// Every member's name and peer URL.
    pub members: Vec<(String, String)>,
    pub token: String,
    pub is_founder: bool,
}

/// Dropping it returns when etcd can no longer vote.
pub struct EtcdProcess {
    process: Process,
    log: PathBuf,
}

impl EtcdProcess {
    /// Starts `program` on an empty `folder`: whatever was there is deleted.
    pub fn start(
        program: &Path,
        folder: &Path,
        member: &Membership,
        tls: &Credentials,
    ) -> io::Result<(Self, Etcd)> {
        if folder.exists() {
            fs::remove_dir_all(folder)?;
        }
        DirBuilder::new().mode(0o700).create(folder)?;
        fs::write(folder.join("authority.pem"), &tls.authority)?;
        fs::write(folder.join("certificate.pem"), &tls.certificate)?;
        tidelock_untrusted::private::write(&folder.join("key.pem"), &tls.key)?;
        let log = folder.join("log");
        let process = Process::start(program, Some(&log), |command| {
            // etcd would read flags and a proxy from the environment too.
            command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
            command.args(arguments(member)).current_dir(folder)
        })?;
        Ok((Self { process, log }, Etcd::connect(folder, tls)?))
    }

    /// Gives back the room that an etcd which has ended took in `folder`. Its log stays.
    pub fn clear(folder: &Path) {
        fs::remove_dir_all(folder.join("data")).ok();
    }

    /// Returns when an etcd was last started in `folder`.
    pub fn last_start(folder: &Path) -> io::Result<SystemTime> {
        folder.join("key.pem").metadata()?.modified()
    }

    pub fn has_data(folder: &Path) -> bool {
        folder.join("data").exists()
    }

    /// Returns when etcd has ended, with its last words.
    pub async fn ended(&mut self) -> Error {
        let ending = self.process.ended().await;
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        unavailable(format_args!("etcd has stopped: {ending}: {}", last_words(&log)))
    }
}

/// Go follows the reason for a crash with its stacks.
fn last_words(log: &str) -> &str {
    let is_reason = |line: &&str| line.starts_with("panic: ") || line.starts_with("fatal error: ");
    log.lines().find(is_reason).or(log.lines().last()).unwrap_or_default()
}

fn arguments(member: &Membership) -> Vec<String> {
    let members: Vec<_> =
        member.members.iter().map(|(name, url)| format!("{name}={url}")).collect();
    let fixed = [
        "--data-dir=data",
        "--peer-client-cert-auth",
        "--peer-trusted-ca-file=authority.pem",
        "--peer-cert-file=certificate.pem",
        "--peer-key-file=key.pem",
        // A peer may call from another address than it listens on. Only keepers have a certificate.
        "--experimental-peer-skip-client-san-verification",
        // No start ever reads this folder again. What must last is synced in the journals.
        "--unsafe-no-fsync",
        // The strict check adds no learner while any member is dead. A sponsor asks a majority itself.
        "--strict-reconfig-check=false",
        // A member that was cut off doesn't unseat the leader when it comes back.
        "--pre-vote",
        // Old parts of the write-ahead log are deleted only after a snapshot.
        "--snapshot-count=1000",
        // Compaction keeps the database small. A quota would end all writes after one burst.
        "--quota-backend-bytes=-1",
        "--logger=zap",
        "--log-level=error",
    ];
    let varying = [
        format!("--name={}", member.name),
        format!("--listen-client-urls=unix://{SOCKET}"),
        format!("--advertise-client-urls=unix://{SOCKET}"),
        format!("--listen-peer-urls=https://{}", member.listen),
        format!("--initial-advertise-peer-urls={}", member.peer_url),
        format!("--initial-cluster={}", members.join(",")),
        format!("--initial-cluster-token={}", member.token),
        format!("--initial-cluster-state={}", if member.is_founder { "new" } else { "existing" }),
    ];
    fixed.map(String::from).into_iter().chain(varying).collect()
}

pub struct Member {
    pub id: u64,
    pub peer_url: String,
    pub is_learner: bool,
}

/// A key that was created with a lease.
#[derive(Clone, Copy)]
pub struct Claim {
    pub lease: u64,
    pub revision: Revision,
}

/// A value that a key was given.
pub struct Change {
    pub revision: Revision,
    pub value: Vec<u8>,
}

pub enum Watched {
    Changes(Vec<Change>),
    /// The next changes are no longer in etcd.
    Compacted,
}

pub struct Etcd {
    http: reqwest::Client,
    /// The socket is reached through this descriptor, since its own path may be too long for one.
    _folder: File,
}

impl Etcd {
    fn connect(folder: &Path, tls: &Credentials) -> io::Result<Self> {
        let folder = File::open(folder)?;
        let socket = format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd());
        let http = reqwest::Client::builder().tls_backend_preconfigured(tls.client_config()?);
        let http = http.no_proxy().unix_socket(socket).build();
        Ok(Self { http: http.map_err(io::Error::other)?, _folder: folder })
    }

    fn request(&self, call: &str, body: &Value) -> reqwest::RequestBuilder {
        self.http.post(format!("http://etcd/v3/{call}")).body(body.to_string())
    }

    async fn call(&self, call: &str, body: Value) -> Result<Value> {
        let request = self.request(call, &body).timeout(CALL_TIMEOUT);
        let answer = async { parse(&wire::bytes(wire::send(request).await?).await?) }.await;
        answer.map_err(|error| unavailable(format_args!("etcd's {call} failed: {error}")))
    }

    /// The oldest version among the members. None that is older can join them.
    pub async fn cluster_version(&self) -> Result<Version> {
        let request = self.http.get("http://etcd/version").timeout(CALL_TIMEOUT);
        let versions = parse(&wire::bytes(wire::send(request).await?).await?)?;
        let version = versions["etcdcluster"].as_str().and_then(Version::parse);
        version.ok_or_else(|| unavailable("etcd's members have not agreed on a version yet"))
    }

    pub async fn put(&self, key: &str, value: &[u8]) -> Result<Revision> {
        let answer =
            self.call("kv/put", json!({"key": encode(key), "value": encode(value)})).await?;
        number(&answer["header"]["revision"])
    }

    /// Returns the revision of the key's last change as a quorum knows it, or 0 if there was none.
    pub async fn last_change(&self, key: &str) -> Result<Revision> {
        let answer = self.call("kv/range", json!({"key": encode(key), "keys_only": true})).await?;
        number(&answer["kvs"][0]["mod_revision"])
    }

    /// Returns every change to `key` after `revision`, in order, as they come.
    pub async fn watch(
        &self,
        key: &str,
        revision: Revision,
    ) -> Result<impl Stream<Item = Result<Watched>> + use<>> {
        let body = json!({"create_request": {"key": encode(key), "start_revision": revision + 1}});
        let response = wire::send(self.request("watch", &body)).await?;
        Ok(stream::try_unfold((response, Vec::new()), async |(mut response, mut buffer)| {
            let Some(line) = next_line(&mut response, &mut buffer).await? else { return Ok(None) };
            Ok(Some((watched(&parse(&line)?["result"])?, (response, buffer))))
        }))
    }

    /// Forgets the changes before `revision`.
    pub async fn compact(&self, revision: Revision) -> Result<()> {
        self.call("kv/compaction", json!({"revision": revision})).await.map(drop)
    }

    /// Creates `key` with a new lease unless it exists.
    pub async fn claim(&self, key: &str, time_to_live: Duration) -> Result<Option<Claim>> {
        if self.last_change(key).await? != 0 {
            return Ok(None);
        }
        let lease = self.call("lease/grant", json!({"TTL": time_to_live.as_secs()})).await?;
        let transaction = json!({
            "compare": [{"key": encode(key), "target": "CREATE", "create_revision": 0}],
            "success": [{"request_put": {"key": encode(key), "lease": lease["ID"]}}],
        });
        let outcome = self.call("kv/txn", transaction).await?;
        let claim = Claim {
            lease: number(&lease["ID"])?,
            revision: number(&outcome["header"]["revision"])?,
        };
        Ok((outcome["succeeded"] == true).then_some(claim))
    }

    /// Returns whether the lease still ran, and so has its whole time again.
    pub async fn renew(&self, lease: u64) -> Result<bool> {
        let answer = self.call("lease/keepalive", json!({"ID": lease.to_string()})).await?;
        Ok(number(&answer["result"]["TTL"])? > 0)
    }

    pub async fn members(&self) -> Result<Vec<Member>> {
        members(&self.call("cluster/member/list", json!({})).await?)
    }

    pub async fn remove_member(&self, id: u64) -> Result<()> {
        self.call("cluster/member/remove", json!({"ID": id.to_string()})).await.map(drop)
    }

    /// Returns the new member's id, and all members.
    pub async fn add_learner(&self, peer_url: &str) -> Result<(u64, Vec<Member>)> {
        let answer = self
            .call("cluster/member/add", json!({"peerURLs": [peer_url], "isLearner": true}))
            .await?;
        Ok((number(&answer["member"]["ID"])?, members(&answer)?))
    }

    pub async fn promote(&self, id: u64) -> Result<()> {
        self.call("cluster/member/promote", json!({"ID": id.to_string()})).await.map(drop)
    }

    /// Has any other voting member lead. Fails unless this one does.
    pub async fn hand_over(&self) -> Result<()> {
        let status = self.call("maintenance/status", json!({})).await?;
        let (own, mut others) = (number(&status["header"]["member_id"])?, self.members().await?);
        others.retain(|member| member.id != own && !member.is_learner);
        let heir =
            fastrand::choice(others).ok_or_else(|| unavailable("etcd has no other member"))?;
        let body = json!({"targetID": heir.id.to_string()});
        self.call("maintenance/transfer-leadership", body).await.map(drop)
    }

    /// Returns the index of the last entry of Raft's log that this member has applied.
    pub async fn applied_index(&self) -> Result<u64> {
        number(&self.call("maintenance/status", json!({})).await?["raftAppliedIndex"])
    }
}

/// `buffer` holds what has been read beyond the last line.
async fn next_line(
    response: &mut reqwest::Response,
    buffer: &mut Vec<u8>,
) -> Result<Option<Vec<u8>>> {
    let mut searched = 0;
    loop {
        if let Some(found) = memchr::memchr(b'\n', &buffer[searched..]) {
            let rest = buffer.split_off(searched + found + 1);
            return Ok(Some(std::mem::replace(buffer, rest)));
        }
        searched = buffer.len();
        let Some(piece) = response.chunk().await.map_err(wire::transport)? else { return Ok(None) };
        buffer.extend_from_slice(&piece);
    }
}

fn parse(bytes: &[u8]) -> Result<Value> {
    let answer: Value = serde_json::from_slice(bytes).map_err(unavailable)?;
    if answer["error"].is_null() { Ok(answer) } else { Err(unavailable(&answer["error"])) }
}

fn watched(result: &Value) -> Result<Watched> {
    if number(&result["compact_revision"])? > 0 {
        return Ok(Watched::Compacted);
    }
    if result["canceled"] == true {
        return Err(unavailable(&result["cancel_reason"]));
    }
    let change = |event: &Value| {
        let value = BASE64_STANDARD.decode(event["kv"]["value"].as_str().unwrap_or_default());
        Ok(Change {
            revision: number(&event["kv"]["mod_revision"])?,
            value: value.map_err(unavailable)?,
        })
    };
    list(&result["events"]).map(change).collect::<Result<_>>().map(Watched::Changes)
}

fn members(answer: &Value) -> Result<Vec<Member>> {
    let member = |member: &Value| {
        let peer_url = member["peerURLs"][0].as_str().unwrap_or_default().into();
        Ok(Member { id: number(&member["ID"])?, peer_url, is_learner: member["isLearner"] == true })
    };
    list(&answer["members"]).map(member).collect()
}

fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

/// The gateway writes a number of 64 bits as a string, and leaves out a zero.
fn number(value: &Value) -> Result<u64> {
    match value {
        Value::Null => Ok(0),
        Value::String(digits) => digits.parse().map_err(unavailable),
        other => Err(unavailable(format_args!("etcd gave {other} for a number"))),
    }
}

/// The gateway leaves out an empty list.
fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

#[test]
fn a_crash_is_told_by_its_reason() {
    assert_eq!(last_words("old\npanic: why\n\ngoroutine 1 [running]:\n\tmain.go:1"), "panic: why");
    assert_eq!(last_words("old\nwhy\n"), "why");
}
