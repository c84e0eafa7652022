//! Reports as headless Chromium shows them.

#[path = "../../trace/tests/run/fixture.rs"]
#[expect(dead_code, reason = "the trace's own tests use the rest")]
mod fixture;

use std::fs;
use std::process::Command;

use tidelock_protocol::record::{Arguments, Event, Record, Returned};
use tidelock_report::{Seed, SeedOutcome, run_report, sweep_report};
use tidelock_trace::{Durability, Failure, Outcome, Publication, Run, Verdict};

use self::fixture::*;

const HOSTILE: &str = "</script><!--<img src=x onerror=\"document.body.id='owned'\">";

/// The page's body once its scripts have run, and then `actions`; without the scripts.
fn shown(page: &str, actions: &str) -> String {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path().join("report.html");
    let script =
        format!("<script>{actions}; [...document.scripts].forEach(it => it.remove())</script>");
    fs::write(&path, page.replace("</body>", &(script + "</body>"))).unwrap();
    let output = Command::new("chromium")
        .args([
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--enable-logging=stderr",
            "--dump-dom",
        ])
        .args(["--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND"])
        .arg(format!("--user-data-dir={}", scratch.path().join("profile").display()))
        .arg(&path)
        .output()
        .expect("this test needs chromium");
    let log = String::from_utf8_lossy(&output.stderr);
    // Chromium's own pages log too, as when the machine is slow.
    let is_ours = |line: &str| line.contains(":CONSOLE") && !line.contains("source: chrome://");
    assert!(output.status.success() && !log.lines().any(is_ours), "{log}");
    let dom = String::from_utf8(output.stdout).unwrap();
    let body = dom.split_once("<body>").expect("nothing changed the body's tag").1;
    assert!(!body.contains("<img") && !body.contains("<script"));
    body.into()
}

fn assert_has(body: &str, parts: &[&str]) {
    parts.iter().for_each(|part| assert!(body.contains(part), "no {part:?} in {body}"));
}

fn type_in(text: &str) -> String {
    type_into("#hosts input, #seeds input", text)
}

fn type_into(selector: &str, text: &str) -> String {
    format!(
        "const box = document.querySelector('{selector}'); box.value = '{text}';
         box.dispatchEvent(new Event('input'))"
    )
}

/// Bob's answer to Alice is never acknowledged, and Carol prints an attack.
fn failed_run_report() -> String {
    let mut script = Script::chat(false);
    script.event(BOB, millis(40), Event::Fault { text: HOSTILE });
    script.print(CAROL, millis(50), format!("needle {HOSTILE}\x1b[2J\n").as_bytes());
    script.record(CAROL, millis(51), Record::Call(read_call(millis(51), 9, Returned::Value(0))));
    let (arguments, since) = (Arguments::new(&[3, 0, 512]), millis(33));
    let waiting = Event::Waiting { process: PID, thread: PID, number: 0, arguments, since };
    script.event(BOB, millis(9000), waiting);

    let failure =
        Failure::new(Some("alice".into()), Some(millis(60)), HOSTILE.into(), HOSTILE.into());
    let (signature, failures) = (Some(HOSTILE.into()), vec![failure]);
    let publication = Publication {
        verdict: Verdict { outcome: Outcome::Failed, signature, failures, ..Verdict::default() },
        ended: millis(9000),
        durability: Durability::Scratch,
        ..Publication::default()
    };
    report_of(script, publication)
}

fn report_of(script: Script, publication: Publication) -> String {
    explained_report(script, publication, None)
}

fn explained_report(
    mut script: Script,
    publication: Publication,
    explanation: Option<serde_json::Value>,
) -> String {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path().join("run");
    script.draft(&path, 1).publish(publication).unwrap();
    run_report(&Run::open(&path).unwrap(), signatures, explanation, None).unwrap()
}

#[test]
fn an_explanation_that_was_cut_short_says_so() {
    for (conclusion, may_lack_fault, says_so) in
        [("shown", false, false), ("shown", true, true), ("out_of_time", false, true)]
    {
        let explanation = serde_json::json!({
            "conclusion": conclusion, "may_lack_fault": may_lack_fault,
            "steps": [], "odds": [], "failure": { "signature": "stalls" },
        });
        let page = explained_report(Script::chat(false), Publication::default(), Some(explanation));
        let body = shown(&page, "");
        assert!(body.contains("When it went wrong"));
        assert_eq!(body.contains("Time ran out"), says_so);
    }
}

#[test]
fn a_run_shows_its_failure_and_what_a_stalled_connection_waits_for() {
    let body = shown(&failed_run_report(), "");
    assert_has(
        &body,
        &[
            r#"Seed 41 <span class="failed">failed</span>"#,
            "chat.1000 exited with 3",
            "Of the hosts that failed",
            "Stopped making progress: 2 of 2",
            "TCP is waiting for an acknowledgment of 4 bytes.",
            "read(3, NULL, 512) &lt;still waiting, since 0.033000000s&gt;",
            "--connection alice:41000,bob:41001",
            ">4 bytes</text>",
            "Output of alice",
            "= -1 ENOENT",
        ],
    );
}

#[test]
fn a_late_fault_is_on_the_timeline_after_thousands_of_others() {
    let mut script = Script::chat(false);
    for at_ms in 100..6000 {
        script.event(BOB, millis(at_ms), Event::Fault { text: "early" });
    }
    script.event(BOB, millis(8000), Event::Fault { text: "late" });
    let (ended, durability) = (millis(9000), Durability::Scratch);
    let page = report_of(script, Publication { ended, durability, ..Publication::default() });
    assert!(page.matches("early").count() < 2000);
    assert_has(&shown(&page, ""), &["8.000 s bob late", "the later ones are a sample"]);
    assert!(!shown(&failed_run_report(), "").contains("are a sample"));
}

#[test]
fn output_can_be_searched_and_is_only_text() {
    let body = shown(&failed_run_report(), &type_in("needle"));
    assert_has(&body, &["Output of carol", "needle &lt;/script&gt;&lt;!--&lt;img", r"\u{1b}[2J"]);
}

#[test]
fn the_merged_log_can_be_searched_and_is_only_text() {
    let body = shown(&failed_run_report(), &type_into("#log input", "needle"));
    let log = body.split("<section").find(|section| section.starts_with(r#" id="log""#)).unwrap();
    assert_has(log, &[">carol<", "needle &lt;/script&gt;&lt;!--&lt;img", r"\u{1b}[2J"]);
    assert!(!log.contains(">alice<"));
}

#[test]
fn a_sweep_of_100_000_seeds_makes_a_small_page() {
    let seed = |seed: u64| {
        let outcome = if seed % 2000 == 41 { SeedOutcome::Failed } else { SeedOutcome::Passed };
        let signatures = Vec::from_iter((outcome == SeedOutcome::Failed).then(|| HOSTILE.into()));
        Seed { seed, outcome, signatures, replay: format!("replay seed {seed}!") }
    };
    let seeds: Vec<_> = (1..100_000).chain([u64::MAX]).map(seed).collect();
    let page = sweep_report(
        HOSTILE,
        "the totals",
        &seeds,
        &["a note".into()],
        &Default::default(),
        &Default::default(),
        &[],
    );
    assert!(page.len() < 1 << 20);
    let body = shown(&page, &type_in("98041"));
    assert_has(&body, &["99,950", "1 in 2,000", "replay seed 41!", "replay seed 98041!", "a note"]);
    assert_has(&body, &[r#"class="faint">the totals"#, r#"class="failed">a note"#]);
    assert!(body.len() < 10_000);
    assert_has(&shown(&page, &type_in(&u64::MAX.to_string())), &["Seed 18446744073709551615: "]);
}

#[test]
fn a_rate_counts_only_seeds_that_have_run() {
    let seed = |seed: u64| {
        let outcome = match seed {
            1..8 => SeedOutcome::Passed,
            8 => SeedOutcome::Failed,
            _ => SeedOutcome::Unfinished,
        };
        Seed { seed, outcome, signatures: Vec::new(), replay: String::new() }
    };
    let page = sweep_report(
        "cut short",
        "",
        &(1..=2000).map(seed).collect::<Vec<_>>(),
        &[],
        &Default::default(),
        &Default::default(),
        &[],
    );
    assert_has(&shown(&page, &type_in("8")), &[">1 in 8<"]);
}

#[test]
fn a_new_failure_is_shown_open_and_only_as_text() {
    use tidelock_report::triage::{Example, Finding, Novelty, TimedLine, Triage};
    let finding = |signature: &str, standing| {
        let line =
            TimedLine { time_ns: Default::default(), host: "db".into(), text: HOSTILE.into() };
        let example = Example {
            host: Some("db".into()),
            at_ns: None,
            text: format!("the text of {signature}"),
            source_line: None,
            last_lines: vec![line],
            last_faults: Vec::new(),
        };
        let (signature, standing) = (signature.into(), Some(standing));
        Finding { signature, standing, runs: 2, example: Some(example), ..Finding::default() }
    };
    let findings = vec![finding("today's", Novelty::New), finding("yesterday's", Novelty::Ongoing)];
    let triage = Triage { runs: 9, findings, not_seen: Some(Vec::new()), ..Triage::default() };
    let body = shown(&sweep_report("night", "", &[], &[], &Default::default(), &triage, &[]), "");
    assert_has(
        &body,
        &["the text of today's", "db: &lt;/script&gt;", "in 2 of 9 runs", ">yesterday's<"],
    );
    assert!(!body.contains("the text of yesterday's"));
}
