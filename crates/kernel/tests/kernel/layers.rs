//! Keeps the kernel's modules to the layers that ARCHITECTURE.md draws.
//!
//! A module uses another if it names it in a path, or touches a field or calls a method of `Kernel`
//! that belongs to it. So being handed the whole kernel gives a module no more than importing would.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use regex::Regex;

/// The files that use a module above their own. ARCHITECTURE.md says why.
const EXCEPTIONS: [(&str, &str); 8] = [
    ("chaos/mod.rs", "supervisor"),
    ("chaos/rules.rs", "supervisor"),
    ("file/descriptors.rs", "filesystem"),
    ("file/mod.rs", "filesystem"),
    ("file/terminal/control.rs", "filesystem"),
    ("supervisor/faults/effects.rs", "boot"),
    ("task/process.rs", "signal"),
    ("task/thread.rs", "signal"),
];

const ARCHITECTURE: &str = include_str!("../../../../ARCHITECTURE.md");

#[test]
fn modules_use_only_those_below_them() {
    let (order, files) = (modules_from_the_top(), source_files());
    let owners = owners_of_members(&files);
    let mut upward = BTreeSet::new();
    for (file, code) in files.iter().filter(|(file, _)| *file != "lib.rs") {
        let place = order.iter().position(|module| module == module_of(file));
        let above = &order[..place.unwrap_or_else(|| panic!("draw {file} in ARCHITECTURE.md"))];
        let used = named_modules(code).into_iter().chain(
            used_members(code).into_iter().filter_map(|member| owners.get(&member).cloned()),
        );
        upward.extend(used.filter(|it| above.contains(it)).map(|it| (file.as_str(), it)));
    }
    let allowed = BTreeSet::from(EXCEPTIONS.map(|(file, module)| (file, module.to_owned())));
    let (new, gone): (Vec<_>, Vec<_>) =
        (upward.difference(&allowed).collect(), allowed.difference(&upward).collect());
    assert!(new.is_empty(), "these files use a module that is drawn above their own: {new:?}");
    assert!(gone.is_empty(), "these are exceptions no more: {gone:?}");
}

#[test]
fn no_subsystem_has_a_public_field() {
    let files = source_files();
    let code: String = files.values().cloned().collect();
    for name in captures(r"\w+: (?:\w+<)*(?:\w+::)+(\w+)", &fields_of_kernel(&files)) {
        let definition = format!(r"(?s)\npub struct {name}(?:<\w+>)? \{{(.*?)\n\}}");
        for fields in captures(&definition, &code) {
            assert!(!fields.contains(" pub "), "{name} has a public field");
        }
    }
}

/// A trait that the kernel implements is a way for a lower module to call a higher one.
#[test]
fn every_upcall_is_in_the_architecture() {
    for code in source_files().values() {
        for name in captures(r"impl (\w+) for Kernel\b", code) {
            assert!(ARCHITECTURE.contains(&format!("{name}` |")), "describe {name} there");
        }
    }
}

/// The drawing has a layer on each line: its name, a bar, and its modules.
fn modules_from_the_top() -> Vec<String> {
    let (_, section) = ARCHITECTURE.split_once("## The kernel's layers").expect("it has one");
    let drawing = section.split("```").nth(1).expect("the section has a drawing");
    let rows = drawing.lines().filter_map(|line| line.split('│').nth(1));
    rows.flat_map(str::split_whitespace).map(String::from).collect()
}

/// By path below `src`, without comments and tests.
fn source_files() -> BTreeMap<String, String> {
    let (root, comment) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), regex("//.*"));
    let entries = walkdir::WalkDir::new(&root).into_iter().flatten();
    let read = |path: &Path| {
        let text = fs::read_to_string(path).ok()?;
        let code = comment.replace_all(text.split("#[cfg(test)]").next()?, "");
        Some((path.strip_prefix(&root).ok()?.to_str()?.into(), code.into()))
    };
    entries.filter_map(|entry| read(entry.path())).collect()
}

fn module_of(file: &str) -> &str {
    file.split(['/', '.']).next().unwrap_or(file)
}

fn fields_of_kernel(files: &BTreeMap<String, String>) -> String {
    captures(r"(?s)pub struct Kernel \{(.*?)\n\}", &files["lib.rs"]).concat()
}

/// The module of each field and method of `Kernel`. A method's name ends in a parenthesis.
fn owners_of_members(files: &BTreeMap<String, String>) -> BTreeMap<String, String> {
    let mut owners: BTreeMap<String, String> = regex(r"(\w+): (?:\w+<)*(\w+)::")
        .captures_iter(&fields_of_kernel(files))
        .map(|field| (field[1].into(), field[2].into()))
        .collect();
    for (file, code) in files {
        for block in captures(r"(?s)\nimpl Kernel \{(.*?)\n\}", code) {
            let methods = captures(r"fn (\w+)", &block).into_iter();
            owners.extend(methods.map(|name| (name + "(", module_of(file).into())));
        }
    }
    owners
}

fn named_modules(code: &str) -> Vec<String> {
    let groups = captures(r"crate::\{([^;]*)", code);
    let grouped = groups.iter().flat_map(|group| captures(r"(\w+)", group));
    grouped.chain(captures(r"crate::(\w+)", code)).collect()
}

fn used_members(code: &str) -> Vec<String> {
    let blocks = captures(r"(?s)\nimpl (?:\w+ for )?Kernel \{(.*?)\n\}", code);
    let by_self = blocks.iter().flat_map(|block| captures(r"\bself\s*\.(\w+\(?)", block));
    by_self.chain(captures(r"\bkernel\s*\.(\w+\(?)", code)).collect()
}

/// The first group of each match.
fn captures(pattern: &str, text: &str) -> Vec<String> {
    regex(pattern).captures_iter(text).map(|found| found[1].into()).collect()
}

/// With ASCII's classes, which are much quicker to compile.
fn regex(pattern: &str) -> Regex {
    let ascii = pattern.replace(r"\w", "[[:word:]]").replace(r"\b", r"(?-u:\b)");
    Regex::new(&ascii).expect("the pattern is valid")
}
