//! Which of a machine's workers get its processors. Runs that share a processor spoil each other's
//! caches: 17 workers on 8 processors finish little more than half of what 12 do.
//!
//! So a machine has a few *permits* for the workers of one sweep. A permit is an abstract socket, which
//! vanishes with its process. A worker without one asks for a job only while a processor is idle, as
//! when the others wait for the store.
//!
//! A stalled process keeps its socket. So a permit counts only while its holder answers a datagram.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::OnceLock;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidelock_inputs::Hash;

/// So many workers always have permits, so that a rehearsal has several on any machine.
const MIN_PERMITS: usize = 4;
const STALLED_AFTER: Duration = Duration::from_secs(2);

pub(crate) struct Permit {
    sweep: Hash,
    count: usize,
    /// `None` inside where such sockets are forbidden. Every worker then counts as having a permit.
    held: OnceLock<Option<Held>>,
}

/// The socket, and the thread that answers on it.
struct Held(UnixDatagram, Option<JoinHandle<()>>);

impl Permit {
    /// For a worker that runs so many `jobs` at a time. A run waits for its disk now and then, so there
    /// are three permits for two processors.
    pub fn new(sweep: Hash, processors: usize, jobs: usize) -> Self {
        Self {
            sweep,
            count: MIN_PERMITS.max(processors * 3 / 2 / jobs.max(1)),
            held: OnceLock::new(),
        }
    }

    pub fn is_held(&self) -> bool {
        self.held.get().is_some()
    }

    /// Returns whether this worker has one now. It then keeps it. It blocks if holders have stalled.
    pub fn try_take(&self) -> bool {
        let (mut number, mut alive) = (0, 0);
        while !self.is_held() && alive < self.count {
            match self.address(number).and_then(|address| Held::bind(&address)) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    alive += usize::from(self.ping(number).is_ok());
                }
                bound => _ = self.held.set(bound.ok()),
            }
            number += 1;
        }
        self.is_held()
    }

    fn ping(&self, number: u64) -> io::Result<usize> {
        let socket = UnixDatagram::bind_addr(&self.address(fastrand::u64(1 << 32..))?)?;
        socket.set_write_timeout(Some(STALLED_AFTER))?;
        socket.set_read_timeout(Some(STALLED_AFTER))?;
        socket.send_to_addr(&[0], &self.address(number)?)?;
        socket.recv(&mut [0])
    }

    fn address(&self, number: u64) -> io::Result<SocketAddr> {
        let name = format!("tidelock/permit/{:.16}/{number}", self.sweep.to_string());
        SocketAddr::from_abstract_name(name)
    }
}

impl Held {
    fn bind(address: &SocketAddr) -> io::Result<Self> {
        let socket = UnixDatagram::bind_addr(address)?;
        socket.set_write_timeout(Some(STALLED_AFTER))?;
        let same = socket.try_clone()?;
        let answer = move || {
            // A socket that has been shut down reads as empty.
            while let Ok((1.., caller)) = same.recv_from(&mut [0]) {
                same.send_to_addr(&[0], &caller).ok();
            }
        };
        Ok(Self(socket, Some(thread::Builder::new().spawn(answer)?)))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if self.0.shutdown(Shutdown::Both).is_ok() {
            self.1.take().map(JoinHandle::join);
        }
    }
}

#[test]
fn a_permit_whose_holder_has_stalled_counts_for_nothing() {
    let permit = Permit::new(Hash::of(&fastrand::u128(..).to_le_bytes()), 1, 1);
    let stall = |number| UnixDatagram::bind_addr(&permit.address(number).unwrap()).unwrap();
    let _stalled = [0, 1, 2, 3].map(stall);
    assert!(permit.try_take());
}

#[test]
fn a_permit_is_free_again_when_its_worker_is_gone() {
    let sweep = Hash::of(&fastrand::u128(..).to_le_bytes());
    let mut permits: Vec<_> = (0..13).map(|_| Permit::new(sweep, 8, 1)).collect();
    assert_eq!(permits.iter().take_while(|permit| permit.try_take()).count(), 12);
    assert!(Permit::new(Hash::of(sweep.to_string().as_bytes()), 8, 1).try_take());
    permits.remove(0);
    assert!(permits.iter().all(Permit::try_take));
}
