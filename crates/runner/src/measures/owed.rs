//! Which of the lines that begin spans a host must answer.
//!
//! With `same_host` those are its own, and otherwise all, with two exceptions that the run's lines decide:
//!
//! - *Requests.* If no host ever ends a span that only another can have begun, a host that begins an id answers only its own lines with it.
//! - *Publishers.* If no host ever answers a line of its own, a host needn't answer those of its own that another host must.

use std::borrow::Cow;
use std::collections::BTreeMap;

use tidelock_protocol::{HostId, Instant};

use super::host::Mark;

/// A line that begins or ends a span. Lines of all hosts are in one order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub at: Instant,
    /// How many lines with this id its host had printed at the same instant.
    rank: u32,
    is_end: bool,
    host: HostId,
}

/// One host's lines with one id, in order.
#[derive(Default)]
struct Own {
    starts: Vec<Line>,
    ends: Vec<Line>,
}

/// All hosts' lines with one id.
struct Lines {
    starts: Vec<Line>,
    /// Only for the measure's hosts.
    own: BTreeMap<HostId, Own>,
}

/// Calls `answer` for each id and each of the `members` that owes a span with it. That gets the host, the starts
/// that the host must answer, and the host's ends. `marks` has those of every host, in order of id.
pub fn for_each<'a>(
    marks: impl Iterator<Item = &'a [Mark]>,
    members: &[HostId],
    same_host: bool,
    mut answer: impl FnMut(HostId, &[Line], &[Line]),
) {
    let ids = lines_by_id(marks);
    let each_id = || ids.values().map(|lines| Lines::of(lines, members));
    if same_host {
        for (host, own) in each_id().flat_map(|lines| lines.own) {
            answer(host, &own.starts, &own.ends);
        }
        return;
    }
    let is_shared = each_id().any(|lines| lines.has_answer_to_another());
    let answers_itself = each_id().any(|lines| lines.has_own_answer(is_shared));
    let silent = Own::default();
    for lines in each_id() {
        let starters = lines.own.values().filter(|own| !own.starts.is_empty()).count();
        let excuses_publishers = !answers_itself && (is_shared || starters < members.len());
        for &host in members {
            let own = lines.own.get(&host).unwrap_or(&silent);
            let mut starts = Cow::from(lines.starts_for(own, is_shared));
            if excuses_publishers && !own.starts.is_empty() && members.len() > 1 {
                starts.to_mut().retain(|start| start.host != host);
            }
            answer(host, &starts, &own.ends);
        }
    }
}

fn lines_by_id<'a>(marks: impl Iterator<Item = &'a [Mark]>) -> BTreeMap<&'a [u8], Vec<Line>> {
    let mut ids = BTreeMap::<_, Vec<Line>>::new();
    for (host, marks) in (0..).map(HostId).zip(marks) {
        for &Mark { at, ref id, is_start } in marks {
            let lines = ids.entry(&**id).or_default();
            let tie = lines.last().filter(|last| (last.host, last.at) == (host, at));
            let rank = tie.map_or(0, |last| last.rank + 1);
            lines.push(Line { at, rank, is_end: !is_start, host });
        }
    }
    ids
}

impl Own {
    /// Whether it has a `to` line between `first` and its own first start. A line that matches both patterns isn't one.
    fn ends_before_beginning(&self, first: &Line) -> bool {
        let end = self.ends.iter().find(|&end| first < end);
        end.is_some_and(|end| self.starts.first().is_none_or(|start| end.at < start.at))
    }
}

impl Lines {
    fn of(lines: &[Line], members: &[HostId]) -> Self {
        let mut starts = Vec::from_iter(lines.iter().copied().filter(|line| !line.is_end));
        starts.sort_unstable();
        let by_host = lines.chunk_by(|one, next| one.host == next.host);
        let split = |lines: &[Line]| {
            let (ends, starts) = lines.iter().partition(|line| line.is_end);
            (lines[0].host, Own { starts, ends })
        };
        let of_members = by_host.filter(|lines| members.binary_search(&lines[0].host).is_ok());
        let own = BTreeMap::from_iter(of_members.map(split));
        Self { starts, own }
    }

    fn starts_for<'a>(&'a self, own: &'a Own, is_shared: bool) -> &'a [Line] {
        if is_shared || own.starts.is_empty() { &self.starts } else { &own.starts }
    }

    fn has_answer_to_another(&self) -> bool {
        let Some(first) = self.starts.first() else { return false };
        self.own.values().any(|own| own.ends_before_beginning(first))
    }

    /// Whether the last start before some host's end is that host's own.
    fn has_own_answer(&self, is_shared: bool) -> bool {
        self.own.values().any(|own| {
            let starts = self.starts_for(own, is_shared);
            own.ends.iter().any(|end| {
                let earlier = &starts[..starts.partition_point(|start| start < end)];
                earlier.last().is_some_and(|start| start.host == end.host)
            })
        })
    }
}
