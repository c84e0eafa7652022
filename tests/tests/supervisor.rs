//! What the supervisor makes of faults that overlap, and what the verdict makes of that.
//!
//! `SCENARIOS=200 cargo test --test supervisor` draws more scenarios to compare with the model.

use std::collections::BTreeSet;

use fastrand::Rng;
use serde_json::{Value, json};
use tidelock_tests::{Bench, Ended, MAY_CRASH};

const SECONDS: u64 = 24;
const NEVER: u64 = u64::MAX;

/// All times are whole seconds, so that many faults begin and end together.
#[derive(Clone, Copy, Debug)]
struct Fault {
    kind: &'static str,
    signal: Option<&'static str>,
    at: u64,
    end: u64,
    process: Option<usize>,
}

/// Runs two servers and then a step that ends at once.
#[derive(Debug)]
struct Host {
    starts: [u64; 3],
    shutdowns: [u64; 3],
    /// In order of time.
    faults: Vec<Fault>,
}

impl Host {
    fn draw(random: &mut Rng) -> Self {
        let starts = [(); 3].map(|()| if random.bool() { 0 } else { random.u64(..10) });
        let mut shutdown =
            |start: u64| if random.bool() { NEVER } else { start + random.u64(1..14) };
        let shutdowns = [shutdown(starts[0]), shutdown(starts[1]), NEVER];
        let mut faults = Vec::from_iter((0..random.usize(1..9)).map(|_| Fault::draw(random)));
        faults.sort_by_key(|fault| fault.at);
        Self { starts, shutdowns, faults }
    }

    fn processes(&self, as_daemons: bool) -> Value {
        let server = |place: usize| {
            let (name, start) = (format!("./server{place}"), self.starts[place]);
            let mut server = json!({ "path": name, "args": "beat", "start_time": start });
            server["expected_final_state"] = json!("running");
            if self.shutdowns[place] != NEVER {
                server["shutdown_time"] = json!(self.shutdowns[place]);
                server["expected_final_state"] = json!({ "signaled": "SIGTERM" });
            }
            if as_daemons {
                server["args"] = json!("beat daemon");
                server["expected_final_state"] = json!({ "exited": 0 });
            }
            server
        };
        let step = json!({ "path": "echo", "args": "done", "start_time": self.starts[2] });
        json!([server(0), server(1), step])
    }

    fn faults_of(&self, place: usize) -> impl Iterator<Item = Fault> + Clone {
        self.faults.iter().copied().filter(move |it| it.process.is_none_or(|aim| aim == place))
    }

    /// The model. It keeps no state: a process runs when it is due and no fault covers that time.
    fn should_run(&self, place: usize, second: u64) -> bool {
        let begun = self.faults_of(place).filter(|fault| fault.at <= second);
        let covers = |(index, fault): (usize, Fault)| match fault.kind {
            "restart" => false,
            "kill" if fault.at < self.starts[place] => false,
            "kill" if fault.end == NEVER => {
                begun.clone().skip(index).all(|it| it.kind != "restart")
            }
            _ => second < fault.end,
        };
        (self.starts[place]..self.shutdowns[place]).contains(&second)
            && !begun.clone().enumerate().any(covers)
    }

    fn check(&self, output_of: impl Fn(&str) -> String) {
        for place in 0..2 {
            let output = output_of(&format!("server{place}"));
            let beats = output.lines().filter_map(|line| line.split_once(' '));
            let mut beats =
                Vec::from_iter(beats.map(|(second, pid)| (second.parse().unwrap(), pid)));
            beats.sort_unstable();
            let expected = (0..SECONDS).filter(|&second| self.should_run(place, second));
            let seconds: Vec<u64> = beats.iter().map(|beat| beat.0).collect();
            assert_eq!(seconds, Vec::from_iter(expected), "process {place} of {self:?}");
            for [(before, old_pid), (after, new_pid)] in beats.array_windows() {
                let mut between =
                    self.faults_of(place).filter(|it| *before < it.at && it.at <= *after);
                let was_ended = between.any(|fault| fault.kind != "pause");
                assert_eq!(old_pid != new_pid, was_ended, "{place} at {after} s of {self:?}");
            }
        }
        let had_a_chance = (0..SECONDS).any(|second| self.should_run(2, second));
        assert_eq!(output_of("echo"), if had_a_chance { "done\n" } else { "" }, "{self:?}");
    }
}

impl Fault {
    fn draw(random: &mut Rng) -> Self {
        let kind = ["crash", "kill", "kill", "pause", "restart"][random.usize(..5)];
        let at = random.u64(..SECONDS);
        let end =
            if kind == "restart" || random.u8(..8) == 0 { NEVER } else { at + random.u64(..9) };
        let signal = (kind == "kill" && end != NEVER && random.bool()).then_some("SIGTERM");
        let process = (kind != "crash" && random.bool()).then(|| random.usize(..3));
        Self { kind, signal, at, end, process }
    }

    fn on(&self, host: &str) -> Value {
        let Self { kind, signal, at, end, process } = *self;
        let lasts = (end != NEVER).then(|| end - at);
        let mut fault = json!({
            "do": kind, "at": at, "for": lasts, "hosts": host, "process": process, "signal": signal
        });
        fault.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        fault
    }
}

/// What all the starts of `program` printed.
fn output_of(bench: &Bench, host: &str, program: &str) -> String {
    let files = std::fs::read_dir(bench.path(format!("run/hosts/{host}"))).unwrap();
    let is_wanted = |name: &str| name.starts_with(program) && name.ends_with(".stdout");
    let files = files.flatten().filter(|file| is_wanted(&file.file_name().to_string_lossy()));
    files.map(|file| std::fs::read_to_string(file.path()).unwrap()).collect()
}

#[test]
fn random_overlaps_of_faults_agree_with_a_model() {
    let seeds = 1..=std::env::var("SCENARIOS").map_or(4, |count| count.parse().unwrap());
    for (seed, as_daemons) in seeds.flat_map(|seed| [(seed, false), (seed, true)]) {
        let (bench, mut random) = (Bench::with_program("victim"), Rng::with_seed(seed));
        for name in ["server0", "server1"] {
            std::fs::copy(bench.path("victim"), bench.path(name)).unwrap();
        }
        let hosts = Vec::from_iter((0..100).map(|it| (format!("h{it}"), Host::draw(&mut random))));
        let entries =
            hosts.iter().map(|(name, it)| (name, json!({ "processes": it.processes(as_daemons) })));
        let faults =
            hosts.iter().flat_map(|(name, it)| it.faults.iter().map(|fault| fault.on(name)));
        let scenario = json!({
            "general": { "stop_time": SECONDS, "seed": seed },
            "hosts": Value::from_iter(entries),
            "faults": Value::from_iter(faults),
        });
        bench.run(&scenario.to_string(), "run", "--workers 3").expect(0);
        for (name, host) in &hosts {
            host.check(|program| output_of(&bench, name, program));
        }
        bench.tidelock("replay run --workers 1 --strict-lockstep").expect(0);
    }
}

/// Runs a shell script for a minute. `process` and `more` are further YAML.
fn script(script: &str, process: &str, more: &str) -> (Bench, Ended) {
    let bench = Bench::default();
    bench.write("script", script);
    let process = format!("{{ path: sh, args: /scenario/script, {process} }}");
    let hosts = format!("hosts: {{ host: {{ processes: [{process}] }} }}");
    let ended = bench.run(&format!("general: {{ stop_time: 1 min }}\n{hosts}\n{more}"), "run", "");
    (bench, ended)
}

const RUNNING: &str = "expected_final_state: running";

#[test]
fn the_end_of_a_kill_waits_for_a_graceful_shutdown_and_spares_a_survivor() {
    let server = "trap 'sleep 3; echo flushed; exit 0' TERM; trap : HUP
        echo started; while :; do sleep 1; done";
    for (signal, expected) in [("SIGTERM", [2, 1]), ("SIGHUP", [1, 0]), ("SIGSTOP", [1, 0])] {
        let faults = format!("faults: [{{ do: kill, at: 2s, for: 1s, signal: {signal} }}]");
        let (bench, ended) = script(server, RUNNING, &faults);
        ended.expect(0);
        let output = output_of(&bench, "host", "sh");
        assert_eq!(["started", "flushed"].map(|word| output.matches(word).count()), expected);
    }
}

#[test]
fn a_signal_excuses_only_an_exit_that_answers_it() {
    let server = "trap : HUP TERM; for i in $(seq 20); do sleep 1; done";
    for (keys, code) in
        [("SIGHUP", 1), ("SIGHUP, grace: 20s", 0), ("SIGTERM", 0), ("SIGTERM, grace: 5s", 1)]
    {
        let faults = format!("faults: [{{ do: kill, at: 2s, signal: {keys} }}]");
        script(server, RUNNING, &faults).1.expect(code);
    }
}

#[test]
fn a_daemon_that_has_left_its_parent_is_struck_and_started_again() {
    for fault in ["crash, for: 1s", "kill, for: 1s", "restart"] {
        let faults = format!("faults: [{{ at: 5s, do: {fault} }}]");
        let (bench, ended) = script("echo started; sleep 100 &", "", &faults);
        ended.expect(0);
        assert_eq!(output_of(&bench, "host", "sh"), "started\nstarted\n", "{fault}");
    }
}

#[test]
fn a_descendant_that_crashes_fails_the_run_unless_it_may() {
    let crashes = "cp /bin/sh other; for i in $(seq 20); do ./other -c 'kill -ABRT $$'; done
        sh -c 'sleep 1; kill -SEGV $$' &";
    let allowing = |names: &[&str]| {
        let entries = names.iter().map(|name| format!("{{ program: {name}, crash: true }}"));
        format!("host_option_defaults: {{ allow: [{}] }}", Vec::from_iter(entries).join(", "))
    };
    script(crashes, "", "").1.expect(1).says("{ program: other, signal: SIGABRT, evidence: ");
    script(crashes, "", &allowing(&["other"]))
        .1
        .expect(1)
        .says("{ program: sh, signal: SIGSEGV, evidence: ");
    // The orphan may crash, unless that leaves its service down for good.
    script(&format!("{crashes} sleep 1d &"), "", &allowing(&["other", "sh"])).1.expect(0);
    script(crashes, "", &allowing(&["other", "sh"])).1.expect(1).says("the daemon sh");
}

#[test]
fn leave_to_crash_covers_the_process_itself_only_if_it_is_started_again() {
    let (once, allowed) = ("[ -e crashed ] || { : > crashed; kill -SEGV $$; }", MAY_CRASH);
    script(once, "", allowed).1.expect(1).says("killed by signal 11");
    script(once, "restart: on_failure", allowed).1.expect(0);
    script(once, "restart: on_failure", "").1.expect(1);
    script(once, "restart: on_failure, restart_delay: 1h", allowed).1.expect(1);
    script("kill -SEGV $$", "restart: on_failure, restart_delay: 7s", allowed).1.expect(1);
}

#[test]
fn no_daemon_is_blamed_for_dying_of_a_kill() {
    let faults = "faults: [{ do: kill, at: 5s, for: 1s, signal: SIGABRT }]";
    script("sleep 100 & sleep 100 &", "", faults).1.expect(0);
}

#[test]
fn of_two_stops_the_later_end_counts() {
    let faults = "faults: [{ do: kill, at: 1s, for: 4s, signal: SIGSTOP },
        { do: kill, at: 2s, for: 10s, signal: SIGSTOP }]";
    let (bench, ended) = script("sleep 3; date +%S", "", faults);
    ended.expect(0);
    assert_eq!(output_of(&bench, "host", "sh"), "12\n");
}

#[test]
fn time_spent_stopped_by_a_kill_is_not_held_against_a_process() {
    let stop = "{ do: kill, at: 1s, signal: SIGSTOP }";
    script("sleep 3", "", &format!("faults: [{stop}]")).1.expect(0);
    let goes_on = format!("faults: [{stop}, {{ do: kill, at: 2s, signal: SIGCONT }}]");
    script("sleep 100", "", &goes_on).1.expect(1).says("still running");
    let hangs_up = "faults: [{ do: kill, at: 1s, for: 10s, signal: SIGSTOP },
        { do: kill, at: 2s, signal: SIGHUP }]";
    script("trap 'exit 0' HUP; while :; do sleep 0.1; done", RUNNING, hangs_up).1.expect(0);
}

#[test]
fn a_jump_to_before_1970_is_undone_exactly() {
    let faults = "faults: [{ do: clock_jump, at: 1s, for: 1s, by: -30000d }]";
    let (bench, ended) = script("sleep 3; date +%Y:%S", "", faults);
    ended.expect(0);
    assert_eq!(output_of(&bench, "host", "sh"), "2027:03\n");
}

#[test]
fn a_jump_stops_at_the_latest_date_that_linux_can_be_set_to() {
    let faults = "faults: [{ do: clock_jump, at: 1s, by: 100000d }]";
    let (bench, ended) = script("sleep 3; date +%s", "", faults);
    ended.expect(0);
    assert_eq!(output_of(&bench, "host", "sh"), "8277292038\n");
}

#[test]
fn a_deadline_does_not_hold_for_a_start_that_a_fault_has_put_off() {
    let more = "faults: [{ do: crash, at: 1s, for: 10s }]\nchecks: [{ deadline: 5s }]";
    script("sleep 1", "start_time: 2s", more).1.expect(0);
    script("sleep 1", "start_time: 12s", more).1.expect(1);
}

#[test]
fn a_restart_just_before_the_shutdown_does_not_miss_it() {
    let process = "shutdown_time: 10s, expected_final_state: { signaled: SIGTERM }";
    script("exec sleep 100", process, "faults: [{ do: restart, at: 9999999us }]").1.expect(0);
}

#[test]
fn each_boot_is_a_new_machine() {
    let bench = Bench::with_program("victim");
    let scenario = "
general: { stop_time: 3s }
hosts:
  h:
    count: 3
    first_pid: 1000..900000
    processes: [{ path: ./victim, args: hoard, expected_final_state: running }]
faults: [{ do: crash, at: 1s, for: 0s }, { do: crash, at: 1500ms, for: 500ms }]";
    bench.run(scenario, "run", "").expect(0);
    let output = ["h0", "h1", "h2"].map(|host| bench.output("run", host, "stdout")).concat();
    for column in 0..4 {
        let values = BTreeSet::from_iter(output.lines().map(|line| line.split(' ').nth(column)));
        assert_eq!(values.len(), 9, "{output}");
    }
}

#[test]
fn a_power_cut_at_a_call_comes_after_the_answer_that_was_sent_before_it() {
    let bench = Bench::default();
    let answer = "printf %1000s > /dev/udp/client/9; sync";
    let scenario = json!({
        "general": { "stop_time": "5s" },
        "hosts": {
            "client": {},
            "db": { "bandwidth": "100Kbit", "processes": [{ "path": "bash", "args": ["-c", answer] }] },
        },
        "faults": [{ "do": "crash", "before_call": "sync", "nth": 1, "for": "1s", "hosts": "db" }],
    });
    bench.run(&scenario.to_string(), "run", "").expect(0);
    bench.tidelock("verify run").expect(0);
    let packets = bench.tidelock("trace packets run --json").expect(0).stdout.clone();
    let answers = packets.lines().map(|line| line.parse::<Value>().unwrap());
    let answers = Vec::from_iter(answers.filter(|packet| packet["src"] == "db"));
    assert_eq!(answers.len(), 2, "one for each boot");
    assert!(answers.iter().all(|packet| packet["dropped"].is_null()), "{packets}");
}

#[test]
fn a_power_cut_loses_what_is_on_either_link() {
    let bench = Bench::default();
    let host = |peer, bandwidth| {
        let send = format!("for i in {{1..50}}; do printf %1000s > /dev/udp/{peer}/9; done");
        json!({ "bandwidth": bandwidth, "processes": [{ "path": "bash", "args": ["-c", send] }] })
    };
    let scenario = json!({
        "general": { "stop_time": "5s" },
        "hosts": { "fast": host("slow", "1Gbit"), "slow": host("fast", "100Kbit") },
        "faults": [{ "do": "crash", "at": "300ms", "for": "10ms", "hosts": "slow" }],
    });
    bench.run(&scenario.to_string(), "run", "").expect(0);
    bench.tidelock("verify run").expect(0);
    let (mut lost, mut never_left) = (0, 0);
    for line in bench.tidelock("trace packets run --json").expect(0).stdout.lines() {
        let packet: Value = line.parse().unwrap();
        let is_late = |key: &str| packet[key].as_u64() > Some(300_000_000);
        if packet["dst"] == "slow" && !is_late("up_end_ns") {
            // Three cross the downlink before the cut.
            let is_lost = packet["number"].as_u64() >= Some(3);
            assert_eq!(packet["dropped"] == "host_down", is_lost, "{packet}");
            assert!(packet["down_end_ns"].is_null() == is_lost && !is_late("down_end_ns"));
            lost += usize::from(is_lost);
        }
        if packet["src"] == "slow" {
            let is_queued = is_late("up_end_ns") && packet["sent_ns"].as_u64() < Some(300_000_000);
            assert_eq!(packet["dropped"] == "host_down", is_queued, "{packet}");
            never_left += usize::from(is_queued);
        }
    }
    assert!(lost > 40 && never_left > 0, "{lost} {never_left}");
}
