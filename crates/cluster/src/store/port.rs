//! The port on which nodes ask each other. A request holds a nonce and is signed, and its answer is
//! signed with that nonce. So nobody without the plan can open a gate, replay an old answer, or make
//! a node do any work.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddrV4, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use socket2::SockRef;

use super::plan::{Plan, STATUS_PORT};
use super::status::Status;
use super::view::View;
use crate::random;

/// For a whole request, and for the answer to one that needs no daemon.
pub(super) const TIMEOUT: Duration = Duration::from_secs(1);
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// More than a packet holds, since a link that loses only large packets is of no use to Ceph.
const MIN_ANSWER_BYTES: usize = 10_000;
/// Connections that have yet to send their request. One more ends the oldest.
const MAX_WAITING: usize = 128;
/// Views that are being taken, which lasts while a daemon stalls.
const MAX_VIEWS: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Question {
    Status,
    /// A view of the monitor alone.
    Monitor,
    /// A view of all the daemons.
    Daemons,
}

/// A [`Question`], and then the nonce.
type Request = [u8; 17];

impl Plan {
    /// Asks every node at once. One that doesn't answer is `None`.
    pub fn statuses(&self) -> Vec<Option<Status>> {
        self.ask_all(|index| self.ask(index, Question::Status))
    }

    /// As [`statuses`](Self::statuses), but each node asks its daemons afresh.
    pub(super) fn views(&self, question: Question) -> Vec<Option<View>> {
        self.ask_all(|index| {
            // This finds a silent node much sooner.
            self.ask::<Status>(index, Question::Status)?;
            self.ask(index, question)
        })
    }

    pub(super) fn ask_all<T: Send>(
        &self,
        ask: impl Fn(usize) -> io::Result<T> + Sync,
    ) -> Vec<Option<T>> {
        let ask = &ask;
        thread::scope(|scope| {
            let start = |index| scope.spawn(move || ask(index).ok());
            let asked: Vec<_> = (0..self.nodes.len()).map(start).collect();
            asked.into_iter().map(|it| it.join().expect("asking doesn't panic")).collect()
        })
    }

    pub(super) fn ask<T: DeserializeOwned>(
        &self,
        index: usize,
        question: Question,
    ) -> io::Result<T> {
        let mut request: Request = random()?;
        request[0] = question as u8;
        let mut peer = TcpStream::connect_timeout(&self.status_address(index).into(), TIMEOUT)?;
        // Or each question would leave a socket in `TIME_WAIT` for a minute, and a node asks many.
        SockRef::from(&peer).set_linger(Some(Duration::ZERO))?;
        peer.write_all(&[&request[..], self.sign("request", index, &request).as_bytes()].concat())?;
        let timeout = if question == Question::Status { TIMEOUT } else { VIEW_TIMEOUT };
        let said = read_within(&peer, MAX_ANSWER_BYTES, timeout)?;
        let (signature, answer) = said.split_first_chunk().ok_or(ErrorKind::UnexpectedEof)?;
        if self.sign("answer", index, &[&request, answer].concat()) != *signature {
            return Err(ErrorKind::PermissionDenied.into());
        }
        Ok(serde_json::from_slice(answer)?)
    }

    /// Answers for the rest of the process's life, with the JSON that `answer` gives.
    pub(super) fn publish(
        &self,
        index: usize,
        answer: impl Fn(Question) -> serde_json::Result<Vec<u8>> + Clone + Send + 'static,
    ) -> io::Result<()> {
        let listener = TcpListener::bind(self.status_address(index))?;
        let (plan, views) = (self.clone(), Arc::new(()));
        let serve = move |waiting: Arc<TcpStream>| -> io::Result<()> {
            let (question, request) = plan.read_request(index, &waiting)?;
            // From here on it keeps its place, however many others connect.
            let mut peer = waiting.try_clone()?;
            drop(waiting);
            let _counted = (question != Question::Status).then(|| Arc::downgrade(&views));
            if question != Question::Status && Arc::weak_count(&views) > MAX_VIEWS {
                return Err(ErrorKind::ResourceBusy.into());
            }
            let mut answer = answer(question)?;
            answer.resize(answer.len().max(MIN_ANSWER_BYTES), b' ');
            let signature = plan.sign("answer", index, &[&request, &answer[..]].concat());
            peer.set_write_timeout(Some(TIMEOUT))?;
            peer.write_all(&[signature.as_bytes(), &answer[..]].concat())
        };
        thread::spawn(move || {
            let mut waiting = VecDeque::<Weak<TcpStream>>::new();
            for peer in listener.incoming().flatten().map(Arc::new) {
                waiting.retain(|it| it.strong_count() > 0);
                waiting.push_back(Arc::downgrade(&peer));
                if waiting.len() > MAX_WAITING {
                    let oldest = waiting.pop_front().and_then(|it| it.upgrade());
                    oldest.inspect(|it| _ = it.shutdown(Shutdown::Read));
                }
                let serve = serve.clone();
                thread::Builder::new().spawn(move || serve(peer)).ok();
            }
        });
        Ok(())
    }

    fn read_request(&self, index: usize, peer: &TcpStream) -> io::Result<(Question, Request)> {
        let said = read_within(peer, size_of::<Request>() + blake3::OUT_LEN, TIMEOUT)?;
        let (request, signature): (&Request, _) =
            said.split_first_chunk().ok_or(ErrorKind::UnexpectedEof)?;
        let questions = [Question::Status, Question::Monitor, Question::Daemons];
        let question = questions.into_iter().find(|&it| it as u8 == request[0]);
        let question = question.filter(|_| self.sign("request", index, request) == *signature);
        Ok((question.ok_or(ErrorKind::PermissionDenied)?, *request))
    }

    fn sign(&self, purpose: &str, index: usize, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.derive(&format!("{purpose} {index}")), bytes)
    }

    fn status_address(&self, index: usize) -> SocketAddrV4 {
        SocketAddrV4::new(self.nodes[index], STATUS_PORT)
    }
}

/// Reads to the end, or `limit` bytes. The timeout is for all of them together.
fn read_within(mut peer: &TcpStream, limit: usize, timeout: Duration) -> io::Result<Vec<u8>> {
    let (deadline, mut bytes, mut length) = (Instant::now() + timeout, vec![0; limit], 0);
    while length < limit {
        let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
        peer.set_read_timeout(Some(left))?;
        match peer.read(&mut bytes[length..])? {
            0 => break,
            count => length += count,
        }
    }
    bytes.truncate(length);
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn questions_leave_no_sockets_behind() {
        let [high, low, host] = random().unwrap();
        let address = Ipv4Addr::new(127, high, low, host % 254 + 1);
        let plan = Plan::new(vec![address]).unwrap();
        plan.publish(0, |_| serde_json::to_vec(&Status::default())).unwrap();
        for _ in 0..20 {
            while plan.statuses()[0].is_none() {}
        }
        let ours = format!(" {:08X}:{STATUS_PORT:04X} ", u32::from_ne_bytes(address.octets()));
        let table = std::fs::read_to_string("/proc/self/net/tcp").unwrap();
        assert_eq!(table.lines().find(|it| it.contains(&ours) && it.contains(" 06 ")), None);
    }
}
