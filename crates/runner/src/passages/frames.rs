//! Reads the frames of stacks, and the place that a report's own line may give.

use std::fmt;
use std::sync::LazyLock;

use regex::{Captures, Regex, RegexSet};

use super::{compile, trimmed};
use crate::functions::is_standard;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SourcePlace {
    /// With the number of the line, such as `log.c:18`.
    exact: String,
    /// What stays if lines are added above it, such as `log.c, in append`.
    pub lasting: String,
}

/// Whose code a frame seems to be. A wrong guess changes a title, or how deep a stack is read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owner {
    Runtime,
    Dependency,
    Program,
}

#[derive(Clone)]
pub struct Frame {
    pub place: SourcePlace,
    pub owner: Owner,
    /// Python's stacks begin with the outermost frame, and come before their exception.
    pub is_of_python: bool,
    /// The frames above Go's `panic` only handle the failure.
    pub is_panic: bool,
}

/// What a line is to a stack.
pub enum Row {
    Text,
    Frame(Frame),
    /// The rest of a frame, or a note that frames are left out.
    Filler,
}

impl fmt::Display for SourcePlace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.exact.fmt(formatter)
    }
}

impl SourcePlace {
    /// Returns the place that the `line` of a report names by itself.
    pub(super) fn on_line(line: &str) -> Option<Self> {
        static OWN: LazyLock<Regex> = LazyLock::new(|| {
            compile(
                r"panicked at (\S+:\d+)|(\S+:\d+): (.*): Assertion|(\S*[[:alpha:]]:\d+(?::\d+)?): runtime error",
            )
        });
        let found = OWN.captures(line)?;
        let exact = found.get(1).or(found.get(2)).or(found.get(4))?.as_str();
        Some(Self::new(exact, exact, found.get(3).map(|function| function.as_str())))
    }

    /// A column stays: where no function is named, only that tells two `unwrap`s of one file apart.
    fn new(exact: &str, lasting: &str, function: Option<&str>) -> Self {
        static LINE: LazyLock<Regex> =
            LazyLock::new(|| compile(r":(?:line )?\d+(:\d+)?| ~?\[[^\[]*\]$"));
        let column =
            |found: &Captures<'_>| found.get(1).map(|column| format!(":N{}", column.as_str()));
        let mut lasting = LINE
            .replace_all(lasting, |found: &Captures<'_>| column(found).unwrap_or_default())
            .into_owned();
        lasting.extend(function.map(|function| format!(", in {function}")));
        Self { exact: exact.into(), lasting }
    }
}

impl Frame {
    fn new(place: SourcePlace, function: &str) -> Self {
        static OWNERS: LazyLock<[RegexSet; 3]> = LazyLock::new(|| {
            let packages_of_go = "archive|bufio|bytes|cmp|compress|container|context|crypto|database/sql|encoding|errors|\
                fmt|hash|html|internal|io|iter|log|maps|math|mime|net|os|path|reflect|regexp|runtime|slices|sort|strconv|\
                strings|sync|syscall|testing|text|time|unicode";
            let runtime_functions = [
                &format!(r"^(created by )?(panic$|({packages_of_go})[./])"),
                r"^(_start|rust_begin_unwind|operator (new|delete).*|free|(m|c|re)alloc|mem(cpy|move|set|cmp))$",
            ];
            let runtime_places = [
                r"^(java|javax|jdk|sun)\.|node:|\((<anonymous>|index [0-9]+)\)|<frozen |/lib/python[0-9.]*/",
                r"/rustc/|/libsanitizer/|/compiler-rt/|sysdeps/|/usr/include/|/lib(c|[atlm]san)\.so",
            ];
            let dependencies = [
                r"/(site-packages|dist-packages|node_modules|vendor|\.cargo)/|@v[0-9]",
                r"^(org\.(junit|hamcrest|assertj)|com\.google\.common|kotlin|scala)\.",
            ];
            [runtime_functions, runtime_places, dependencies]
                .map(|patterns| RegexSet::new(patterns).expect("valid"))
        });
        let [runtime_functions, runtime_places, dependencies] = &*OWNERS;
        let owner = if dependencies.is_match(&place.exact) {
            Owner::Dependency
        } else if is_standard(function)
            || runtime_functions.is_match(function)
            || runtime_places.is_match(&place.exact)
        {
            Owner::Runtime
        } else {
            Owner::Program
        };
        Self { place, owner, is_of_python: false, is_panic: function == "panic" }
    }

    /// A compiled program's frame has the folder of one build, which doesn't last.
    fn compiled(file_and_line: &str, function: &str) -> Self {
        let name = file_and_line.rsplit('/').next().unwrap_or_default();
        Self::new(SourcePlace::new(file_and_line, name, Some(function)), function)
    }
}

/// Returns what each of the `lines` is.
pub fn rows(lines: &[&str]) -> Vec<Row> {
    static PATTERNS: LazyLock<[Regex; 6]> = LazyLock::new(|| {
        [
            r#"^[ |]*File ((".*"), line \d+)(, in .*)?"#,
            r"^\s+(\S+\.(?:go|s):\d+)(?: \+0x|$|\W)",
            r#"^\s+at ([^"]*?(?:[)>\]]|:(?:line )?\d+))(?: \{|".*)?$"#,
            r"^\s+#\d+ +(?:0x[0-9a-f]+ +)?(?:in )?(.*?)(?: (\S+:\d+))?(?: ?\((\S+)(\+0x[0-9a-f]+)\))?(?: \(BuildId.*)?$",
            r"^\s+\d+: +(?:0x[0-9a-f]+ - )?(\S+?|.*::.*?)(?:::h[0-9a-f]{16})?$",
            r"^[\s|]+(\.\.\. \d|\[Previous line repeated)",
        ]
        .map(compile)
    });
    let [of_python, of_go, after_at, of_sanitizer, of_rust, omission] = &*PATTERNS;
    let margin = |line: &str| line.len() - line.trim_start_matches([' ', '|']).len();
    // While lines are indented further than that of a frame of Python's, they quote its source.
    let (mut rows, mut python_margin) = (Vec::with_capacity(lines.len()), None);
    for (number, &line) in lines.iter().enumerate() {
        let above = lines[..number].last().copied().unwrap_or_default();
        python_margin = python_margin.filter(|&outer| outer < margin(line));
        let row = if !line.starts_with([' ', '\t']) {
            Row::Text
        } else if let Some(found) = of_python.captures(line) {
            python_margin = Some(margin(line));
            let function = found.get(3).map_or("", |function| function.as_str());
            let lasting = format!("{}{function}", &found[2]);
            let frame = Frame::new(SourcePlace { exact: found[1].into(), lasting }, "");
            Row::Frame(Frame { is_of_python: true, ..frame })
        } else if python_margin.is_some() {
            if let Some(Row::Frame(frame)) = rows.last_mut() {
                frame.place.lasting += &format!(": {}", trimmed(line));
            }
            Row::Filler
        } else if let Some(found) = of_go.captures(line) {
            rows.last_mut().into_iter().for_each(|row| *row = Row::Filler);
            Row::Frame(Frame::compiled(&found[1], function_of_go(above)))
        } else if let Some(found) = after_at.captures(line) {
            if let Some(function) = of_rust.captures(above) {
                rows[number - 1] = Row::Filler;
                Row::Frame(Frame::compiled(&found[1], &function[1]))
            } else {
                Row::Frame(Frame::new(SourcePlace::new(&found[1], &found[1], None), ""))
            }
        } else if let Some(found) = of_sanitizer.captures(line) {
            let [function, file, module, offset] =
                [1, 2, 3, 4].map(|group| found.get(group).map_or("", |part| part.as_str()));
            // With no symbols, only the offset tells two places apart.
            let function = if matches!(function, "" | "<null> <null>") { offset } else { function };
            Row::Frame(Frame::compiled(if file.is_empty() { module } else { file }, function))
        } else if let Some(found) = of_rust.captures(line) {
            Row::Frame(Frame::new(SourcePlace::new(&found[1], &found[1], None), &found[1]))
        } else if omission.is_match(line) {
            Row::Filler
        } else {
            Row::Text
        };
        rows.push(row);
    }
    rows
}

/// Go names a function on the `line` above its file: perhaps with arguments, or behind a logger's quote.
fn function_of_go(line: &str) -> &str {
    let line = line.rsplit('"').next().unwrap_or_default().trim();
    let call = line.strip_suffix(')').and_then(|call| call.rsplit_once('('));
    call.or(line.split_once(" in goroutine ")).map_or(line, |(function, _)| function)
}
