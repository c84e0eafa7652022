//! When a program read a packet. That may be long after its arrival, if the reader is asleep, or is stalled
//! several times in a row. No record ties a call to a packet, so a run without that packet shows which call it was.

use linux_raw_sys::general as linux;
use tidelock_protocol::record::{DataHash, Record, Returned};
use tidelock_protocol::{HostId, Instant};
use tidelock_trace::{Filter, Journey, Run};

use super::{Explainer, INSTANT, earlier};
use crate::Result;
use crate::trials::Launched;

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
    /// The time of the receiver's first call that goes otherwise without `packet`, if a run can show one.
    pub(super) fn when_read(&mut self, packet: &Journey) -> Result<Option<Instant>> {
        let ports = packet.headers().map(|it| [it.source.port(), it.destination.port()]);
        // The higher one is likelier to be this connection's alone.
        let port = ports.into_iter().flatten().max().filter(|_| self.runs_left() > 0);
        let (Some(down), Some(port @ 1..)) = (packet.down, port) else { return Ok(None) };
        let (host, failed_at) = (packet.destination, self.failed_at);
        let answers = |run: &Run| answers(run, host, [down.end, failed_at]);
        for end in [failed_at + INSTANT, Instant::NEVER] {
            let short = self.whole.ending_by(end);
            let deaf = short.deaf_to(host, port, earlier(down.end, INSTANT), self.origin);
            match self.trials.launch(deaf.text(), &self.manner(1, None), &|| false, answers)? {
                Launched::Invalid => {}
                Launched::Unconfined | Launched::Needless => break,
                Launched::Ran(without) => {
                    self.found.runs += 1;
                    let mut without = without.iter().map(|(_, answer)| answer);
                    let differs = |(_, answer): &(_, Answer)| without.next() != Some(answer);
                    return Ok(answers(self.run)?.into_iter().find(differs).map(|(at, _)| at));
                }
            }
        }
        Ok(None)
    }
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
