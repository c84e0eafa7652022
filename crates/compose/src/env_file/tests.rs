//! `tests/env_files.jsonl` has generated files, each with what `docker-compose config` 5.5.1 made of it. This renews it:
//!
//!     DOCKER_COMPOSE=/path/to/docker-compose cargo test -p tidelock-compose env_file
//!
//! `ENV_FILES=20000` then compares so many files, and records nothing.

use std::fs;
use std::process::Command;

use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde_json::json;

use super::*;

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/env_files.jsonl");
const RECORDED_FILES: usize = 1000;
const ENVIRONMENT: [(&str, &str); 2] = [("SET", "x"), ("EMPTY", "")];

/// A file's text, whether its format is `raw`, and its variables unless it is refused.
type Answer = (String, bool, Option<Values>);

fn variables() -> Variables {
    let values = ENVIRONMENT.map(|(name, value)| (name.into(), value.into()));
    Variables { values: values.into(), ..Variables::default() }
}

fn files() -> impl Strategy<Value = (String, bool)> {
    let name = r"(A|A|A|B|B|SET|NONE|a\.b-c|1é\[0\]|export|A B|A\tB|; A|A/B|# A|)";
    let piece = r#"(x|x|1|é| | |\t|#| #|=|:|'|"|\{|\}|\$|\$\$|\$(A|SET|NONE)|\\[abcfnrtvx$"'\\ ]|\\0(|1|101|044|377|400|18)|\$\{(A|SET|EMPTY|NONE)(:?[-+?](|d|\$A|\$\{SET\}|\{\}|\{x\}|\n))?\})"#;
    let value = format!(r#"({piece}{{0,3}}|"{piece}{{0,4}}\n?"|'{piece}{{0,4}}\n?')"#);
    let line = format!(
        r"(|||| |\t|export |export\t){name}(|(=|=|=|=| = |:|: |=\t|=\u{{a0}}){value}(|||| # note| ))"
    );
    let text = format!(r"(|||||\u{{feff}})({line}(\n|\n|\r\n|\n\n)){{0,2}}{line}\n?");
    (prop::string::string_regex(&text).unwrap(), prop::bool::weighted(0.15))
}

fn ask_compose(program: &str, (text, is_raw): (String, bool)) -> Answer {
    let folder = tempfile::tempdir().unwrap();
    let entry = if is_raw { json!({ "path": "a.env", "format": "raw" }) } else { json!("a.env") };
    let file = json!({ "name": "a", "services": { "a": { "image": "a", "env_file": [entry] } } });
    fs::write(folder.path().join("compose.yaml"), file.to_string()).unwrap();
    fs::write(folder.path().join("a.env"), &text).unwrap();
    let mut command = Command::new(program);
    command.args(["config", "--format=json"]).current_dir(&folder).env_clear().envs(ENVIRONMENT);
    let output = command.output().unwrap();
    let values = output.status.success().then(|| {
        let project: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let written = project["services"]["a"]["environment"].as_object().into_iter().flatten();
        // It writes a Compose file, in which dollar signs are doubled. No program can ask for a variable with no name.
        let named = written.filter(|(name, _)| !name.is_empty());
        let plain = |text: &str| text.replace("$$", "$");
        named.map(|(name, value)| (plain(name), plain(value.as_str().unwrap()))).collect()
    });
    (text, is_raw, values)
}

fn fresh_answers(program: &str) -> Vec<Answer> {
    let count = std::env::var("ENV_FILES").ok().map(|count| count.parse().unwrap());
    let (files, mut runner) = (files(), TestRunner::deterministic());
    let answers = Vec::from_iter(
        (0..count.unwrap_or(RECORDED_FILES))
            .map(|_| ask_compose(program, files.new_tree(&mut runner).unwrap().current())),
    );
    if count.is_none() {
        let lines = answers.iter().map(|answer| json!(answer).to_string() + "\n");
        fs::write(FIXTURE, String::from_iter(lines)).unwrap();
    }
    answers
}

#[test]
fn files_mean_what_they_do_to_compose() {
    let answers = if let Ok(program) = std::env::var("DOCKER_COMPOSE") {
        fresh_answers(&program)
    } else {
        let recorded = fs::read_to_string(FIXTURE).unwrap();
        recorded.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };
    let with_values = answers.iter().filter(|(.., values)| values.iter().flatten().count() > 0);
    assert!(with_values.count() > answers.len() / 5, "Compose refuses nearly all");
    let mut differences = Vec::new();
    for (text, is_raw, theirs) in answers {
        let decoded = crate::decode(text.as_bytes()).unwrap();
        let ours = variables().definitions(&decoded, is_raw, Values::new()).ok();
        if ours != theirs {
            differences.push(format!("{text:?}, raw: {is_raw}, gives {ours:?} for {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn a_refusal_names_the_line_but_not_the_value() {
    let error = variables().definitions("A='1\n2'\n\nmy key=secret\n", false, Values::new());
    assert_eq!(error.unwrap_err().to_string(), "line 4: a variable's name can't have ' '");
}

#[test]
fn files_have_quotes_comments_and_references() {
    let text = "# a=b\nexport A = 1 # one\r\nB='$A\n2' # two\nC=\"$A\\n\\$A\\\"\"\nSET\nNONE\n\
                D=a#b\nE=\nF: $SET$A";
    let defined = variables().definitions(text, false, Values::new()).unwrap();
    let expected = [
        ("A", "1"),
        ("B", "$A\n2"),
        ("C", "1\n$A\""),
        ("D", "a#b"),
        ("E", ""),
        ("F", "x1"),
        ("SET", "x"),
    ];
    assert_eq!(defined, expected.map(|(name, it)| (name.into(), it.into())).into());
}

proptest! {
    #[test]
    fn no_text_causes_a_panic(text in "[$}{:?+='\"\\\\#é0 \nSET-]{0,30}", is_raw: bool) {
        let _ = variables().definitions(&text, is_raw, Values::new());
    }
}
