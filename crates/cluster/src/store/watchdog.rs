//! Pauses a node's monitor and OSD while its disk hangs.
//!
//! A monitor that waits for its disk leaves the quorum, but still takes clients and answers their
//! keepalives, so the other nodes' daemons never leave it. An OSD may go on answering heartbeats. Ceph
//! gives both up once they are silent. To the gate that is a pause like any other, so a wrong decision here
//! costs time and nothing else, and it lasts only as long as one small write.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::daemon::Daemon;
use super::status::Published;

/// The file that is written to see whether the disk answers.
const PROBE: &str = "disk-probe";
const PERIOD: Duration = Duration::from_secs(1);
/// Looks are counted, and not seconds, so that a pause of the whole node doesn't pass for a slow write.
/// A monitor that waits so long for a write has lost its place in the quorum anyway.
const LOOKS: u32 = 10;

#[derive(Clone)]
pub struct Watchdog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// A pidfd for the last daemon of each name.
    daemons: BTreeMap<&'static str, OwnedFd>,
    /// Since a write last returned.
    looks: u32,
    /// Whether a pause has ended that the node hasn't reported.
    has_paused: bool,
    status: Published,
}

impl Watchdog {
    /// It has threads of its own, since the node's may be waiting for the disk too.
    pub fn start(folder: &Path, status: Published) -> Self {
        let state = State { status, ..State::default() };
        let (watchdog, path) = (Self(Arc::new(Mutex::new(state))), folder.join(PROBE));
        let (writer, looker) = (watchdog.clone(), watchdog.clone());
        thread::spawn(move || {
            let mut file = None;
            loop {
                file = file.or_else(|| File::create(&path).ok());
                // An error is an answer too, and Ceph gets its own.
                file.iter().try_for_each(write).ok();
                writer.lock().note_answer();
                sleep(PERIOD);
            }
        });
        thread::spawn(move || {
            loop {
                sleep(PERIOD);
                looker.lock().look();
            }
        });
        watchdog
    }

    /// It must have just started. A gateway needs no disk, and is left alone.
    pub fn guard(&self, daemon: &Daemon) {
        let pid = Pid::from_child(&daemon.process.child);
        if daemon.program != "radosgw"
            && let Ok(pidfd) = pidfd_open(pid, PidfdFlags::empty())
        {
            self.lock().daemons.insert(daemon.program, pidfd);
        }
    }

    /// Whether a pause has ended since the last call.
    pub fn has_paused(&self) -> bool {
        std::mem::take(&mut self.lock().has_paused)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl State {
    /// The signal is repeated, since a daemon may have started, or have been resumed, meanwhile.
    fn look(&mut self) {
        self.looks += 1;
        if self.looks > LOOKS {
            self.signal(Signal::STOP);
            self.status.change(|status| status.is_hung = true);
        }
    }

    fn note_answer(&mut self) {
        if std::mem::take(&mut self.looks) > LOOKS {
            self.signal(Signal::CONT);
            self.status.change(|status| status.is_hung = false);
            self.has_paused = true;
        }
    }

    fn signal(&self, signal: Signal) {
        self.daemons.values().for_each(|it| _ = pidfd_send_signal(it, signal));
    }
}

fn write(file: &File) -> io::Result<()> {
    file.write_all_at(b"\n", 0).and_then(|()| file.sync_data())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_published_while_it_lasts() {
        let mut state = State::default();
        (0..LOOKS).for_each(|_| state.look());
        assert!(!state.status.get().is_hung);
        state.look();
        assert!(state.status.get().is_hung);
        state.note_answer();
        assert!(!state.status.get().is_hung);
    }
}
