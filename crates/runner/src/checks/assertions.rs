//! What programs assert through an Antithesis SDK, which writes a line of JSON when it declares an
//! assertion and when it first finds it true or false.
//!
//! One run can show that something that must always hold did not. That something must happen
//! sometimes is a claim about a whole sweep, so a run only notes whether it happened there.

use std::collections::BTreeSet;

use serde::Deserialize;
use tidelock_protocol::Instant;
use tidelock_protocol::record::Stream;
use tidelock_trace::{Cursor, Failure, Verdict};

use super::{excerpt, lines};
use crate::Result;

/// Lines of other kinds, such as events and guidance, don't have this form.
#[derive(Deserialize)]
struct Line {
    antithesis_assert: Assertion,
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
    #[serde(default)]
    details: serde_json::Value,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Always,
    Sometimes,
    Reachability,
}

/// Each assertion fails at most once on a host.
pub fn judge(host: &str, records: Cursor<'_>, verdict: &mut Verdict) -> Result<()> {
    let mut failed = BTreeSet::new();
    lines::find(records, &[Stream::Assertions], |at, line| {
        let assertion = serde_json::from_slice::<Line>(line).ok()?.antithesis_assert;
        if assertion.must_hit {
            *verdict.sometimes.entry(excerpt(&assertion.message)).or_default() |=
                assertion.is_met();
        }
        if assertion.is_broken() && failed.insert(assertion.message.clone()) {
            verdict.failures.push(assertion.failure(host, at));
        }
        None::<()>
    })?;
    Ok(())
}

impl Assertion {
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
        if self.details.as_object().is_some_and(|details| !details.is_empty()) {
            text += &excerpt(&format!(": {}", self.details));
        }
        Failure { host: Some(host.into()), at_ns: Some(at), text, signature }
    }
}
