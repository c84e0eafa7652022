//! The table of reports against real runtimes, and the places in which a report is heard.

use std::process::Command;

use tidelock_tests::{Bench, Ended, edited, execute, root};

/// A shell exits with 0 whatever `script` does, so only a report can fail the run.
const SCENARIO: &str = "general: { stop_time: 2 min }
hosts: { db: { processes: [{ path: bash, args: /scenario/script }] } }";

const UNLISTED: &[&str] = &["a report in a file that `logs` doesn't list could not be decided"];

fn run(bench: &Bench, scenario: &str, script: &str) -> Ended {
    bench.write("script", format!("{script}\nexit 0"));
    std::fs::remove_dir_all(bench.path(".tidelock-run")).ok();
    bench.run(scenario, ".tidelock-run", "")
}

fn allowing(entry: &str) -> String {
    edited(SCENARIO, &[("processes:", &format!("allow: [{entry}], processes:"))])
}

/// Has the failing programs, as this script has built them.
fn built(build: &str) -> Bench {
    let bench = Bench::default();
    let sources = root().join("tests/programs/failures/.");
    execute(Command::new("cp").arg("-R").arg(sources).arg(bench.path(""))).expect(0);
    execute(Command::new("sh").args(["-ec", build]).current_dir(bench.path(""))).expect(0);
    bench
}

/// Each case is a command, and parts of the signatures that it must get.
fn check(build: &str, cases: &[(&str, &[&str])]) {
    check_in(SCENARIO, build, cases);
}

fn listing(logs: &str) -> String {
    edited(SCENARIO, &[("processes:", &format!("logs: [{logs}], processes:"))])
}

fn check_in(scenario: &str, build: &str, cases: &[(&str, &[&str])]) {
    let (bench, mut wrong) = (built(build), Vec::new());
    for (command, expected) in cases {
        let ended = run(&bench, scenario, &format!("cd /scenario; {command}"));
        let manifest = bench.json(".tidelock-run/manifest.json");
        let failures = manifest["failures"].as_array().cloned().unwrap_or_default();
        let found =
            Vec::from_iter(failures.iter().map(|failure| failure["signature"].as_str().unwrap()));
        let is_right = found.len() == expected.len()
            && found.iter().zip(*expected).all(|(found, expected)| found.contains(expected))
            && ended.code == Some((!expected.is_empty()).into());
        if !is_right {
            let output = bench.tidelock("trace output .tidelock-run").stdout;
            wrong.push(format!("{command}: {found:?}\n{output:.1500}{}", ended.stderr));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn c_and_cpp() {
    check_in(
        &listing("'/tmp/asan.*'"),
        "cc -w -o plain fail.c; cc -w -g -fsanitize=address,undefined -o checked fail.c; c++ -o cpp fail.cpp",
        &[
            ("./plain assert", &["!= N' failed. (fail.c, in main)"]),
            ("./plain free", &["free(): double free detected"]),
            ("./plain syslog", &["KeyError: 'term'"]),
            ("./checked overflow", &["runtime error: signed integer overflow"]),
            ("./checked use", &["SUMMARY: AddressSanitizer: heap-use-after-free"]),
            ("ASAN_OPTIONS=log_path=/tmp/asan ./checked use", &["heap-use-after-free"]),
            ("./cpp", &["Assertion '__n < this->size()' failed"]),
            ("./plain none; ./checked none", &[]),
        ],
    );
}

#[test]
fn rust() {
    check(
        "rustc -o fail fail.rs",
        &[
            ("./fail index", &["index out of bounds: the len is N but the index is N (fail.rs:N:"]),
            ("RUST_BACKTRACE=1 ./fail assert", &["failed: two leaders (fail.rs:N:"]),
            ("./fail refused", &[]),
        ],
    );
}

#[test]
fn go() {
    check(
        "go build -o fail fail.go",
        &[
            ("./fail dump 2>&1 | sleep 5", &["panic: two leaders"]),
            ("printf starting... >&2; ./fail dump", &["panic: two leaders"]),
            ("./fail unlock", &["fatal error: sync: unlock of unlocked mutex"]),
            ("./fail recover", &["runtime error: index out of range [N]"]),
            ("./fail map", &["assignment to entry in nil map"]),
            ("./fail convert", &["interface conversion: "]),
            ("./fail format", &["two leaders"]),
            ("./fail serve", &["stale term (fail.go, in main."]),
            // It is no report, but the script goes on after its only try.
            ("./fail refused", &["connection refused could not be decided"]),
        ],
    );
}

#[test]
fn java() {
    check(
        "javac Fail.java",
        &[
            ("java -ea Fail assert", &["AssertionError: two leaders (Fail.work(Fail.java))"]),
            ("java Fail state", &[": java.lang.IllegalStateException: stale term (Fail.work("]),
            ("java Fail caught", &["java.lang.StringIndexOutOfBoundsException"]),
            (r#"echo 'Exception in thread "peer "a"" StaleTerm'"#, &["StaleTerm"]),
            ("java Fail refused", &[]),
        ],
    );
}

#[test]
fn node() {
    check(
        ":",
        &[
            ("node fail.js assert", &["AssertionError [ERR_ASSERTION]: two leaders ("]),
            ("node fail.js uncaught", &["ReferenceError: leader is not defined ("]),
            ("node fail.js logged", &["TypeError: Cannot read properties of null"]),
            ("FORCE_COLOR=1 node -e 'path.join(5)'", &["TypeError [ERR_INVALID_ARG_TYPE]"]),
            ("node fail.js json", &["RangeError"]),
            ("node fail.js refused; node fail.js fetch", &[]),
        ],
    );
}

#[test]
fn python() {
    let (stale, lookup) = ("ValueError: stale term (\"", "KeyError: 'colour'");
    let cases: [(&str, &[&str]); _] = [
        ("thread", &[stale]),
        ("thread-then-handled", &[]),
        ("thread-chain", &[stale]),
        ("thread-link", &[]),
        ("task", &[stale]),
        ("task-refused", &[]),
        ("assert", &["AssertionError (\"/scenario/fail.py\", in bare_assertion: assert False)"]),
        ("file", &[lookup]),
        ("link", &[]),
        ("link-then-real", &[lookup]),
        ("links-among-others", &[]),
        ("nested-links", &[]),
        ("handled", &[]),
        ("group", &["IndexError: no reply"]),
        ("json", &[lookup]),
        ("json-link", &[]),
    ];
    let commands = cases.map(|(mode, _)| format!("/usr/bin/python3 fail.py {mode}"));
    check_in(
        &listing("/tmp/app.log"),
        ":",
        &Vec::from_iter(commands.iter().zip(cases).map(|(command, case)| (&command[..], case.1))),
    );
}

#[test]
fn a_traceback_is_read_through_a_loggers_margins_and_lists() {
    for wrap in ["prefix", "objects", "list", "lines", "indented", "repr"] {
        let [alone, link] = ["wrapped", "wrapped-link"]
            .map(|mode| format!("/usr/bin/python3 fail.py {mode} {wrap}"));
        check(":", &[(&alone, &["KeyError: 'colour'"]), (&link, &[])]);
    }
}

#[test]
fn a_link_excuses_no_traceback_that_another_thread_prints_just_before_it() {
    for (option, relay) in [("-u", ""), ("-u", "| cat"), ("", ""), ("", "| sed 's/^/db: /'")] {
        let [alone, link] = ["interrupted", "interrupted-link"]
            .map(|mode| format!("/usr/bin/python3 {option} fail.py {mode} {relay}"));
        check(":", &[(&alone, &["KeyError: 'colour'"]), (&link, &[])]);
    }
}

/// A relay hides whose link is whose, and a defect can write the same bytes.
#[test]
fn links_that_a_relay_has_mixed_pass_or_are_undecided() {
    let bench = built(":");
    bench.write("script", "/usr/bin/python3 /scenario/fail.py threads-busy 2>&1 | cat");
    let passes = |seed: &u32| {
        std::fs::remove_dir_all(bench.path(".tidelock-run")).ok();
        let ended = bench.run(SCENARIO, ".tidelock-run", &format!("--seed {seed}"));
        let manifest = bench.json(".tidelock-run/manifest.json");
        let signature = manifest["signature"].as_str().unwrap_or_default();
        assert!(ended.code == Some(0) || signature.ends_with("could not be decided"), "{ended:?}");
        ended.code == Some(0)
    };
    assert!((1..=24).filter(passes).count() >= 12);
}

#[test]
fn threads_that_end_at_once_are_judged_alike_however_their_lines_mix() {
    let bench = built("javac Fail.java");
    let (python, java) = ("/usr/bin/python3 /scenario/fail.py threads", "java -cp /scenario Fail");
    for (command, seeds, stale) in [
        (format!("{python}-refused 2>&1 | cat"), 6, false),
        // Through a buffer or a relay, nothing shows whose links these are.
        (format!("PYTHONUNBUFFERED=1 {python}-busy"), 24, false),
        (format!("{python}-mixed 2>&1 | cat"), 6, true),
        (format!("{python}-links 2>&1 | cat"), 24, true),
        (format!("{java} refused refused refused refused 2>&1 | cat"), 2, false),
        (format!("{java} refused refused state refused 2>&1 | cat"), 2, true),
    ] {
        bench.write("script", &command);
        for seed in 1..=seeds {
            std::fs::remove_dir_all(bench.path(".tidelock-run")).ok();
            let ended = bench
                .run(SCENARIO, ".tidelock-run", &format!("--seed {seed}"))
                .expect(stale.into());
            let mut reports = ended.stderr.lines().filter(|line| line.contains(" reported: "));
            assert!(
                reports.all(|line| line.ends_with("stale term")),
                "{command}: {}",
                ended.stderr
            );
        }
    }
}

#[test]
fn a_traceback_is_judged_alike_however_another_thread_cuts_up_its_lines() {
    let bench = built(":");
    for (mode, reason) in [
        ("ticks-refused", None),
        ("ticks-link", None),
        ("lookalikes-refused", None),
        ("ticks-stale", Some("ValueError: stale term")),
        ("ticks-lookup", Some("KeyError: 'colour'")),
        ("lookalikes-stale", Some("ValueError: stale term")),
    ] {
        for (seed, option) in (1..=16).flat_map(|seed| [(seed, "-u"), (seed, "")]) {
            // With a shared buffer, the harmless cases may be undecided, which has a test of its own.
            let is_ambiguous = option.is_empty() && mode.starts_with("lookalikes");
            if option.is_empty() && reason.is_none() {
                continue;
            }
            bench.write("script", format!("/usr/bin/python3 {option} /scenario/fail.py {mode}"));
            std::fs::remove_dir_all(bench.path(".tidelock-run")).ok();
            let ended = bench.run(SCENARIO, ".tidelock-run", &format!("--seed {seed}"));
            let mut reports = ended.stderr.lines().filter(|line| line.contains(" reported: "));
            let is_right = ended.code == Some(reason.is_some().into())
                && reports.all(|line| {
                    is_ambiguous || reason.is_some_and(|reason| line.ends_with(reason))
                });
            assert!(is_right, "{mode} {option}, seed {seed}: {}", ended.stderr);
        }
    }
}

/// Returns a command in which two threads take turns to write these parts, as they may flush a shared buffer.
fn in_turns(parts: &[&str]) -> String {
    let script = "import concurrent.futures as futures, os, sys\n\
                  pools = [futures.ThreadPoolExecutor(1) for _ in range(2)]\n\
                  for turn, part in enumerate(sys.argv[1:]):\n \
                  pools[turn % 2].submit(os.write, 1, part.encode()).result()";
    format!("/usr/bin/python3 -Sc '{script}' '{}'", parts.join("' '"))
}

#[test]
fn a_report_is_heard_though_another_thread_finishes_its_line() {
    let report = "KeyError: 17\n";
    let commands = Vec::from_iter((1..report.len()).map(|cut| {
        let (start, rest) = report.split_at(cut);
        in_turns(&[start, rest, "tick\n"])
    }));
    check(":", &Vec::from_iter(commands.iter().map(|command| (&command[..], &["KeyError"][..]))));
}

#[test]
fn a_link_belongs_to_its_own_chain_whatever_comes_between() {
    let traceback = |last| format!("Traceback (most recent call last):\n  frame\n{last}\n");
    let [lookup, other] = ["KeyError: 17", "OSError"].map(traceback);
    let link = "\nDuring handling of the above exception, another exception occurred:\n\n";
    let rest = format!("{link}{other}");
    let relayed = |parts: &[&str]| in_turns(parts) + " | cat";
    check(
        ":",
        &[
            (&relayed(&[&lookup, &"INFO: tick\n".repeat(20), &rest]), &[]),
            (&relayed(&[&lookup, "INFO: tick\n", &other, &rest]), &["KeyError"]),
            (&relayed(&[&lookup, "INFO: tick\n", "OSError\n", &rest]), &["KeyError"]),
            (&in_turns(&[&other, &lookup, &rest]), &["KeyError"]),
            (
                &in_turns(&[&format!("Exception in thread a:\n{other}"), &lookup, &rest]),
                &["KeyError"],
            ),
        ],
    );
}

#[test]
fn a_link_among_tracebacks_that_overlap_excuses_no_defect() {
    let start = "Exception in thread a:\nTraceback (most recent call last):\n  frame\n";
    let link = "\nDuring handling of the above exception, another exception occurred:\n\n";
    let last = "Traceback (most recent call last):\n  frame\nTimeoutError\n";
    let rest = format!("{link}{last}");
    let mixed = |ends: &str| format!("echo '{start}{start}{ends}{rest}'");
    check(
        ":",
        &[
            (&mixed("OSError\nKeyError: 17\n"), &["KeyError"]),
            (&mixed("OSError\nValueError: stale\n"), &["ValueError"]),
            (&mixed("ValueError: stale\nOSError\n"), &["ValueError"]),
            (&mixed(&format!("OSError\nKeyError: 17\n{rest}")), &["KeyError"]),
            (&format!("echo '{start}{start}KeyError: 1\nKeyError: 1\n{link}{rest}{last}'"), &[]),
        ],
    );
}

#[test]
fn a_worker_of_python_is_judged_by_its_exception_and_not_by_quoted_source() {
    let ending = |worker: &str, exception: &str| {
        format!(
            "cat > /tmp/a.py <<'END'\nimport multiprocessing, threading\n\
             def work(): raise {exception}\n{worker}(target=work).start()\nEND\n\
             /usr/bin/python3 /tmp/a.py"
        )
    };
    for worker in ["threading.Thread", "multiprocessing.Process"] {
        check(
            ":",
            &[
                (&ending(worker, r"ValueError(len('\nOSError: x'))"), &["ValueError"]),
                (&ending(worker, r"BrokenPipeError(len('GET /\r\nHost: x'))"), &[]),
            ],
        );
    }
}

#[test]
fn erlang() {
    check(
        ":",
        &[
            ("escript fail.escript erlang badarith", &["{badarith,"]),
            ("escript fail.escript proc_lib badarith", &["evaluating an arithmetic expression"]),
            ("escript fail.escript erlang refused", &[]),
            ("escript fail.escript proc_lib refused", &[]),
        ],
    );
}

#[test]
fn a_report_is_heard_in_any_text_and_on_descriptor_2_wherever_it_leads() {
    let (say, heard): (_, &[&str]) = ("say() { echo 'panic: lost'; }", &["panic: lost"]);
    let on_2 =
        "python3 -Sc 'import os; os.write(2, b\"panic: lost\\n\" + b\"\\tframe\\n\" * 20000)'";
    let cases: [(&str, &[&str]); _] = [
        ("say > /tmp/any", heard),
        ("printf 'panic: lost' > /tmp/any", heard),
        ("for part in pa nic ': lo' 'st\\n'; do printf \"$part\" >> /tmp/any; done", heard),
        ("printf pan; /bin/echo 'ic: lost'", heard),
        ("printf '\\xe9t\\xe9\\0\\n\\e[31m panic: lost\\e[0m\\r\\n' > /tmp/any", heard),
        ("{ seq 9000; say; seq 9000; } | dd bs=1M iflag=fullblock of=/tmp/any", heard),
        ("printf '%65533s%s\\n' '' 'panic: lost' > /tmp/any", heard),
        ("printf '%1048573s%s\\n' '' 'panic: lost' > /tmp/any", heard),
        ("printf '%1048573s%s\\n' '' 'panic: lost'", heard),
        ("say | python3 -Sc 'import os; os.splice(0, 1, 99)' > /tmp/any", heard),
        ("for n in $(seq 600); do echo > /tmp/$n; done; say > /tmp/any", heard),
        (&format!("{on_2} 2> /dev/null"), heard),
        (&format!("{on_2} 2>&-"), heard),
        (&format!("timeout 5 {on_2} 2>&1 | sleep 9"), heard),
        (&format!("{{ head -c 99 /dev/zero; {on_2}; }} > /tmp/any 2>&1"), heard),
        ("say | wc; say > /dev/null", &[]),
        ("printf '\\0 panic: lost\\n' > /tmp/any", heard),
        ("{ head -c 99 /dev/zero; echo; say; } > /tmp/any", heard),
        ("head -c 99 /dev/zero > /tmp/any; say > /tmp/any", heard),
    ];
    let commands = cases.map(|(command, _)| format!("{say}; {command}"));
    let mut cases =
        Vec::from_iter(commands.iter().zip(cases).map(|(command, case)| (&command[..], case.1)));
    check_in(&listing("/tmp/any"), ":", &cases);
    for (command, expected) in &mut cases {
        if command.contains("/tmp/any") && !command.ends_with("2>&1") {
            *expected = UNLISTED;
        }
    }
    check(":", &cases);
}

#[test]
fn a_module_that_is_installed_reports_nothing() {
    let (say, heard): (_, &[&str]) =
        ("mkdir -p /tmp/site-packages/a; echo 'panic: lost'", UNLISTED);
    check(
        ":",
        &[
            (&format!("{say} > /tmp/site-packages/a/b.py"), &[]),
            (&format!("{say} > /tmp/site-packages/a/b.log"), heard),
            (&format!("{say} > /tmp/b.py"), heard),
        ],
    );
}

#[test]
fn a_report_is_heard_however_a_logger_or_a_terminal_wraps_it() {
    let (stack, lookup): (_, &[&str]) =
        (r#"printf '  File "a.py", line 1\nKeyError: 1\n'"#, &["KeyError: N (\"a.py\""]);
    check(
        ":",
        &[
            (r"printf '50%%\rpanic: lost\n'", &["panic: lost"]),
            (r"printf '\e(B\e[mKeyError: 1\n'", &["KeyError: N"]),
            (&format!("{stack} | logger"), lookup),
            (&format!("{stack} | logger --rfc5424"), lookup),
            ("echo '<message>java.lang.AssertionError</message>'", &["AssertionError"]),
            (r#"echo '{"log": "{\"stack\": \"a\\nAssertionError\\n\"}"}'"#, &["AssertionError"]),
        ],
    );
}

#[test]
fn an_exception_is_not_the_systems_for_beginning_like_one() {
    let end = |name| format!(r"printf 'Exception in thread a:\n{name}: twice\n'");
    let (own, systems) = (end("ConnectionPoolCorrupted"), end("ConnectionResetError"));
    check(":", &[(&own, &["ConnectionPoolCorrupted"]), (&systems, &[])]);
}

#[test]
fn an_entry_that_quotes_a_number_allows_no_other() {
    let scenario = allowing(r#"{ report: "KeyError: 404" }, { report: "app.rs:2:" }"#);
    for (format, numbers, code) in [
        ("KeyError: %s", "404 404", 0),
        ("KeyError: %s", "404 500", 1),
        ("panicked at app.rs:%s:1", "2 24", 1),
    ] {
        let script = format!(r"printf '{format}\nnext\n' {numbers}");
        run(&Bench::default(), &scenario, &script).expect(code);
    }
}

#[test]
fn to_copy_and_compile_sources_is_no_report() {
    let copy =
        "cd /usr/lib/python3.*/asyncio/..; cat asyncio/*.py unittest/*.py [a-z]*.py > /tmp/all.py";
    let compile =
        "PYTHONPYCACHEPREFIX=/tmp /usr/bin/python3 -c 'import asyncio, doctest, unittest'";
    check(":", &[(copy, &[]), (compile, &[])]);
}

#[test]
fn a_flood_of_one_report_is_recorded_once_and_hides_no_other() {
    let bench = Bench::default();
    let scenario = allowing(r#"{ report: "KeyError: 'user" }"#);
    let flood = "seq 300000 | sed \"s/.*/KeyError: 'user&'\\nserved &/\"";
    run(&bench, &scenario, &format!("{flood} > /tmp/log")).expect(0);
    let files = bench.files(".tidelock-run/trace");
    assert!(files.iter().map(|file| file.metadata().unwrap().len()).sum::<u64>() < 200_000);
    let with_other = flood.replace("sed ", "sed -e \"200000s/.*/KeyError: 'term'/;t\" -e ");
    run(&bench, &scenario, &format!("{with_other} > /tmp/log")).expect(1).says("KeyError: 'term'");
    let different = flood.replace("| sed", "| tr 0-9 g-p | sed");
    let ended = run(&bench, SCENARIO, &format!("{different} > /tmp/log")).says("TooManyReports");
    assert!(ended.stderr.lines().count() < 100);
}

#[test]
fn a_report_outlasts_a_power_cut_and_the_end_of_the_run() {
    let running = edited(SCENARIO, &[("script }", "script, expected_final_state: running }")]);
    let script = "[ -e seen ] || printf 'KeyError: 1' > /tmp/log; touch seen; sync; sleep 999";
    for faults in ["", "\nfaults: [{ do: crash, at: 5s, for: 1s }]"] {
        run(&Bench::default(), &(running.clone() + faults), script).expect(1).says("KeyError: 1");
    }
}

#[test]
fn a_report_has_its_own_time_though_it_comes_among_the_lines_after_another() {
    let script = "printf 'Exception in thread a:\\nOSError\\n'; sleep 5; echo 'panic: lost'";
    run(&Bench::default(), SCENARIO, script).expect(1).says("failed: db at 5.0");
}

#[test]
fn a_thread_that_never_names_its_exception_fails_the_run_unless_it_was_killed() {
    let begin = "begin() { echo 'Exception in thread a:'; }";
    run(&Bench::default(), SCENARIO, &format!("{begin}; begin"))
        .expect(1)
        .says("reported: Exception in thread a:");
    run(&Bench::default(), SCENARIO, &format!("{begin}; (begin; kill -9 $BASHPID)")).expect(0);
}

#[test]
fn last_words_are_the_whole_services_wherever_they_went_and_are_no_older_than_a_second() {
    let scenario = allowing("{ exit: 3, says: the peer is away }");
    let scenario = edited(&scenario, &[("processes:", "logs: [/tmp/log], processes:")]);
    let say = "/bin/echo the peer is away";
    for (script, code) in [
        (format!("{say} > /tmp/log; seq 99999 > /tmp/data"), 0),
        (format!("{say} >&2; for n in $(seq 300); do echo > /tmp/$n; done"), 0),
        ("ls '/the peer is away' 2> /tmp/errors".into(), 0),
        ("ls '/the peer is away' 2> /dev/null".into(), 1),
        (format!("(trap '' XFSZ; ulimit -f 0; {say} > /tmp/log 2>&-)"), 0),
        (format!("{{ {say}; sleep 2; echo bye; }} > /tmp/log"), 1),
        ("exec > /tmp/log; printf 'the peer is away\\nb'; sleep 2; echo ye".into(), 1),
    ] {
        let restarted = edited(&scenario, &[("script }", "script, restart: on_failure }")]);
        let script = format!("[ -e seen ] && exit 0; : > seen; {script}; exit 3");
        run(&Bench::default(), &restarted, &script).expect(code);
    }
}
