//! What each release has stored must open, whole, in this build. A sample holds what its own
//! build printed of it, and this build must print the same.

use std::fs;

use serde_json::Value;
use tidelock_tests::{Bench, samples};

/// What an old build got wrong: its format, the command, and the field that it should not have filled.
const MISTAKES: [(u64, &str, &str); 1] = [
    // It said that a connection which had been reset still waited for an answer.
    (3, "report runs/alone --out -", "needs"),
];

/// A command that the sample's build was given.
struct Printed {
    arguments: String,
    status: i32,
    stdout: Vec<u8>,
}

fn printed(bench: &Bench) -> Vec<Printed> {
    let commands = fs::read_to_string(bench.path("printed/commands")).unwrap();
    let command = |(number, line): (usize, &str)| {
        let (status, arguments) = line.split_once(' ').unwrap();
        let stdout = fs::read(bench.path(format!("printed/{number}"))).unwrap();
        Printed { arguments: arguments.into(), status: status.parse().unwrap(), stdout }
    };
    (1..).zip(commands.lines()).map(command).collect()
}

/// The place at which `now` lacks something that `before` says. An object may have gained fields.
fn loss(before: &Value, now: &Value, ignored: Option<&str>) -> Option<String> {
    match (before, now) {
        (Value::Object(before), Value::Object(_)) => {
            let mut fields = before.iter().filter(|(key, _)| ignored != Some(key));
            fields.find_map(|(key, old)| Some(format!(".{key}{}", loss(old, &now[key], ignored)?)))
        }
        (Value::Array(before), Value::Array(now)) if before.len() == now.len() => {
            let mut items = before.iter().zip(now).enumerate();
            items.find_map(|(place, (before, now))| {
                Some(format!("[{place}]{}", loss(before, now, ignored)?))
            })
        }
        _ => (before != now)
            .then(|| format!(" was {:.600}, and is {:.600}", before.to_string(), now.to_string())),
    }
}

/// What a command says, without what a later build is free to change, such as a page's style.
fn content(arguments: &str, stdout: &[u8]) -> Value {
    let text = String::from_utf8_lossy(stdout);
    let json = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    if arguments.starts_with("report") {
        let (_, data) = text.split_once(r#"type="application/json">"#).unwrap();
        json(data.split_once("</script>").unwrap().0)
    } else if arguments.contains("--pcap") {
        stdout.into()
    } else if arguments.contains("perfetto") {
        json(&text)
    } else if arguments.contains("--json") {
        text.lines().map(json).collect()
    } else if arguments.starts_with("trace scenario") {
        text.lines().filter(|line| line.contains("{ do: ")).collect()
    } else {
        text.lines().collect()
    }
}

fn compare(format: u64, is_wanted: fn(&str) -> bool) {
    let (bench, mut problems) = (Bench::with_sample(format), Vec::new());
    fs::create_dir(bench.path("fetched")).unwrap();
    let mut commands = printed(&bench);
    commands.retain(|command| is_wanted(&command.arguments));
    assert!(commands.len() > 50);
    for Printed { arguments, status, stdout } in commands {
        let ended = bench.command(arguments.split(' ')).output().unwrap();
        let mistake = MISTAKES.iter().find(|known| (known.0, known.1) == (format, &arguments));
        let (before, now) = (content(&arguments, &stdout), || content(&arguments, &ended.stdout));
        let problem = match ended.status.code() == Some(status) {
            true => loss(&before, &now(), mistake.map(|known| known.2)),
            false => Some(format!(" {}: {}", ended.status, ended.stderr.escape_ascii())),
        };
        problems.extend(problem.map(|problem| format!("`{arguments}`:{problem}")));
    }
    assert!(problems.is_empty(), "in format {format}:\n{}", problems.join("\n"));
}

#[test]
fn the_runs_of_each_format_read_as_their_own_build_read_them() {
    samples::formats().for_each(|format| compare(format, |command| command.contains("runs/")));
}

#[test]
fn the_stores_of_each_format_read_as_their_own_build_read_them() {
    samples::formats().for_each(|format| compare(format, |command| !command.contains("runs/")));
}
