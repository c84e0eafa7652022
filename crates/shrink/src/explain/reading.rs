//! When a program read a packet. That may be long after its arrival, if the reader is asleep, or is stalled
//! several times in a row. No record ties a call to a packet, so a run without that packet shows which call it was.

use linux_raw_sys::general as linux;
use tempfile::NamedTempFile;
use tidelock_protocol::record::{DataHash, Record, Returned};
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Filter, Journey, Run};

use super::{Explainer, INSTANT, earlier};
use crate::Result;
use crate::trials::{Launched, Manner};

/// These only tell that something can be read.
const WAITS: [u32; 7] = [
    linux::__NR_poll,
    linux::__NR_ppoll,
    linux::__NR_select,
    linux::__NR_pselect6,
    linux::__NR_epoll_wait,
    linux::__NR_epoll_pwait,
    linux::__NR_epoll_pwait2,
];
const READS: [u32; 7] = [
    linux::__NR_read,
    linux::__NR_readv,
    linux::__NR_recvfrom,
    linux::__NR_recvmsg,
    linux::__NR_recvmmsg,
    linux::__NR_splice,
    linux::__NR_io_uring_enter,
];
/// So many of the host's calls are compared at most, which bounds the memory.
const MAX_CALLS: usize = 1 << 20;

/// What a thread got from a call.
#[derive(PartialEq)]
struct Answer {
    thread: u32,
    number: u16,
    result: Returned,
    data: Option<DataHash>,
}

impl Explainer<'_, '_> {
    /// `None` if no run can be afforded, or none of the receiver's calls goes otherwise without `packet`.
    pub(super) fn when_read(&mut self, packet: &Journey) -> Result<Option<Instant>> {
        let ports = packet.headers().map(|it| [it.source.port(), it.destination.port()]);
        // The higher one is likelier to be this connection's alone.
        let port = ports.into_iter().flatten().max();
        // The receiver's calls go as in the whole run until the first that differs, and no later one counts.
        let excerpt = self.found_in.clone().filter(|excerpt| excerpt.has(packet.destination));
        let port = port
            .filter(|_| self.runs_left() > 0 || excerpt.is_some() && !self.budget.left().is_zero());
        let (Some(down), Some(port @ 1..)) = (packet.down, port) else { return Ok(None) };
        let (host, failed_at) = (packet.destination, self.failed_at);
        let answers = |run: &Run| answers(run, host, [down.end, failed_at]);
        let file = NamedTempFile::new_in(self.trials.launcher.scratch)?;
        let manner = match &excerpt {
            Some(excerpt) => {
                let cast = Some(excerpt.until(Instant::NEVER, &file)?);
                Manner { is_screened: true, cast, ..Manner::default() }
            }
            None => self.manner(1, None),
        };
        for end in [failed_at + INSTANT, Instant::NEVER] {
            let short = self.whole.ending_by(end);
            let deaf = short.deaf_to(host, port, earlier(down.end, INSTANT), self.origin);
            let launch = |this: &Self| this.trials.launch(deaf.text(), &manner, &|| false, answers);
            match if excerpt.is_some() { self.aside(launch) } else { launch(self) }? {
                Launched::Invalid => {}
                Launched::Unconfined | Launched::Needless => break,
                Launched::Ran(without) => {
                    self.found.runs += 1;
                    return Ok(first_read(&answers(self.run)?, &without, packet));
                }
            }
        }
        Ok(None)
    }
}

/// When the first call that differs returns or, if the `packet` has data, the first read from there on.
fn first_read(
    with: &[(Instant, Answer)],
    without: &[(Instant, Answer)],
    packet: &Journey,
) -> Option<Instant> {
    let alike = with.iter().zip(without).take_while(|((_, one), (_, other))| one == other);
    let later = &with[alike.count()..];
    let is_read = |(_, answer): &&(_, Answer)| {
        READS.contains(&answer.number.into()) && matches!(answer.result, Returned::Value(1..))
    };
    let read = later.iter().find(is_read).filter(|_| packet.payload_bytes > 0);
    read.or(later.first()).map(|&(at, _)| at)
}

/// Those of the calls of `host` that are no waits, and that return within the times.
fn answers(run: &Run, host: HostId, [from, to]: [Instant; 2]) -> Result<Vec<(Instant, Answer)>> {
    let mut answers = Vec::new();
    for (_, mut records) in run.cursors(&Filter { hosts: vec![host], from, ..Filter::default() }) {
        while let Some(entry) = records.read()?
            && entry.at <= to
            && answers.len() < MAX_CALLS
        {
            if let Record::Call(call) = entry.record
                && entry.at >= from
                && !WAITS.contains(&call.number.into())
            {
                let (thread, number, result) = (call.thread, call.number, call.result);
                answers.push((entry.at, Answer { thread, number, result, data: call.data_hash }));
            }
        }
    }
    Ok(answers)
}
