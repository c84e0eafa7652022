//! A store's failures, with what it takes to decide about each without fetching a run.
//!
//! The web page draws these as they are. Their text is what `results --failures` and JUnit files have.

use std::fmt;

use serde::{Deserialize, Serialize};
use tidelock_protocol::Instant;
use tidelock_untrusted::Escaped;

/// The text has no more of a shrunk scenario's faults than this.
const LISTED_FAULTS: usize = 20;
const CUT_SHORT: &str = "failed: these runs ended at their first failure, so a known one may hide a new one\n  \
    `hunt --known` and `sweep --known` make runs that go on, in a new store\n";

#[derive(Default, Serialize)]
pub struct Triage {
    /// How many runs have a result.
    pub runs: u64,
    /// The new ones first, and then the commonest.
    pub findings: Vec<Finding>,
    /// `None` unless the failures were compared with known ones.
    pub not_seen: Option<Vec<NotSeen>>,
    /// Some runs have a known failure, and ended at their first, which may hide a new one.
    pub are_runs_cut_short: bool,
}

/// All the runs that have one signature.
#[derive(Default, Serialize)]
pub struct Finding {
    pub signature: String,
    pub standing: Option<Novelty>,
    pub runs: u64,
    #[serde(flatten)]
    pub known: Option<Record>,
    /// The signature of the failure from which it follows in all those runs.
    pub follows: Option<String>,
    /// The signatures of the failures from which it follows, if it has such a cause in each run where it isn't known.
    #[serde(skip)]
    pub causes: Vec<String>,
    /// The kinds of fault that struck in most of those runs, the most telling first.
    pub shared_faults: Vec<SharedFault>,
    pub smallest: Option<SmallestRun>,
    #[serde(flatten)]
    pub example: Option<Example>,
    /// What some more of its runs say, if that is not the example's text.
    pub other_texts: Vec<String>,
    /// Why it has no example.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unread: Option<String>,
    pub shrunk: Option<Shrunk>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Novelty {
    New,
    Ongoing,
}

/// What the list of known failures has for one of them.
#[derive(Clone, Default, Serialize)]
pub struct Record {
    /// So many runs had it, of so many.
    pub before: Option<[u64; 2]>,
    pub note: Option<String>,
    /// An entry has only its title, and so stands for other failures too.
    #[serde(skip)]
    pub is_by_title: bool,
}

#[derive(Serialize)]
pub struct NotSeen {
    pub signature: String,
    pub standing: &'static str,
    #[serde(flatten)]
    pub known: Record,
    /// The chance that no run would have it if it were as common as before.
    pub chance: Option<f64>,
    /// What that chance, or the lack of one, means.
    pub odds: String,
}

#[derive(Serialize)]
pub struct SharedFault {
    pub kind: String,
    /// In how many of the runs with this failure it struck, of how many; and the same for the runs without.
    pub in_its_runs: [u64; 2],
    pub in_other_runs: [u64; 2],
}

/// Of the runs that have the failure first, the one with the fewest kinds of fault, and then the least processor time.
#[derive(Serialize)]
pub struct SmallestRun {
    pub seed: u64,
    pub seed_text: String,
    pub digest: String,
    pub cpu_s: f64,
    pub command: String,
}

/// The failure as the smallest run has it.
#[derive(Serialize)]
pub struct Example {
    pub host: Option<String>,
    pub at_ns: Option<Instant>,
    pub text: String,
    pub source_line: Option<String>,
    pub last_lines: Vec<TimedLine>,
    /// The last before the failure, without brief delays.
    pub last_faults: Vec<TimedLine>,
}

#[derive(Serialize)]
pub struct TimedLine {
    pub time_ns: Instant,
    pub host: String,
    pub text: String,
}

/// What `shrink` has made of one of a failure's runs.
#[derive(Serialize, Deserialize)]
pub struct Shrunk {
    /// Such as `hosts: 3, faults: 1, time: 8s`.
    pub from: String,
    pub to: String,
    /// Whether the search came to its end.
    pub is_finished: bool,
    pub faults: Vec<String>,
    pub scenario: String,
}

impl Triage {
    pub fn count(&self, novelty: Novelty) -> usize {
        self.findings.iter().filter(|finding| finding.standing == Some(novelty)).count()
    }

    /// Returns two lines for each failure, new or known, and then their numbers. It is empty unless they were compared.
    pub fn comparison(&self) -> String {
        let headings = self.findings.iter().map(|finding| finding.heading(self.runs));
        let all = headings.collect::<String>() + &self.absences();
        if self.not_seen.is_some() { all } else { String::new() }
    }

    /// Returns whole lines that say what each failure has been shrunk to.
    pub fn shrunk_faults(&self) -> String {
        let mut text = String::new();
        for Finding { signature, shrunk, .. } in &self.findings {
            if let Some(shrunk) = shrunk {
                text += &format!("shrunk: {}\n", Escaped::field(signature));
                text.extend(shrunk.lines().map(|line| format!("  {}\n", Escaped::field(line))));
            }
        }
        text
    }

    /// Returns the lines about the known failures that no run had, and the numbers of all.
    pub fn absences(&self) -> String {
        let Some(not_seen) = &self.not_seen else { return String::new() };
        let mut text = String::new();
        for NotSeen { signature, known, odds, .. } in not_seen {
            text += &format!("not seen: {}\n  {odds}{known}\n", Escaped::field(signature));
        }
        text.extend(self.are_runs_cut_short.then_some(CUT_SHORT));
        let [new, ongoing] = [Novelty::New, Novelty::Ongoing].map(|novelty| self.count(novelty));
        text + &format!("failures: {new} new, {ongoing} ongoing, {} not seen\n", not_seen.len())
    }
}

impl Finding {
    /// Returns its signature and how common it is among `all` runs, as two lines.
    pub fn heading(&self, all: u64) -> String {
        let word = match self.standing {
            Some(Novelty::New) => "new",
            Some(Novelty::Ongoing) => "ongoing",
            None => "failed",
        };
        let (signature, known) = (Escaped::field(&self.signature), self.known.clone());
        format!(
            "{word}: {signature}\n  in {} of {all} runs{}\n",
            self.runs,
            known.unwrap_or_default()
        )
    }

    /// Returns its faults, its example and what it shrinks to, as whole lines. Each is indented, so that no guest's text can pass for a heading.
    pub fn details(&self) -> String {
        let mut lines = Vec::new();
        let mut add = |heading: &str, body: &mut dyn Iterator<Item = String>| {
            let body = Vec::from_iter(body.map(|line| format!("    {}", Escaped::field(line))));
            lines.extend((!body.is_empty()).then(|| format!("  {}:", Escaped::field(heading))));
            lines.extend(body);
        };
        add("follows from", &mut self.follows.iter().cloned());
        add("faults that its runs share", &mut self.shared_faults.iter().map(ToString::to_string));
        add("no example", &mut self.unread.iter().cloned());
        if let Some(example) = &self.example {
            let host = example.host.iter().map(|host| format!(" on {host}"));
            let place: String = host.chain(example.at_ns.map(|at| format!(" at {at}"))).collect();
            let source = example.source_line.iter().map(|line| format!("  in the source: {line}"));
            add(
                &format!("failure{place}"),
                &mut example.text.lines().map(Into::into).chain(source),
            );
            add("last faults", &mut example.last_faults.iter().map(ToString::to_string));
            add("last lines", &mut example.last_lines.iter().map(ToString::to_string));
        }
        let other_lines = self.other_texts.iter().flat_map(|text| text.lines());
        add("other runs", &mut other_lines.map(Into::into));
        add("shrunk", &mut self.shrunk.iter().flat_map(Shrunk::lines));
        lines.into_iter().map(|line| line + "\n").collect()
    }
}

impl Shrunk {
    fn lines(&self) -> impl Iterator<Item = String> {
        let end = if self.is_finished { "" } else { ", and the search was cut short" };
        let sizes = [format!("from {}", self.from), format!("to   {}{end}", self.to)];
        let faults = self.faults.iter().take(LISTED_FAULTS).map(|fault| format!("- {fault}"));
        sizes.into_iter().chain(faults)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some([failures, runs]) = self.before {
            write!(f, "; before, in {failures} of {runs}")?;
        }
        if self.is_by_title {
            write!(f, "; its entry has only a title, so delete that and add it again")?;
        }
        self.note.iter().try_for_each(|note| write!(f, "; {}", Escaped::field(note)))
    }
}

impl fmt::Display for SharedFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [[own, runs], [struck, others]] = [self.in_its_runs, self.in_other_runs];
        write!(f, "{} in {own} of {runs}, and in {struck} of the {others} other runs", self.kind)
    }
}

impl fmt::Display for TimedLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}: {}", self.time_ns, self.host, self.text)
    }
}
