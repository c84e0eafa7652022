//! What keepers ask of each other. Only a keeper's certificate opens these routes.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelock_ledger::{Hash, Id, Result};
use tokio::net::lookup_host;
use tokio::time::timeout;

use super::clocks::{self, Clocks};
use super::decision::{Founding, KeeperIndex, Phase, Report, majority};
use super::etcd::{Revision, Version};
use crate::tls::Dialer;
use crate::wire::{self, Position};
use crate::{Plan, Role, Server};

/// A keeper that takes longer to say what it is doing counts as silent.
pub const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(20);
/// Followed by a hash. It gives the keeper's own copy of that input.
pub const OWN_INPUTS: &str = "/peer/inputs";

/// A header with the [roll](Peers::roll) of the keeper that asks.
pub const ROLL: &str = "tidelock-roll";

/// A question, with the route that takes it.
pub trait Call: Serialize + DeserializeOwned {
    const PATH: &str;
    const TIMEOUT: Duration = Duration::from_secs(10);
    /// Whether an answer counts only with a reading of the keeper's clock.
    const NEEDS_CLOCK: bool = false;
    type Answer: Serialize + DeserializeOwned;
}

/// The facts that a cluster has at one revision of its etcd.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub revision: Revision,
    pub ledger: Position,
    /// Drawn for the block at that revision. An etcd whose member has gone back may use a revision twice.
    pub nonce: u64,
}

#[derive(Serialize, Deserialize)]
pub struct WhatAreYouDoing;

impl Call for WhatAreYouDoing {
    const PATH: &str = "/peer/report";
    const TIMEOUT: Duration = REPORT_TIMEOUT;
    type Answer = Report;
}

#[derive(Serialize, Deserialize)]
pub struct HasYourDiskFailed;

impl Call for HasYourDiskFailed {
    const PATH: &str = "/peer/disk";
    const TIMEOUT: Duration = REPORT_TIMEOUT;
    type Answer = bool;
}

/// Asks where the keeper's journal is, if it has served since it opened that.
#[derive(Serialize, Deserialize)]
pub struct ServedJournal;

impl Call for ServedJournal {
    const PATH: &str = "/peer/served-journal";
    const TIMEOUT: Duration = REPORT_TIMEOUT;
    const NEEDS_CLOCK: bool = true;
    type Answer = Option<Position>;
}

/// Succeeds once the keeper, as a voter of `cluster`, has synced the facts of `mark`. Returns its own mark.
#[derive(Serialize, Deserialize)]
pub struct Confirm {
    pub cluster: Founding,
    pub mark: Mark,
}

impl Call for Confirm {
    const PATH: &str = "/peer/confirm";
    const TIMEOUT: Duration = Duration::from_secs(3);
    const NEEDS_CLOCK: bool = true;
    type Answer = Mark;
}

/// Asks for the journal's facts after the first of these positions that it has been at.
#[derive(Serialize, Deserialize)]
pub struct ReadJournal(pub Vec<Position>);

#[derive(Serialize, Deserialize)]
pub struct JournalPage {
    /// The count of the position that precedes the page.
    pub start: u64,
    pub facts: Vec<Bytes>,
    pub next: Position,
    pub is_last: bool,
    /// If the keeper votes: its cluster, and the mark at which the last page ends.
    pub vote: Option<(Founding, Mark)>,
}

impl Call for ReadJournal {
    const PATH: &str = "/peer/journal";
    type Answer = JournalPage;
}

/// Has facts from the asking keeper's journal committed.
#[derive(Serialize, Deserialize)]
pub struct Contribute(pub Vec<Bytes>);

impl Call for Contribute {
    const PATH: &str = "/peer/contribute";
    type Answer = ();
}

/// Has a keeper drop this [deletion](super::overruling) from its journal.
#[derive(Serialize, Deserialize)]
pub struct Overrule(pub Bytes);

impl Call for Overrule {
    const PATH: &str = "/peer/overrule";
    const TIMEOUT: Duration = REPORT_TIMEOUT;
    type Answer = ();
}

/// Has a keeper's old member of etcd replaced by a learner.
#[derive(Serialize, Deserialize)]
pub struct Admit {
    pub joiner: KeeperIndex,
    /// The keepers whose names give no address on the joiner's machine.
    pub nameless: Vec<KeeperIndex>,
}

#[derive(Serialize, Deserialize)]
pub struct Admission {
    pub cluster: Founding,
    pub learner: u64,
    pub members: Vec<KeeperIndex>,
    /// The learner must apply Raft's log up to here before it votes.
    pub index: u64,
}

impl Call for Admit {
    const PATH: &str = "/peer/admit";
    type Answer = Admission;
}

/// Gives this learner its vote.
#[derive(Serialize, Deserialize)]
pub struct Promote(pub u64);

impl Call for Promote {
    const PATH: &str = "/peer/promote";
    type Answer = ();
}

#[derive(Serialize, Deserialize)]
pub struct ListInputs;

impl Call for ListInputs {
    const PATH: &str = "/peer/list-inputs";
    type Answer = Vec<Hash>;
}

/// Asks for a number that is the same on keepers that have the same inputs.
#[derive(Serialize, Deserialize)]
pub struct DigestOfInputs;

impl Call for DigestOfInputs {
    const PATH: &str = "/peer/digest-of-inputs";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Answer = u128;
}

/// This and the next two are the steps by which [inputs are freed](super::inputs).
#[derive(Serialize, Deserialize)]
pub struct MarkInputs {
    pub round: Id,
    pub hashes: Vec<Hash>,
}

impl Call for MarkInputs {
    const PATH: &str = "/peer/mark-inputs";
    type Answer = ();
}

#[derive(Serialize, Deserialize)]
pub struct FreeInputs {
    pub round: Id,
    pub hashes: Vec<Hash>,
}

impl Call for FreeInputs {
    const PATH: &str = "/peer/free-inputs";
    type Answer = ();
}

#[derive(Serialize, Deserialize)]
pub struct HoldInputs(pub Vec<Hash>);

impl Call for HoldInputs {
    const PATH: &str = "/peer/hold-inputs";
    /// Whether the keeper has them all.
    type Answer = bool;
}

/// Asks for the Unix time in milliseconds.
#[derive(Serialize, Deserialize)]
pub struct WallClock;

impl Call for WallClock {
    const PATH: &str = "/peer/wall-clock";
    const TIMEOUT: Duration = REPORT_TIMEOUT;
    type Answer = u64;
}

/// Has the keeper begin to fetch the inputs that it has missed.
#[derive(Serialize, Deserialize)]
pub struct CatchUp;

impl Call for CatchUp {
    const PATH: &str = "/peer/catch-up";
    type Answer = ();
}

/// Asks a voter for the oldest version of etcd that can join its cluster.
#[derive(Serialize, Deserialize)]
pub struct OldestEtcd;

impl Call for OldestEtcd {
    const PATH: &str = "/peer/oldest-etcd";
    type Answer = Version;
}

/// Succeeds once the keeper has synced this input, which it takes from another if it must.
#[derive(Serialize, Deserialize)]
pub struct KeepInput(pub Hash);

impl Call for KeepInput {
    const PATH: &str = "/peer/keep-input";
    const TIMEOUT: Duration = Duration::from_mins(10);
    type Answer = ();
}

#[derive(Clone)]
pub struct Peers {
    dialer: Dialer,
    pub all: Vec<Server>,
    pub me: KeeperIndex,
    /// A digest of the keepers' names and addresses. Keepers whose rolls differ don't answer each other, or else
    /// a keeper that has moved could be in two majorities: one at its old address, and one at its new.
    pub roll: String,
    pub clocks: Arc<Clocks>,
}

impl Peers {
    pub fn new(plan: &Plan) -> io::Result<Self> {
        let own = plan.own_server(Role::Keeper)?;
        let me = plan.keepers.iter().position(|keeper| keeper == own).expect("it is one of them");
        let dialer = Dialer::new(&plan.credentials, Role::Keeper)?;
        let clocks = Arc::new(Clocks::new(me, plan.keepers.len()));
        let roll = plan.keepers.iter().map(|keeper| format!("{}={},", keeper.name, keeper.address));
        let roll = format!("{:.16}", Hash::of(String::from_iter(roll).as_bytes()).to_string());
        Ok(Self { dialer, all: plan.keepers.clone(), me, roll, clocks })
    }

    /// A connection is served by the threads that have opened it. So a duty must not share those of the rounds.
    pub fn with_own_connections(&self) -> Self {
        Self { dialer: self.dialer.with_own_connections(), ..self.clone() }
    }

    pub fn majority(&self) -> usize {
        majority(self.all.len())
    }

    pub fn others(&self) -> impl Iterator<Item = KeeperIndex> + use<> {
        let me = self.me;
        (0..self.all.len()).filter(move |&keeper| keeper != me)
    }

    pub fn name(&self, keeper: KeeperIndex) -> &str {
        &self.all[keeper].name
    }

    pub fn names(&self, keepers: &[KeeperIndex]) -> String {
        Vec::from_iter(keepers.iter().map(|&keeper| self.name(keeper))).join(", ")
    }

    /// Where the keeper's etcd listens for the others.
    pub fn etcd_url(&self, keeper: KeeperIndex) -> String {
        let address = &self.all[keeper].address;
        address.with_port(address.port + 1).url("")
    }

    /// Returns the other keepers whose names don't resolve here, or not at once.
    pub async fn nameless(&self) -> Vec<KeeperIndex> {
        let unless_found = async |keeper: KeeperIndex| {
            let lookup = lookup_host(self.all[keeper].address.to_string());
            (!matches!(timeout(REPORT_TIMEOUT, lookup).await, Ok(Ok(_)))).then_some(keeper)
        };
        join_all(self.others().map(unless_found)).await.into_iter().flatten().collect()
    }

    /// Whether `keeper` has ever answered this process.
    pub fn has_answered(&self, keeper: KeeperIndex) -> bool {
        self.clocks.readings()[keeper].is_some()
    }

    pub fn request(&self, method: Method, keeper: KeeperIndex, path: &str) -> RequestBuilder {
        self.dialer.request(method, &self.all[keeper], path).header(ROLL, &self.roll)
    }

    pub async fn ask<C: Call>(&self, keeper: KeeperIndex, question: &C) -> Result<C::Answer> {
        let request = self.request(Method::POST, keeper, C::PATH).timeout(C::TIMEOUT);
        let request = request.header(clocks::HEADER, self.clocks.id).body(wire::encode(question));
        let answer = async {
            let sent_ms = self.clocks.now_ms();
            let response = request.send().await.map_err(wire::transport)?;
            let stamp = response.headers().get(clocks::HEADER);
            let stamp = stamp.and_then(|stamp| serde_json::from_slice(stamp.as_bytes()).ok());
            let has_clock = stamp.is_some_and(|stamp| self.clocks.note(keeper, sent_ms, stamp));
            if C::NEEDS_CLOCK && !has_clock {
                return Err(wire::unavailable("its clock couldn't be read in time"));
            }
            wire::decode(&wire::bytes(wire::successful(response).await?).await?)
        };
        answer.await.map_err(|error| {
            wire::unavailable(format_args!("keeper {}: {error}", self.name(keeper)))
        })
    }

    /// Returns a report for each keeper, with `own` for this one. A keeper that is not to be waited for counts as
    /// silent if its disk has failed, unless it still votes.
    pub async fn reports(&self, own: Report) -> Vec<Option<Report>> {
        let mut reports = join_all(
            self.others().map(async |keeper| self.ask(keeper, &WhatAreYouDoing).await.ok()),
        )
        .await;
        reports.insert(self.me, Some(own));
        for keeper in self.others() {
            let is_out = |report: &Report| !matches!(report.phase, Phase::Voting { .. });
            if reports[keeper].as_ref().is_some_and(is_out)
                && reports.iter().flatten().any(|report| report.without.contains(&keeper))
                && self.ask(keeper, &HasYourDiskFailed).await.unwrap_or(false)
            {
                reports[keeper] = None;
            }
        }
        reports
    }

    pub async fn input(&self, keeper: KeeperIndex, hash: Hash) -> Result<Response> {
        let request = self.request(Method::GET, keeper, &format!("{OWN_INPUTS}/{hash}"));
        wire::within(FIRST_BYTE_TIMEOUT, "another keeper", wire::send(request)).await
    }
}
