//! Collects dead guests, at a cost that doesn't grow with the number of living ones.
//!
//! To wait for any child, Linux walks the list of all children, under a lock that every fork and exit needs. To wait
//! for one id, it doesn't. So the shim [names](LEAVING) each process that exits, and the list is searched only
//! now and then, for a process that was killed.

use std::io::{self, PipeReader, Read};
use std::os::fd::AsRawFd;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::Duration;

use rustix::process::{Pid, getpgid};
use tidelock_protocol::layout::LEAVING;

use crate::traps::wall_clock;

/// How soon to ask again for a process that has been named, but isn't dead yet.
const RETRY: Duration = Duration::from_millis(1);
/// From one search to the next is so many times what the search took, within these bounds.
const GAP_PER_SEARCH: u32 = 1000;
const MIN_GAP: Duration = Duration::from_millis(50);
const MAX_GAP: Duration = Duration::from_secs(1);

/// How a process ended, and the processor time that it used.
type Death = (ExitStatus, Duration);

pub struct Reaper<'a> {
    group: Pid,
    messages: &'a PipeReader,
    /// The beginning of a message whose end has yet to be read.
    partial: Vec<u8>,
    /// The first message that says why a shim has failed.
    complaint: Option<String>,
    /// The named processes: those to ask for now, and those that were still alive in this round.
    leaving: Vec<Pid>,
    lingering: Vec<Pid>,
    next_search: Duration,
    /// The last guest has closed the pipe, so each search ends at the first child.
    are_all_dead: bool,
}

impl<'a> Reaper<'a> {
    /// Reads of `messages` must not block.
    pub fn new(group: Pid, messages: &'a PipeReader) -> Self {
        let (partial, complaint, leaving, lingering, are_all_dead) = Default::default();
        let next_search = wall_clock() + MIN_GAP;
        Self { group, messages, partial, complaint, leaving, lingering, next_search, are_all_dead }
    }

    /// Waits for a guest to die. Returns `None` if none is left.
    pub fn next_death(&mut self) -> Option<Death> {
        let any = -self.group.as_raw_pid();
        loop {
            if self.are_all_dead {
                return wait(any, 0).ok().flatten();
            }
            while let Some(pid) = self.leaving.pop() {
                // A guest can write any number, and the engine has other children.
                if getpgid(Some(pid)) == Ok(self.group) {
                    match wait(pid.as_raw_pid(), libc::WNOHANG) {
                        Ok(Some(death)) => return Some(death),
                        Ok(None) => self.lingering.push(pid),
                        Err(_) => {}
                    }
                }
            }
            let now = wall_clock();
            if now >= self.next_search {
                if let Some(death) = wait(any, libc::WNOHANG).ok()? {
                    return Some(death);
                }
                self.next_search =
                    now + ((wall_clock() - now) * GAP_PER_SEARCH).clamp(MIN_GAP, MAX_GAP);
            }
            self.sleep();
            self.leaving.append(&mut self.lingering);
            self.read_messages();
        }
    }

    pub fn take_complaint(&mut self) -> Option<String> {
        self.read_messages();
        self.complaint.take()
    }

    /// While some process lingers, further names wait for the next round.
    fn sleep(&mut self) {
        let (events, timeout) = match self.lingering[..] {
            [] => (libc::POLLIN, self.next_search.saturating_sub(wall_clock()) + RETRY),
            _ => (0, RETRY),
        };
        let mut pipe = libc::pollfd { fd: self.messages.as_raw_fd(), events, revents: 0 };
        // SAFETY: it writes only to that one entry.
        let _look_again = unsafe { libc::poll(&mut pipe, 1, timeout.as_millis() as i32) };
        self.are_all_dead = pipe.revents & libc::POLLHUP != 0;
    }

    fn read_messages(&mut self) {
        let _until_it_is_empty = self.messages.read_to_end(&mut self.partial);
        let whole_bytes = self.partial.iter().rposition(|&byte| byte == 0).map_or(0, |at| at + 1);
        for message in self.partial[..whole_bytes].split(|&byte| byte == 0) {
            let text = String::from_utf8_lossy(message);
            if let Some(number) = text.strip_prefix(LEAVING) {
                let pid = number.parse().ok().filter(|&pid| pid > 0);
                self.leaving.extend(pid.and_then(Pid::from_raw));
            } else if !text.is_empty() {
                self.complaint.get_or_insert(text.into_owned());
            }
        }
        self.partial.drain(..whole_bytes);
    }
}

/// As `wait4`. Returns `None` if the `options` say not to wait, and no such child is dead.
fn wait(wanted: i32, options: i32) -> io::Result<Option<Death>> {
    loop {
        let mut status = 0;
        // SAFETY: `rusage` is all integers, and the call writes only to these two.
        let (pid, usage) = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            (libc::wait4(wanted, &mut status, options | libc::__WALL, &mut usage), usage)
        };
        if pid >= 0 {
            return Ok((pid > 0).then(|| (ExitStatus::from_raw(status), super::cpu_of(&usage))));
        }
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    /// Returns a child that has died with this `code`, and has not been reaped.
    fn zombie(group: i32, code: i32) -> Pid {
        let mut shell = Command::new("sh");
        let child = shell.args(["-c", &format!("exit {code}")]).process_group(group).spawn();
        let pid = child.map(|child| Pid::from_child(&child)).unwrap();
        waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
        pid
    }

    /// A search would find the oldest first.
    #[test]
    fn a_named_guest_is_reaped_with_no_search_and_a_stranger_never() {
        let group = zombie(0, 1);
        let (named, stranger) = (zombie(group.as_raw_pid(), 2), zombie(0, 3));
        let (messages, mut shim) = io::pipe().unwrap();
        rustix::io::ioctl_fionbio(&messages, true).unwrap();
        write!(shim, "it failed\0{LEAVING}{named}\0{LEAVING}{stranger}\0{LEAVING}-1\0").unwrap();

        let mut reaper = Reaper::new(group, &messages);
        reaper.next_search += Duration::from_hours(1);
        let next_code = |reaper: &mut Reaper<'_>| reaper.next_death()?.0.code();
        assert_eq!(next_code(&mut reaper), Some(2));
        assert_eq!(reaper.take_complaint().as_deref(), Some("it failed"));
        reaper.next_search = Duration::ZERO;
        assert_eq!([(); 2].map(|()| next_code(&mut reaper)), [Some(1), None]);
        assert!(wait(stranger.as_raw_pid(), 0).is_ok());
    }
}
