//! The README's list of open bugs, which follows from the `issue.yaml` beside each test that is expected to fail.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use tidelock_tests::root;

const FOLDERS: [&str; 2] = ["tests/known_bugs", "tests/limits"];
const HEADLINE: &str = "**Known issues.**";
const HEADING: &str = "## Known issues\n";
/// The worst first.
const KINDS: [&str; 10] = [
    "lost data",
    "second digest",
    "false pass",
    "hole",
    "wrong answer",
    "false failure",
    "crash",
    "hang",
    "wrong advice",
    "waste",
];
/// What the first of the [`KINDS`] do, for the headline.
const HARMS: [&str; 4] = [
    "lose stored data",
    "give one seed two digests",
    "pass a wrong program",
    "are holes in security",
];
const GRAVITIES: [&str; 3] = ["In plain use", "In unusual circumstances", "Obscure"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    gravity: usize,
    kind: String,
    summary: String,
}

/// The gravest is the least.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Issue {
    /// These two are places in [`GRAVITIES`] and [`KINDS`].
    gravity: usize,
    kind: usize,
    folder: PathBuf,
    summary: String,
}

/// Returns the README, with its headline and its last section written anew.
pub fn readme() -> Result<String> {
    let (written, issues) = (fs::read_to_string(root().join("README.md"))?, issues()?);
    let (start, rest) = written.split_once(HEADLINE).context("the README has no headline")?;
    let (_, rest) = rest.split_once('\n').context("the README ends with its headline")?;
    let (middle, _) = rest.split_once(HEADING).context("the README has no known issues")?;
    Ok(format!("{start}{}\n{middle}{}", headline(&issues), section(&issues)?))
}

fn issues() -> Result<Vec<Issue>> {
    let mut issues = Vec::new();
    for entry in FOLDERS.iter().flat_map(|folder| walkdir::WalkDir::new(root().join(folder))) {
        let folder = entry?.into_path();
        if ["run.sh", "issue.yaml"].iter().any(|name| folder.join(name).exists()) {
            issues.push(read(&folder).with_context(|| format!("{}/issue.yaml", folder.display()))?);
        }
    }
    issues.sort();
    Ok(issues)
}

fn read(folder: &Path) -> Result<Issue> {
    let Description { gravity, kind, summary } =
        serde_saphyr::from_str(&fs::read_to_string(folder.join("issue.yaml"))?)?;
    Ok(Issue {
        gravity: (1..=GRAVITIES.len())
            .position(|known| known == gravity)
            .context("no such gravity")?,
        kind: KINDS.iter().position(|&known| known == kind).context("no such kind")?,
        folder: folder.strip_prefix(root())?.into(),
        summary,
    })
}

fn headline(issues: &[Issue]) -> String {
    let harms = HARMS.iter().enumerate().filter_map(|(kind, harm)| {
        let count = issues.iter().filter(|issue| issue.kind == kind).count();
        (count > 0).then(|| format!("{harm} ({count})"))
    });
    let (all, harms) = (issues.len(), Vec::from_iter(harms).join(", "));
    format!("{HEADLINE} [{all} bugs](#known-issues) are open. Among them are some that {harms}.")
}

fn section(issues: &[Issue]) -> Result<String> {
    let mut text = format!(
        "{HEADING}
<!-- Written by `cargo xtask docs` from the tests that are expected to fail. -->

These are all the open bugs, the gravest first, with the limits that break a promise. Each link leads to a script that shows one. The grades are model-labelled.
"
    );
    for group in issues.chunk_by(|one, next| one.gravity == next.gravity) {
        write!(text, "\n### {}\n\n", GRAVITIES[group[0].gravity])?;
        for Issue { kind, folder, summary, .. } in group {
            let (name, script) =
                (folder.file_name().context("no name")?.display(), folder.join("run.sh"));
            let name = match root().join(&script).exists() {
                true => format!("[{name}]({})", script.display()),
                false => format!("{name}, no script"),
            };
            let summary = summary.replace('*', "\\*").replace('<', "\\<");
            writeln!(text, "- **{}:** {summary} ({name})", KINDS[*kind])?;
        }
    }
    Ok(text)
}
