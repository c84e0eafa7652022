//! How far a node has come, and how its peers learn that. The asker sends a nonce, and the answer is
//! signed with it, so nobody without the plan can open a gate.

use std::fmt;
use std::io::{self, Read, Write};
use std::net::{SocketAddrV4, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ceph::Freshness;
use super::plan::{Plan, STATUS_PORT};
use crate::random;

const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ANSWER_BYTES: u64 = 1024;

/// In the order in which a node passes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Starting,
    MonitorAtGate(Freshness),
    MonitorAdmitted,
    /// The OSD runs, but the monitors won't mark it up.
    OsdAtGate,
    /// The pools demand every copy, while the OSD compares its logs with its peers'.
    OsdPeering,
    /// The OSD knows all that it lacks, and so can't deny any of it.
    CaughtUp,
    Serving,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub stage: Stage,
    pub is_in_quorum: bool,
    /// Whether every object that this node is the primary for has all its copies.
    pub is_clean: bool,
}

impl Plan {
    /// Asks every node at once. One that doesn't answer is `None`.
    pub fn statuses(&self) -> Vec<Option<Status>> {
        thread::scope(|scope| {
            let ask = |index| scope.spawn(move || self.ask(index).ok());
            let asked: Vec<_> = (0..self.nodes.len()).map(ask).collect();
            asked.into_iter().map(|it| it.join().expect("asking doesn't panic")).collect()
        })
    }

    /// Whether every node serves, and every object has all its copies.
    pub fn is_whole(&self) -> bool {
        let is_well = |it: Status| it.stage == Stage::Serving && it.is_in_quorum && it.is_clean;
        self.statuses().into_iter().all(|status| status.is_some_and(is_well))
    }

    fn ask(&self, index: usize) -> io::Result<Status> {
        let mut peer = TcpStream::connect_timeout(&self.status_address(index).into(), TIMEOUT)?;
        peer.set_read_timeout(Some(TIMEOUT))?;
        let (nonce, mut signature, mut answer) = (random()?, [0; 32], Vec::new());
        peer.write_all(&nonce)?;
        peer.read_exact(&mut signature)?;
        peer.take(MAX_ANSWER_BYTES).read_to_end(&mut answer)?;
        if self.sign(index, nonce, &answer) != signature {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        Ok(serde_json::from_slice(&answer)?)
    }

    /// Answers for the rest of the process's life.
    pub(super) fn publish(&self, index: usize, status: Arc<Mutex<Status>>) -> io::Result<()> {
        let (listener, plan) = (TcpListener::bind(self.status_address(index))?, self.clone());
        let answer = move |mut peer: TcpStream| -> io::Result<()> {
            let mut nonce = [0; 16];
            peer.set_read_timeout(Some(TIMEOUT / 4))?;
            peer.read_exact(&mut nonce)?;
            let answer = serde_json::to_vec(&*status.lock().expect("no holder panics"))?;
            peer.write_all(&[plan.sign(index, nonce, &answer).as_bytes(), &answer[..]].concat())
        };
        thread::spawn(move || listener.incoming().flatten().for_each(|peer| _ = answer(peer)));
        Ok(())
    }

    fn sign(&self, index: usize, nonce: [u8; 16], answer: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.derive(&format!("status {index}")), &[&nonce, answer].concat())
    }

    fn status_address(&self, index: usize) -> SocketAddrV4 {
        SocketAddrV4::new(self.nodes[index], STATUS_PORT)
    }
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Starting => "starting",
            Self::MonitorAtGate(_) => "waiting for a quorum of the other nodes, or for all nodes",
            Self::MonitorAdmitted => "joining the monitors' quorum",
            Self::OsdAtGate => "waiting for every other node's disk",
            Self::OsdPeering => "comparing its disk with the others",
            Self::CaughtUp => "starting its gateway",
            Self::Serving => "serving",
        })
    }
}
