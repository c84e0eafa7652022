//! Where in the source a report arose: as its own line says, or the frames before or after it.

use std::fmt;
use std::sync::LazyLock;

use regex::Regex;

use super::{compile, is_indented};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SourcePlace {
    /// With the number of the line, such as `log.c:18`.
    exact: String,
    /// What stays if lines are added above it, such as `log.c, in append`.
    pub lasting: String,
}

impl fmt::Display for SourcePlace {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.exact.fmt(formatter)
    }
}

impl SourcePlace {
    /// Returns the place of the report on the line with this `number`.
    pub(super) fn near(lines: &[&str], number: usize) -> Option<Self> {
        static PATTERNS: LazyLock<[Regex; 3]> = LazyLock::new(|| {
            let own = r"panicked at (\S+:\d+)|(\S+:\d+): (?:(.*): Assertion|runtime error)";
            let of_python = r#"^[ |]*File ((".*"), line \d+)(, in .*)?"#;
            let after = r"^\s+at (.*?)(?: \{)?$|^\t(\S+\.go:\d+)";
            [own, of_python, after].map(compile)
        });
        let [own, of_python, after] = &*PATTERNS;
        let on_own_line = || {
            let found = own.captures(lines[number])?;
            let function = found.get(3).map(|function| function.as_str());
            Some(Self::new(found.get(1).or(found.get(2))?.as_str(), function))
        };
        let python_frame = |frame: usize| {
            let found = of_python.captures(lines[frame])?;
            let function = found.get(3).map_or("", |function| function.as_str());
            let mut lasting = format!("{}{function}", &found[2]);
            if let Some(statement) = lines[frame + 1..number].first() {
                lasting += &format!(": {}", statement.trim_start_matches([' ', '|']).trim_end());
            }
            Some(Self { exact: found[1].into(), lasting })
        };
        let later_frame = |frame: usize| {
            let found = after.captures(lines[frame])?;
            match found.get(2) {
                Some(exact) => Self::in_go(exact.as_str(), lines[frame - 1]),
                None => Some(Self::new(&found[1], None)),
            }
        };
        let mut earlier = (0..number).rev().take_while(|&frame| is_indented(lines[frame]));
        let mut later = (number + 1..lines.len()).filter_map(later_frame);
        on_own_line()
            .or_else(|| earlier.find_map(python_frame))
            .or_else(|| later.find(|place| !place.is_foreign()))
    }

    /// A column stays: where no function is named, only that tells two `unwrap`s of one file apart.
    fn new(exact: &str, function: Option<&str>) -> Self {
        static LINE: LazyLock<Regex> = LazyLock::new(|| compile(r"^(.*?):\d+(:\d+)?(\))?$"));
        let mut lasting = match LINE.captures(exact) {
            Some(found) if found.get(2).is_some() => LINE.replace(exact, "$1:N$2$3").into(),
            _ => LINE.replace(exact, "$1$3").into_owned(),
        };
        lasting.extend(function.map(|function| format!(", in {function}")));
        Self { exact: exact.into(), lasting }
    }

    /// Go names the function, with its package and its arguments, on the line `above`. The file's folder is that of
    /// one build. Returns `None` for a frame of the standard library.
    fn in_go(exact: &str, above: &str) -> Option<Self> {
        static STANDARD: LazyLock<Regex> = LazyLock::new(|| {
            let packages = "archive|bufio|bytes|cmp|compress|container|context|crypto|database/sql|encoding|errors|fmt|\
                hash|html|internal|io|iter|log|maps|math|mime|net|os|path|reflect|regexp|runtime|slices|sort|strconv|\
                strings|sync|syscall|testing|text|time|unicode";
            compile(&format!(r"^(created by )?(panic\(|({packages})[./])"))
        });
        let function = above.rsplit_once('(').map(|(function, _)| function);
        let lasting = Self::new(exact.rsplit('/').next()?, function).lasting;
        (!STANDARD.is_match(above)).then(|| Self { exact: exact.into(), lasting })
    }

    fn is_foreign(&self) -> bool {
        ["java.", "jdk."].iter().any(|start| self.exact.starts_with(start))
            || ["node:", "/src/runtime/", "/src/net/http/"]
                .iter()
                .any(|part| self.exact.contains(part))
    }
}

#[test]
fn a_place_lasts_without_the_number_of_its_line() {
    for (text, number, exact, lasting) in [
        ("db: log.c:18: append: Assertion `n' failed.", 0, "log.c:18", "log.c, in append"),
        ("thread 'a' panicked at src/a.rs:3:5:", 0, "src/a.rs:3:5", "src/a.rs:N:5"),
        ("AssertionError\n\tat A.work(A.java:9)", 0, "A.work(A.java:9)", "A.work(A.java)"),
        ("TypeError: a\n    at f (/a.js:7:2)", 0, "f (/a.js:7:2)", "f (/a.js:N:2)"),
        ("panic: a\nmain.(*L).f(0x1)\n\t/a.go:3 +0x1", 0, "/a.go:3", "a.go, in main.(*L).f"),
        (
            "  File \"a.py\", line 4, in f\n    assert a\n    ^^^\nAssertionError",
            3,
            "\"a.py\", line 4",
            "\"a.py\", in f: assert a",
        ),
    ] {
        let place = SourcePlace::near(&Vec::from_iter(text.lines()), number).unwrap();
        assert_eq!((&*place.exact, &*place.lasting), (exact, lasting));
    }
}
