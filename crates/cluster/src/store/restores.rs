//! Takes it for a crash when the machine goes back to a snapshot together with its memory.
//!
//! Nothing that a node holds can tell that from a pause. But a hypervisor can say so, by changing the
//! machine's *VM generation ID*. Linux shows that only in its log. The notice comes a moment after the
//! machine has resumed, and not every machine gets one, so this makes the danger smaller and no more.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, SeekFrom};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::{CapabilitySet, configure_capability_in_ambient_set};

use crate::Process;

/// What follows the header of that record in the log.
const NOTICE: &[u8] = b";random: crng reseeded due to virtual machine fork";

#[derive(Clone, Default)]
pub struct Restores(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    has_gone_back: bool,
    /// A pidfd for the last daemon of each name.
    daemons: BTreeMap<String, OwnedFd>,
}

impl Restores {
    /// Has a thread of its own, since the node's may be waiting a minute for one of Ceph's tools.
    pub fn watch(&self) -> io::Result<()> {
        let log = File::open("/dev/kmsg");
        // The daemons have no need of the right that it may have been given for this.
        configure_capability_in_ambient_set(CapabilitySet::SYSLOG, false).ok();
        let (mut log, restores) = (log?, self.clone());
        // A machine that went back before has started this node since, and that passes the gate anyway.
        log.seek(SeekFrom::End(0)).ok();
        std::thread::Builder::new().spawn(move || restores.follow(log)).map(drop)
    }

    fn follow(&self, log: File) {
        for record in BufReader::new(log).split(b'\n') {
            match record {
                Ok(record) if record.ends_with(NOTICE) => self.end_daemons(),
                // A broken pipe only says that records were overwritten unread.
                Err(error) if error.kind() != ErrorKind::BrokenPipe => return,
                _ => {}
            }
        }
    }

    fn end_daemons(&self) {
        let mut state = self.lock();
        state.has_gone_back = true;
        state.daemons.values().for_each(|it| _ = pidfd_send_signal(it, Signal::KILL));
    }

    /// Starts a daemon that the next notice ends, unless one has come already.
    pub fn start(
        &self,
        name: &str,
        start: impl FnOnce() -> io::Result<Process>,
    ) -> io::Result<Process> {
        let mut state = self.lock();
        state.check()?;
        let process = start()?;
        // With none, it is ended when the node next checks.
        if let Ok(pidfd) = pidfd_open(Pid::from_child(&process.child), PidfdFlags::empty()) {
            state.daemons.insert(name.into(), pidfd);
        }
        Ok(process)
    }

    /// Fails from a notice on, until that is [taken](Self::take).
    pub fn check(&self) -> io::Result<()> {
        self.lock().check()
    }

    /// Whether a notice has come. The caller must then forget all that it has seen of other nodes.
    pub fn take(&self) -> bool {
        std::mem::take(&mut self.lock().has_gone_back)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl State {
    fn check(&self) -> io::Result<()> {
        match self.has_gone_back {
            true => Err(io::Error::other("its machine has gone back to a snapshot")),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn a_notice_ends_the_daemons_and_lets_none_start_until_it_is_taken() {
        let (restores, folder) = (Restores::default(), tempfile::tempdir().unwrap());
        let sleep = || Process::start("sleep", &folder.path().join("log"), |it| it.arg("300"));
        let hear = |records: &[u8]| {
            let mut log = tempfile::tempfile().unwrap();
            log.write_all(records).and_then(|()| log.rewind()).unwrap();
            restores.follow(log);
        };
        let mut daemon = restores.start("daemon", sleep).unwrap();
        hear(b"5,7,90,-;random: crng reseeded on system resumption\n SUBSYSTEM=\xff\n");
        assert!(restores.check().is_ok() && daemon.check().is_ok());
        hear(b"5,8,91,-;random: crng reseeded due to virtual machine fork\n");
        assert_eq!(daemon.child.wait().unwrap().signal(), Some(libc::SIGKILL));
        assert!(restores.check().is_err() && restores.start("daemon", sleep).is_err());
        assert!(restores.take() && restores.start("daemon", sleep).is_ok());
    }
}
