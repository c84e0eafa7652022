//! Checks of every Markdown file that need no run. `tests/tests/docs.rs` runs the pages' commands.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use tidelock_scenario::Scenario;
use tidelock_tests::markdown::{blocks, pages};
use tidelock_tests::root;

use super::markdown::{headings, links};
use super::{SUMMARY, staged_files};

/// The ids that GitHub and mdBook both give to headings.
fn anchors(text: &str) -> BTreeSet<String> {
    let mut counts = BTreeMap::new();
    let anchor = |heading: String| {
        let mut id = heading.to_lowercase().replace(' ', "-");
        id.retain(|it| it.is_alphanumeric() || "-_".contains(it));
        match *counts.entry(id.clone()).and_modify(|count| *count += 1).or_insert(0) {
            0 => id,
            repeat => format!("{id}-{repeat}"),
        }
    };
    headings(text).into_iter().map(anchor).collect()
}

/// `read` gives nothing for a path that is missing, and an empty text for one that is no page.
fn broken_links(page: &Path, text: &str, read: impl Fn(&Path) -> Option<String>) -> Vec<String> {
    let mut links = links(page, text);
    links.retain(|link| match (read(&link.target), &link.anchor) {
        (None, _) => true,
        (Some(target), Some(anchor)) => !anchors(&target).contains(anchor),
        (Some(_), None) => false,
    });
    let describe = |link: super::markdown::Link| {
        let anchor = link.anchor.unwrap_or_default();
        format!("{}: {}#{anchor}", page.display(), link.target.display())
    };
    links.into_iter().map(describe).collect()
}

fn read_in_repository(path: &Path) -> Option<String> {
    let is_inside = path.is_relative() && !path.starts_with("..");
    let path = root().join(path);
    (is_inside && path.exists()).then(|| fs::read_to_string(path).unwrap_or_default())
}

#[test]
fn a_missing_file_or_heading_is_a_broken_link() {
    let text =
        "[a](../README.md#tidelock) [b](../README.md#no) [c](no.md) `[d](code.md)` [e](../..)";
    let broken = broken_links(Path::new("docs/page.md"), text, read_in_repository);
    assert_eq!(
        broken,
        ["docs/page.md: README.md#no", "docs/page.md: docs/no.md#", "docs/page.md: ..#"]
    );
}

#[test]
fn every_link_leads_somewhere_in_the_repository() {
    let broken = pages().flat_map(|(page, text)| broken_links(&page, &text, read_in_repository));
    assert_eq!(broken.collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn every_link_leads_somewhere_in_the_book() {
    let files = staged_files().unwrap();
    let read = |path: &Path| Some(String::from_utf8_lossy(files.get(path)?).into_owned());
    let pages = files.keys().filter(|path| super::is_markdown(path));
    let broken = pages.flat_map(|page| broken_links(page, &read(page).unwrap(), read));
    assert_eq!(broken.collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn every_page_is_in_the_summary() {
    let summary = links(Path::new(SUMMARY), &fs::read_to_string(root().join(SUMMARY)).unwrap());
    let is_listed = |page: &PathBuf| page == SUMMARY || summary.iter().any(|it| it.target == *page);
    let pages = pages().map(|(page, _)| page).filter(|page| page.starts_with("docs"));
    let missing: Vec<_> = pages.filter(|page| !is_listed(page)).collect();
    assert!(missing.is_empty(), "add these to {SUMMARY}: {missing:?}");
}

/// Counts as `wc -w` does.
fn words(text: &str) -> usize {
    text.split_whitespace().count()
}

#[test]
fn the_manual_keeps_to_its_length() {
    let is_generated = |text: &str| text.contains("<!-- Written by `cargo xtask docs`");
    let manual = pages().filter(|(page, text)| page.starts_with("docs") && !is_generated(text));
    let counts = BTreeMap::from_iter(manual.map(|(page, text)| (page, words(&text))));
    assert!(counts.contains_key(Path::new("docs/scenario.md")), "only {counts:?} were counted");
    let total: usize = counts.values().sum();
    assert!(total <= 40_000, "the manual has {total} words: {counts:#?}");
}

#[test]
fn the_readme_keeps_to_its_length() {
    let count = words(&fs::read_to_string(root().join("README.md")).unwrap());
    assert!(count <= 700, "the README has {count} words");
}

#[test]
fn every_whole_scenario_parses() {
    let mut count = 0;
    for (page, text) in pages() {
        for (_, block) in blocks(&text).filter(|(language, _)| *language == "yaml") {
            let has = |key: &str| block.lines().any(|line| line.starts_with(key));
            if has("general:") && has("hosts:") {
                let parsed = Scenario::parse(block, &root().join(&page), &BTreeMap::new());
                parsed.unwrap_or_else(|error| panic!("in {}: {error}", page.display()));
                count += 1;
            }
        }
    }
    assert!(count >= 3, "only {count} were found");
}
