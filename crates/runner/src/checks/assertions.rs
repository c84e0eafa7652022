//! What programs assert through an Antithesis SDK, which writes a line of JSON when it declares an
//! assertion and when it first finds it true or false.
//!
//! One run can show that something that must always hold did not. That something must happen
//! sometimes is a claim about a whole sweep, so a run only notes whether it happened there.
//! A line that can't be read may hold a false assertion, so it is a failure, unless a fault cut it
//! short and what there is of it shows nothing wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use regex::{Captures, Regex};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidelock_protocol::Instant;
use tidelock_protocol::record::{Action, Event, Record, Stream};
use tidelock_trace::{Cursor, Failure, Lines, Verdict};

use super::{excerpt, is_about_input};
use crate::{Result, fault_of_claim};

/// What the Go SDK asserts of its own build, which matters only to Antithesis's fuzzer.
const ABOUT_THE_SDK: &str = "Go application under test compiled with CGO enabled";

#[derive(Deserialize)]
struct Entry {
    /// Entries of other kinds, such as events and guidance, lack this.
    antithesis_assert: Option<Assertion>,
}

#[derive(Deserialize)]
struct Assertion {
    assert_type: Kind,
    message: String,
    /// False in a declaration.
    hit: bool,
    must_hit: bool,
    condition: bool,
    #[serde(default)]
    location: serde_json::Value,
    /// It is only shown, so it may nest to any depth and hold numbers of any size.
    details: Option<Box<RawValue>>,
}

/// An assertion that a host's catalog has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    pub kind: Kind,
    pub must_hit: bool,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Always,
    Sometimes,
    Reachability,
}

/// Each assertion fails at most once on a host. Returns whether the SDK wrote anything there.
pub fn judge(
    host: &str,
    (records, declarations): (Cursor<'_>, &[Declaration]),
    must_reach: Option<&[String]>,
    verdict: &mut Verdict,
) -> Result<bool> {
    for message in must_reach.unwrap_or_default() {
        verdict.sometimes.entry(claim_of(message)).or_default();
    }
    for Declaration { kind: assert_type, must_hit, message } in declarations.iter().cloned() {
        let (hit, condition, location, details) = Default::default();
        let declared =
            Assertion { assert_type, message, hit, must_hit, condition, location, details };
        declared.judge(host, Instant::ZERO, must_reach, verdict);
    }
    let (mut failed, mut has_written) = (BTreeSet::new(), false);
    each_line(records, |at, line, is_cut_by_fault| {
        has_written = true;
        let line = repair(&String::from_utf8_lossy(line));
        // Two threads may each write an entry before either writes its newline.
        let mut entries = serde_json::Deserializer::from_str(&line).into_iter::<Entry>();
        while let (start, Some(entry)) = (entries.byte_offset(), entries.next()) {
            let failure = match entry.map(|entry| entry.antithesis_assert) {
                Ok(assertion) => assertion.and_then(|it| it.judge(host, at, must_reach, verdict)),
                Err(error)
                    if error.is_eof() && is_cut_by_fault && !looks_broken(&line[start..]) =>
                {
                    None
                }
                Err(error) => Some(unreadable(&line, &error, host, at)),
            };
            verdict.failures.extend(failure.filter(|it| failed.insert(it.signature.clone())));
        }
    })?;
    Ok(has_written)
}

/// Shows `look` each line of the SDK, its time, and whether it lacks its end because a fault ended
/// its writer.
fn each_line(mut records: Cursor<'_>, mut look: impl FnMut(Instant, &[u8], bool)) -> Result<()> {
    let (mut writers, mut halves) = (BTreeMap::<u32, Lines<()>>::new(), Vec::new());
    let (mut struck, mut power_cuts) = (None, BTreeSet::new());
    while let Some(entry) = records.read()? {
        let Record::Event(event) = entry.record else { continue };
        match event {
            Event::Output { writer, stream: Stream::Assertions, bytes, .. } => {
                let lines = writers.entry(writer).or_default().add((), entry.at, bytes);
                lines.for_each(|line| look(entry.at, &line, false));
            }
            Event::Supervised { process, action: Action::EndedByFault, .. } => {
                struck = Some(process)
            }
            Event::PowerCut { .. } => _ = power_cuts.insert(entry.at),
            Event::ProcessEnded { process, .. } => {
                let was_struck = struck.take() == Some(process);
                let half = writers.remove(&process).unwrap_or_default().unfinished();
                halves.extend(half.into_iter().map(|half| (half, was_struck, entry.at)));
            }
            _ => {}
        }
    }
    let left = writers.into_values().flat_map(Lines::unfinished);
    halves.extend(left.map(|half| (half, false, Instant::NEVER)));
    for ((at, (), line), was_struck, ended) in halves {
        look(at, &line, was_struck || power_cuts.contains(&ended));
    }
    Ok(())
}

/// Whether the beginning of an entry shows a false condition, or a place that must not be reached.
fn looks_broken(half: &str) -> bool {
    let half = String::from_iter(half.split_whitespace());
    // The details are the program's own, and may have fields of any name.
    let fields = half.split(r#""details":"#).next().unwrap_or_default();
    let is_harmless =
        fields.contains(r#""hit":false"#) || fields.contains(r#""assert_type":"sometimes""#);
    let is_unreachable = half.contains(r#""reachability""#) && half.contains(r#""must_hit":f"#);
    let is_true = fields.contains(r#""condition":true"#);
    !is_harmless && (is_unreachable || !is_true && half.contains(r#""condition":f"#))
}

/// The message and the condition of the assertion, if `line` says that one was evaluated.
pub fn evaluated_in(line: &[u8]) -> Option<(String, bool)> {
    let line = repair(&String::from_utf8_lossy(line));
    let entry = serde_json::Deserializer::from_str(&line).into_iter::<Entry>().next()?.ok()?;
    entry.antithesis_assert.filter(|it| it.hit).map(|it| (it.message, it.condition))
}

/// The message of the assertion whose failure has this `signature`, if it is such a failure.
pub fn assertion_of(signature: &str) -> Option<&str> {
    signature.strip_prefix("assertion `")?.strip_suffix('`')
}

/// Python writes numbers and escapes that JSON doesn't have. `NaN` and `Infinity` become strings,
/// and half of a surrogate pair becomes the replacement character.
fn repair(line: &str) -> String {
    static TOKEN: LazyLock<[Regex; 2]> = LazyLock::new(|| {
        let number = r#""(?:[^"\\]|\\.)*"|(NaN|-?Infinity)"#;
        let escape = r"(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.";
        [number, escape].map(|pattern| Regex::new(pattern).expect("it is valid"))
    });
    let [number, escape] = &*TOKEN;
    let line = number.replace_all(line, |token: &Captures| match token.get(1) {
        Some(number) => format!("{:?}", number.as_str()),
        None => token[0].to_owned(),
    });
    let repair = |token: &Captures| token.get(1).map_or(&token[0], |_| r"\ufffd").to_owned();
    escape.replace_all(&line, repair).into_owned()
}

fn unreadable(line: &str, error: &serde_json::Error, host: &str, at: Instant) -> Failure {
    let signature = "an assertion can't be read".to_owned();
    let text = format!("{signature} ({error}): {:?}", excerpt(line));
    Failure::new(Some(host.into()), Some(at), text, signature)
}

/// An assertion's name among a verdict's claims, which is never spelt like one of Tidelock's own.
fn claim_of(message: &str) -> String {
    let name = excerpt(message);
    let is_reserved = is_about_input(&name) || fault_of_claim(&name).is_some();
    if is_reserved { format!("asserted: {name}") } else { name }
}

impl Assertion {
    fn judge(
        &self,
        host: &str,
        at: Instant,
        must_reach: Option<&[String]>,
        verdict: &mut Verdict,
    ) -> Option<Failure> {
        if self.message == ABOUT_THE_SDK {
            return None;
        }
        let claim = claim_of(&self.message);
        if must_reach.map_or(self.must_hit, |names| names.iter().any(|it| claim_of(it) == claim)) {
            *verdict.sometimes.entry(claim).or_default() |= self.is_met();
        } else if self.must_hit || !matches!(self.assert_type, Kind::Reachability) {
            *verdict.tested.optional_assertions.entry(claim).or_default() |= self.is_met();
        }
        self.is_broken().then(|| self.failure(host, at))
    }

    fn is_met(&self) -> bool {
        self.hit && (self.condition || !matches!(self.assert_type, Kind::Sometimes))
    }

    fn is_broken(&self) -> bool {
        match self.assert_type {
            Kind::Always => self.hit && !self.condition,
            Kind::Sometimes => false,
            Kind::Reachability => self.hit && !self.must_hit,
        }
    }

    fn failure(&self, host: &str, at: Instant) -> Failure {
        let signature = format!("assertion `{}`", excerpt(&self.message));
        let mut text = match self.assert_type {
            Kind::Reachability => format!("{signature} was reached"),
            _ => format!("{signature} was false"),
        };
        if let Some(file) = self.location["file"].as_str() {
            text += &excerpt(&format!(" at {file}:{}", self.location["begin_line"]));
        }
        if let Some(details) = self.details.as_ref().filter(|details| details.get() != "{}") {
            text += &excerpt(&format!(": {details}"));
        }
        Failure::new(Some(host.into()), Some(at), text, signature)
    }
}
