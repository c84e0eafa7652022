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
static OWN_FOLDER: LazyLock<Regex> =
    LazyLock::new(|| regex(r"TIDELOCK_SCENARIO_FOLDER|__file__|argv\[0\]|BASH_SOURCE|\$\{?0"));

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

/// Returns the folders that `text` may join to its own. A plain `db/*.stdout` is a host's, and must not pin a
/// folder of that name, which may hold all the sources.
pub fn folders(text: &str) -> BTreeSet<String> {
    let text = COMMENT.replace_all(text, "");
    if !OWN_FOLDER.is_match(&text) {
        return BTreeSet::new();
    }
    let joined = text.lines().flat_map(words).filter(|(before, word)| is_joined(before, word));
    let names = joined.map(|(_, word)| word.trim_matches('/'));
    names.filter(|name| !name.is_empty() && !name.ends_with('.')).map(String::from).collect()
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
