//! What might be the names of files and folders in a checker's command or script.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::Regex;

static COMMENT: LazyLock<Regex> = LazyLock::new(|| regex(r"(?m)^\s*#.*"));
static WORD: LazyLock<Regex> = LazyLock::new(|| regex(r"\$\w+|(?<word>[\w.+/-]+)"));
static IMPORT: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"(?:\bfrom +(?<package>[\w.]+) +|\b)import\b *(?<names>\([^)]*\)|(?:[\w., *]|\\\n)+)")
});
/// The ways in which a script learns where its own files are.
/// A bare `$0` may be awk's.
static OWN_FOLDER: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r#"TIDELOCK_SCENARIO_FOLDER|__file__|argv\[0\]|BASH_SOURCE|\$\{0|((dirname|realpath|readlink)[ \w-]*|=)"?\$0"#,
    )
});
static ASSIGNMENT: LazyLock<Regex> = LazyLock::new(|| regex(r"\b(?<name>\w+)(?:=| in )"));
static VARIABLE: LazyLock<Regex> = LazyLock::new(|| regex(r#"\$\{?(?<name>\w+)\}?"?"#));
/// The rest of a path, with no pattern or variable in it.
static PLAIN_REST: LazyLock<Regex> =
    LazyLock::new(|| regex(r#"^(?<rest>/[\w.+/-]*\w)"?(?:[\s;|&)]|$)"#));

fn regex(text: &str) -> Regex {
    Regex::new(text).expect("it is valid")
}

/// Each word of `text` that is no shell's variable, after the text that comes before it.
fn words(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let found = WORD.captures_iter(text).filter_map(|found| found.name("word"));
    found.map(|word| (&text[..word.start()], word.as_str()))
}

/// Returns the words with a dot or a slash, and the files that Python's imports may load.
pub fn files(text: &str) -> Vec<String> {
    let text = COMMENT.replace_all(text, "");
    let paths = words(&text).map(|(_, word)| word);
    let paths = paths.filter(|word| word.contains(['.', '/']) && !word.ends_with('/'));
    let mut names = imported(&text);
    names.extend(paths.map(|path| path.trim_start_matches('/').into()));
    names
}

/// Returns the paths that `text` spells, with `*` for each variable and pattern in them, and with
/// `"app" / "data"` and `"app", "data"` joined.
pub fn paths(text: &str) -> Vec<String> {
    static JOINT: LazyLock<Regex> = LazyLock::new(|| regex(r#"["']? */ *["']|["'], *["']|["']/"#));
    static UNKNOWN: LazyLock<Regex> = LazyLock::new(|| regex(r"\$\w+|\$?\{\w+\}|\?"));
    static PATH: LazyLock<Regex> = LazyLock::new(|| regex(r"[\w.+*-]*(/[\w.+*-]+)+"));
    let text = COMMENT.replace_all(text, "");
    let text = JOINT.replace_all(&text, "/");
    PATH.find_iter(&UNKNOWN.replace_all(&text, "*")).map(|path| path.as_str().into()).collect()
}

fn imported(text: &str) -> Vec<String> {
    let mut files = Vec::new();
    for import in IMPORT.captures_iter(text) {
        let package = import.name("package").map_or("", |package| package.as_str());
        let dots = package.len() - package.trim_start_matches('.').len();
        for name in words(&import["names"]).map(|(_, name)| name).chain([""]) {
            let mut path = "../".repeat(dots.saturating_sub(1));
            for part in package.split('.').chain(name.split('.')).filter(|part| !part.is_empty()) {
                files.extend([format!("{path}{part}.py"), format!("{path}{part}/__init__.py")]);
                path += &format!("{part}/");
            }
        }
    }
    files
}

/// Returns the folders and files that `text` may join to its own. A plain `db/*.stdout` is a host's, and must not pin a
/// folder of that name, which may hold all the sources.
pub fn folders(text: &str) -> BTreeSet<String> {
    let text = COMMENT.replace_all(text, "");
    if !OWN_FOLDER.is_match(&text) {
        return BTreeSet::new();
    }
    let foreign = foreign_variables(&text);
    let follows_foreign = |before: &str| {
        let last = VARIABLE.captures_iter(before).last();
        last.is_some_and(|last| before.ends_with(&last[0]) && foreign.contains(&last["name"]))
    };
    let joined = (text.lines().flat_map(words))
        .filter(|(before, word)| is_joined(before, word) && !follows_foreign(before))
        .map(|(before, word)| (before, word.trim_matches('/')))
        .filter(|(_, name)| !name.is_empty() && !name.ends_with('.'));
    let used = joined.flat_map(|(before, name)| {
        let parts = parts_used(&text, before).unwrap_or_else(|| vec![""]);
        parts.into_iter().map(move |part| format!("{name}{part}"))
    });
    used.collect()
}

/// The shell's variables that `text` sets, and never from anything that may be its own folder.
fn foreign_variables(text: &str) -> BTreeSet<&str> {
    let assignments = Vec::from_iter(ASSIGNMENT.captures_iter(text).filter_map(|found| {
        let value = text[found.get(0)?.end()..].split([';', '\n']).next()?;
        Some((found.name("name")?.as_str(), value))
    }));
    let mut foreign = BTreeSet::from_iter(assignments.iter().map(|(name, _)| *name));
    let may_be_own = |value: &str, foreign: &BTreeSet<&str>| {
        OWN_FOLDER.is_match(value)
            || value.contains("pwd")
            || VARIABLE.captures_iter(value).any(|used| !foreign.contains(&used["name"]))
    };
    while let Some((name, _)) = assignments
        .iter()
        .find(|(name, value)| foreign.contains(name) && may_be_own(value, &foreign))
    {
        foreign.remove(name);
    }
    foreign
}

/// If `line` sets a variable that `text` uses only as in `$bin/tool`, returns each such `/tool`.
fn parts_used<'a>(text: &'a str, line: &str) -> Option<Vec<&'a str>> {
    let (name, _) =
        line.trim_start().split_once('=').filter(|(_, value)| !value.contains([';', '=']))?;
    let uses = VARIABLE.captures_iter(text).filter(|used| &used["name"] == name);
    let parts = uses
        .map(|used| Some(PLAIN_REST.captures(&text[used.get(0)?.end()..])?.name("rest")?.as_str()));
    parts.collect::<Option<Vec<_>>>().filter(|parts| !parts.is_empty())
}

/// Whether `word` continues a path, as in `$here/word`, `here / "word"` or `join(here, "word")`.
fn is_joined(before: &str, word: &str) -> bool {
    match before.strip_suffix(['"', '\'']).map(str::trim_end) {
        _ if word.starts_with('/') => {
            !before.is_empty() && !before.ends_with([' ', '*', '?', '>', '='])
        }
        Some(code) => code.ends_with('/') || code.ends_with(',') && code.contains("join("),
        None => word.contains('/') && before.contains("cd ") && OWN_FOLDER.is_match(before),
    }
}
