//! A [`Mistake`] knows its place as a range of bytes. At the crate's edge it meets the file's text
//! and becomes an [`Error`], which prints the file, the line, a snippet and what to do.

use std::ops::Range;
use std::path::Path;
use std::{fmt, io};

use miette::{
    GraphicalReportHandler, GraphicalTheme, LabeledSpan, MietteDiagnostic, NamedSource, Report,
};
use tidelock_untrusted::Escaped;

pub(crate) type Result<T, E = Mistake> = std::result::Result<T, E>;

/// Bad input. It displays as a whole report, of several lines.
#[derive(Debug)]
pub struct Error {
    report: String,
}

impl Error {
    pub(crate) fn unreadable(path: &Path, error: &io::Error) -> Self {
        Self { report: format!("can't read the scenario {}: {error}", path.display()) }
    }

    pub(crate) fn in_settings(report: String) -> Self {
        Self { report }
    }

    pub(crate) fn folder_is_no_text(folder: &Path) -> Self {
        let help = "help: rename it, or move the scenario and its programs";
        let problem = "is not UTF-8, so a run made there could not be replayed";
        Self { report: format!("the path of the folder {folder:?} {problem}\n{help}") }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.report)
    }
}

impl std::error::Error for Error {}

#[derive(Debug)]
pub(crate) enum Mistake {
    InText {
        bytes: Range<usize>,
        message: String,
        help: String,
    },
    /// Already placed, in a file other than the scenario.
    Elsewhere(Error),
}

impl Mistake {
    pub fn new(bytes: Range<usize>, message: impl Into<String>, help: impl Into<String>) -> Self {
        Self::InText { bytes, message: message.into(), help: help.into() }
    }

    /// `name` isn't among the `known` names for a `what`.
    pub fn unknown<'a>(
        bytes: Range<usize>,
        what: &str,
        name: &str,
        known: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        Self::new(bytes, format!("unknown {what} `{name}`"), suggest(name, known))
    }

    pub fn in_file(self, path: &Path, text: &str) -> Error {
        let (bytes, message, help) = match self {
            Self::InText { bytes, message, help } => (bytes, message, help),
            Self::Elsewhere(error) => return error,
        };
        let text = &*crate::document::parameters::filled(text);
        let start = text.floor_char_boundary(bytes.start);
        let line_start = text[..start].rfind('\n').map_or(0, |newline| newline + 1);
        let line_end = text[start..].find('\n').map_or(text.len(), |length| start + length);
        let end = text.floor_char_boundary(bytes.end).clamp(start, line_end);
        let line = text[..start].matches('\n').count() + 1;

        let path = Escaped::field(path.display()).to_string();
        let mut diagnostic = MietteDiagnostic::new(format!("{path}:{line}: {message}"));
        diagnostic.help = Some(help);
        // A generated file may be all on one line, which is of no use as a snippet.
        if line_end - line_start < 400 {
            diagnostic = diagnostic.with_label(LabeledSpan::underline(start..end));
        }
        let source = NamedSource::new(path, text.to_owned());
        let diagnostic = Report::new(diagnostic).with_source_code(source);
        let mut report = String::new();
        let drawn = GraphicalReportHandler::new_themed(GraphicalTheme::unicode_nocolor())
            .with_wrap_lines(false)
            .render_report(&mut report, diagnostic.as_ref());
        let report = drawn.map_or_else(|_| diagnostic.to_string(), |()| report);
        Error { report: report.trim().trim_start_matches("× ").to_owned() }
    }
}

/// The known name that is most like `name`, or else a list of them.
pub(crate) fn suggest<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> String {
    const LISTED: usize = 24;
    let known: Vec<&str> = known.into_iter().collect();
    let likeness = |other: &&str| (strsim::jaro_winkler(name, other) * 100.0) as u32;
    match known.iter().copied().rev().max_by_key(likeness) {
        Some(nearest) if likeness(&nearest) >= 80 => format!("did you mean `{nearest}`?"),
        None => "there is none to choose from".to_owned(),
        Some(_) if known.len() > LISTED => format!("use one of {}, …", known[..LISTED].join(", ")),
        Some(_) => format!("use one of {}", known.join(", ")),
    }
}
