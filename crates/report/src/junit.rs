//! JUnit XML, which CI systems show as a list of tests.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use tidelock_protocol::lower::exports::JUNIT;

use crate::Tested;

pub struct Suite<'a> {
    pub name: &'a str,
    pub cpu: Duration,
    pub tested: &'a Tested,
    pub cases: &'a BTreeMap<String, Case>,
    pub output: &'a str,
}

pub struct Case {
    pub standing: Standing,
    pub message: String,
    pub details: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Passed,
    Failed,
    /// It could not be judged, and that keeps the suite from passing.
    Error,
    Skipped,
}

impl Case {
    pub fn new(standing: Standing, message: String) -> Self {
        Self { standing, message, details: String::new() }
    }
}

impl Suite<'_> {
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        let count = |standing| self.cases.values().filter(|case| case.standing == standing).count();
        let [failures, errors, skipped] =
            [Standing::Failed, Standing::Error, Standing::Skipped].map(count);
        let (suite, tests, seconds) =
            (escaped(self.name), self.cases.len(), self.cpu.as_secs_f64());
        let totals = format!(
            r#"tests="{tests}" failures="{failures}" errors="{errors}" time="{seconds:.3}""#
        );
        writeln!(out, r#"{JUNIT}<testsuites name="tidelock" {totals}>"#)?;
        writeln!(out, r#"  <testsuite name="{suite}" {totals} skipped="{skipped}">"#)?;
        writeln!(out, "    <properties>")?;
        writeln!(out, r#"      <property name="runs" value="{}"/>"#, self.tested.runs)?;
        for (kind, runs) in &self.tested.faults {
            writeln!(
                out,
                r#"      <property name="runs with {}" value="{runs}"/>"#,
                escaped(kind)
            )?;
        }
        writeln!(out, "    </properties>")?;
        for (name, case) in self.cases {
            let [name, message, details] =
                [name, &case.message, &case.details].map(|text| escaped(text));
            let body = match case.standing {
                Standing::Passed => format!("<system-out>{message}</system-out>"),
                Standing::Failed => format!(r#"<failure message="{message}">{details}</failure>"#),
                Standing::Error => format!(r#"<error message="{message}">{details}</error>"#),
                Standing::Skipped if details.is_empty() => {
                    format!(r#"<skipped message="{message}"/>"#)
                }
                Standing::Skipped => format!(r#"<skipped message="{message}">{details}</skipped>"#),
            };
            writeln!(
                out,
                r#"    <testcase classname="{suite}" name="{name}" time="0">{body}</testcase>"#
            )?;
        }
        writeln!(
            out,
            "    <system-out>{}</system-out>\n  </testsuite>\n</testsuites>",
            escaped(self.output)
        )
    }
}

/// Guests choose much of the text, and XML has no way at all to write some characters.
fn escaped(text: &str) -> String {
    let is_barred = |letter: char| {
        letter.is_control() && letter != '\n' || matches!(letter, '\u{fffe}' | '\u{ffff}')
    };
    quick_xml::escape::escape(text.replace(is_barred, "\u{fffd}")).into()
}
