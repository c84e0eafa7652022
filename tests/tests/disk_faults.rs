//! The errors of a failing disk, what they leave after a power cut, and who is blamed for them.

use std::collections::BTreeSet;

use tidelock_tests::Bench;

/// What each host printed.
fn outputs(fault: &str, hosts: usize, environment: &str) -> Vec<String> {
    let bench = Bench::with_program("disk_faults");
    let scenario = format!(
        "general: {{ stop_time: 10s }}
hosts:
  db:
    count: {hosts}
    processes: [{{ path: ./disk_faults, environment: {{ {environment} }}, expected_final_state: running }}]
faults: [{{ do: {fault} }}, {{ do: crash, at: 4s, for: 1s }}]"
    );
    bench.run(&scenario, "run", "").expect(0);
    bench.tidelock("replay run --strict-lockstep").expect(0);
    (0..hosts).map(|index| bench.output("run", &format!("db{index}"), "stdout")).collect()
}

#[test]
fn each_fault_fails_the_calls_that_it_should() {
    for (fault, results, cached, kept) in [
        ("disk_full", "ok ENOSPC ok ENOSPC ok ok full | ok ok ok", "bbbbbbbb", "bbbbbbbb"),
        ("io_error", "EIO EIO EIO ok ok ok room | ok ok ok", "aaaaaaaa", "aaaaaaaa"),
        (
            "failed_sync",
            "ok ok ok ok ok EIO room | ok EIO ok",
            "bbbbbbbbcccccccc",
            "aaaaaaaa00000000",
        ),
    ] {
        // Writeback may come before the sync, and then there is nothing left to lose.
        let outputs = outputs(&format!("{fault}, at: 500ms, for: 1s"), 20, "");
        let before_the_cut = format!(" ok {results}\n{cached}\n");
        assert!(outputs.iter().all(|it| it.starts_with(&before_the_cut)), "{fault}: {outputs:?}");
        assert!(outputs.contains(&format!("{before_the_cut}{kept}\n")), "{fault}: {outputs:?}");
    }
}

/// Linux moves the position only if the whole call succeeds. It tells each open file description of
/// an error once, whether the sync comes through a descriptor or a mapping.
#[test]
fn a_failed_sync_leaves_the_position_and_is_told_once_to_each_open_file() {
    let bench = Bench::with_program("failed_syncs");
    let scenario = "general: { stop_time: 10s }
hosts: { db: { processes: [{ path: ./failed_syncs }] } }
faults: [{ do: failed_sync, at: 500ms, for: 1s }]";
    bench.run(scenario, "run", "").expect(0);
    assert_eq!(bench.output("run", "db", "stdout"), " EIO at 0 EIO EIO | ok EIO ok");
}

#[test]
fn a_full_disk_takes_what_fits_the_last_block() {
    let script =
        "head -c 4000 /dev/zero > log; sleep 1; head -c 200 /dev/zero >> log; echo $?; wc -c < log";
    let scenario = tidelock_tests::alone("sh", "/scenario/append.sh");
    let bench = Bench::default();
    bench.write("append.sh", script);
    bench.run(&(scenario + "faults: [{ do: disk_full, at: 500ms }]"), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "1\n4096\n");
}

#[test]
fn pages_tear_between_sectors_only_under_that_fault() {
    let first_pages = |fault| {
        let outputs = outputs(fault, 300, "OVERWRITE: '1'");
        BTreeSet::from_iter(outputs.iter().map(|it| it.lines().last().unwrap()[..8].to_owned()))
    };
    let with_rip = |first: &str, rip, rest: &str| first.repeat(rip) + &rest.repeat(8 - rip);
    let torn = (0..8).flat_map(|rip| [with_rip("b", rip, "d"), with_rip("d", rip, "b")]);
    assert_eq!(first_pages("torn_writes, at: 0s"), torn.collect());
    assert_eq!(first_pages("torn_writes, at: 0s, for: 1s").len(), 2);
}

#[test]
fn giving_up_after_a_disk_error_is_no_failure_but_crashing_is() {
    for (answer, status, starts) in [
        ("exit 1", 0, 2),
        ("kill -ABRT $$", 0, 2),
        ("kill -SEGV $$", 1, 1),
        ("sleep 11; exit 1", 1, 1),
    ] {
        let script = format!("echo started; while echo x > state; do sleep 1; done; {answer}");
        let scenario = format!(
            "general: {{ stop_time: 30s }}
hosts: {{ db: {{ processes: [{{ path: /bin/sh, args: [-c, '{script}'], expected_final_state: running }}] }} }}
faults: [{{ do: io_error, at: 2500ms, for: 5s }}]"
        );
        let bench = Bench::default();
        bench.run(&scenario, "run", "").expect(status);
        assert_eq!(bench.output("run", "db", "stdout").lines().count(), starts, "{answer}");
        bench.tidelock("trace faults run").expect(0).says("io_error begins").says("io_error ends");
    }
}

#[test]
fn chaos_restarts_a_program_that_refuses_all_work_after_a_disk_error() {
    let script =
        "echo up; while echo x >> log && sync log; do sleep 0.05; done; echo down; sleep 999";
    let scenario = format!(
        "general: {{ stop_time: 60s }}
chaos: {{ may_fail: db, at_most: 1, longest_outage: 2s, without: [kill, crash, pause, firewall] }}
hosts: {{ db: {{ count: 3, processes: [{{ path: /bin/sh, args: [-c, '{script}'], expected_final_state: running }}] }} }}"
    );
    let (bench, mut outages) = (Bench::default(), 0);
    for seed in 1..=6 {
        bench.run(&scenario, &format!("run{seed}"), &format!("--seed {seed}")).expect(0);
        for host in ["db0", "db1", "db2"] {
            let said =
                bench.tidelock(&format!("trace output run{seed} --host {host}")).expect(0).stdout;
            let last = said.lines().rfind(|line| line.contains("stdout: "));
            assert!(last.is_some_and(|line| line.ends_with("up")), "{said}");
            outages += said.matches("stdout: down").count();
        }
    }
    assert!(outages > 0);
}

/// One page is left alone after the failure. The others are filled again with the same bytes: by a
/// store, by a call, and by another process.
#[test]
fn a_failed_sync_loses_a_mapped_page_unless_it_is_stored_into_again() {
    let bench = Bench::with_program("lost_mapped_pages");
    for execution in ["native", "counted"] {
        let scenario = format!(
            "general: {{ stop_time: 9s }}
hosts:
  db: {{ count: 20, execution: {execution}, processes: [{{ path: ./lost_mapped_pages, expected_final_state: running }}] }}
faults: [{{ do: failed_sync, at: 500ms, for: 1s }}, {{ do: crash, at: 4s, for: 1s }}]"
        );
        bench.run(&scenario, execution, "").expect(0);
        bench.tidelock(&format!("replay {execution} --disturb")).expect(0);
        let outputs = (0..20).map(|index| bench.output(execution, &format!("db{index}"), "stdout"));
        assert_eq!(BTreeSet::from_iter(outputs), ["cached bbbb\nkept abbb\n".to_owned()].into());
    }
}

#[test]
fn chaos_blames_a_program_that_retries_a_failed_sync_and_not_one_that_exits() {
    let bench = Bench::with_program("synced_log");
    let sweep = |answer: &str| {
        let scenario = format!(
            "general: {{ stop_time: 10s }}
chaos: {{ may_fail: db, longest_outage: 200ms, without: [disk_full, io_error, torn_writes] }}
hosts: {{ db: {{ processes: [{{ path: ./synced_log, args: {answer}, expected_final_state: running }}] }} }}
checks: [{{ must_not_print: lost }}]"
        );
        bench.write("scenario.yaml", scenario);
        bench.tidelock(&format!("sweep scenario.yaml --seeds 1..30 --jobs 2 --store {answer}"))
    };
    sweep("retry").expect(1).says("lost");
    sweep("exit").expect(0);
}

/// As on Linux, the second process reads from the cache a byte that the reboot then takes away.
#[test]
fn a_process_sees_the_pages_that_another_has_lost_and_given_up_on() {
    let bench = Bench::default();
    bench.write(
        "writer.sh",
        "[ -e file ] && exec sleep 99\necho a > file; sync; sleep 1\necho b 1<> file; sync file",
    );
    let scenario = "general: { stop_time: 9s }
hosts:
  db:
    count: 8
    processes:
      - { path: sh, args: /scenario/writer.sh, expected_final_state: running }
      - { path: cat, args: file, start_time: 2s }
      - { path: cat, args: file, start_time: 4s }
faults: [{ do: failed_sync, at: 500ms, for: 1s }, { do: drop_cache, at: 500ms, for: 3s }]";
    bench.run(scenario, "run", "").expect(0);
    let said = bench.tidelock("trace output run").expect(0).stdout;
    let reads = Vec::from_iter(said.lines().filter(|line| line.contains("stdout: ")));
    let (before, after) = reads.split_at(8);
    assert!(before.iter().all(|line| line.starts_with("2.0") && line.ends_with('b')), "{said}");
    assert!(after.len() == 8 && after.iter().any(|line| line.ends_with('a')), "{said}");
}

#[test]
fn a_disk_error_excuses_an_abort_but_no_assertion_or_double_free() {
    let bench = Bench::with_program("error_path");
    for (way, state) in [("", "running"), (" daemon", "{ exited: 0 }")] {
        let run = |answer: &str| {
            let scenario = format!(
                "general: {{ stop_time: 5s }}
hosts: {{ db: {{ processes: [{{ path: ./error_path, args: {answer}{way}, expected_final_state: {state} }}] }} }}
faults: [{{ do: io_error, at: 2s, for: 1s }}]"
            );
            bench.run(&scenario, &format!("{answer}{}", way.trim()), "")
        };
        run("abort").expect(0);
        run("assert").expect(1).says("reported: error_path: ").says("after: disk_error");
        run("free").expect(1).says("reported: double free");
    }
}

/// Runs `programs/device.c` on a host with two files of zeros, while the disk has `fault`.
fn with_device(fault: &str, arguments: &str, status: i32) -> String {
    let bench = Bench::with_program("device");
    bench.write("template/hosts/db/zeros", [0; 64 << 12]);
    bench.write("template/hosts/db/other", [0; 64 << 12]);
    let scenario = format!(
        "general: {{ stop_time: 9s, template_directory: template }}
hosts: {{ db: {{ user: root, processes: [{{ path: ./device, args: {arguments} }}] }} }}
faults: [{{ do: {fault}, at: 500ms, for: 1s }}]"
    );
    let ended = bench.run(&scenario, "run", "").expect(status);
    if status == 0 { bench.output("run", "db", "stdout") } else { ended.stdout + &ended.stderr }
}

#[test]
fn a_full_disk_takes_writes_to_installed_pages_and_to_those_that_were_stored_into() {
    assert_eq!(with_device("disk_full", "overwrite", 0), " ok ok ok ENOSPC ENOSPC");
}

#[test]
fn lost_pages_show_only_until_they_are_dropped_and_never_to_direct_reads() {
    assert_eq!(with_device("failed_sync", "ask", 0), " EIO aaaa bbbb abbb aabb aaab aaab");
}

#[test]
fn syncfs_fails_like_a_sync_and_tells_each_open_file_once_of_any_other_that_has() {
    assert_eq!(with_device("failed_sync", "syncfs", 0), " EIO EIO EIO ok EIO ok EIO");
}

#[test]
fn a_loss_that_no_sync_of_the_file_has_reported_is_told_to_the_next_that_waits() {
    assert_eq!(with_device("failed_sync", "unseen", 0), " EIO EIO ok ok EIO ok");
}

#[test]
fn scattered_stores_save_no_other_lost_pages() {
    assert_eq!(with_device("failed_sync", "store 3000", 0), " EIO ok 1500 0");
    assert_eq!(with_device("failed_sync", "store 33000", 0), " EIO ok 16500 0");
}

#[test]
fn a_failed_sync_lets_no_code_of_its_file_reach_the_processor() {
    for way in ["code 0", "code 1"] {
        assert_eq!(with_device("failed_sync", way, 0), with_device("failed_sync", way, 0));
    }
}

#[test]
fn a_power_cut_tears_a_synchronous_write_only_until_it_has_returned() {
    let bench = Bench::with_program("device");
    for (how, call, next) in [
        ("direct", "pwrite64", "write"),
        ("dsync", "pwrite64", "write"),
        ("aio", "io_submit", "io_getevents"),
        ("ring", "io_uring_enter", "write"),
    ] {
        let outputs = |out: &str, rest: &str| {
            let scenario = format!(
                "general: {{ stop_time: 5s }}
hosts: {{ db: {{ count: 20, processes: [{{ path: ./device, args: {how}, expected_final_state: running }}] }} }}
{rest}"
            );
            let out = format!("{how}-{out}");
            bench.run(&scenario, &out, "").expect(0);
            bench.tidelock(&format!("replay {out} --strict-lockstep")).expect(0);
            Vec::from_iter((0..20).map(|index| bench.output(&out, &format!("db{index}"), "stdout")))
        };
        let cut = |when: &str| {
            format!(
                "faults: [{{ do: torn_writes, at: 0s }}, {{ do: crash, {when}, nth: 3, for: 1s }}]"
            )
        };
        let within = outputs("within", &cut(&format!("after_call: {call}")));
        assert!(within.iter().any(|it| it.contains("wrote 2\ntorn\n")), "{within:?}");
        let after = outputs("after", &cut(&format!("before_call: {call} {next}")));
        assert!(after.iter().all(|it| it.contains("wrote 2\nfound 3\n")), "{after:?}");
    }
}

#[test]
fn chaos_aims_power_cuts_at_synchronous_writes() {
    let bench = Bench::with_program("device");
    let scenario = "general: { stop_time: 10s }
chaos: { may_fail: db, longest_outage: 200ms, without: [disk_full, io_error, failed_sync] }
hosts: { db: { processes: [{ path: ./device, args: dsync, expected_final_state: running }] } }
checks: [{ must_not_print: torn }]";
    bench.write("scenario.yaml", scenario);
    bench
        .tidelock("sweep scenario.yaml --seeds 1..60 --jobs 2 --store store")
        .expect(1)
        .says("torn");
}

#[test]
fn glibcs_report_is_told_from_a_programs_own_wherever_it_stands() {
    let abort_after = |words: &str| {
        let bench = Bench::default();
        bench.write("app", format!("echo x > file || {{ printf '{words}' >&2; kill -ABRT $$; }}"));
        let faults = "faults: [{ do: disk_full, at: 0s, for: 500ms }]";
        bench.run(&(tidelock_tests::alone("sh", "/scenario/app") + faults), "run", "")
    };
    abort_after(r"free(): invalid pointer\nBUG REPORT\n").expect(1).says("reported: free()");
    abort_after(r"saving... double free or corruption (out)\n").expect(1).says("reported: saving");
    abort_after(r"write(): No space left on device\n").expect(0);
    abort_after(r"*** cannot save ***\n").expect(0);
}

fn shell_with(settings: &str, script: &str) -> String {
    format!(
        "general: {{ stop_time: 10s }}
hosts: {{ a: {{ {settings} processes: [{{ path: sh, args: [-c, '{script}'] }}] }} }}"
    )
}

#[test]
fn no_program_is_blamed_for_the_default_size_of_its_disk() {
    let (bench, script) = (Bench::default(), "fallocate -l 5G /var/tmp/data");
    let stopped = bench.run(&shell_with("", script), "default", "");
    stopped.expect(3).says("DiskFull").says("`disk_size`");
    bench.run(&shell_with("", &format!("! {script}")), "copes", "").expect(0);
    bench.run(&shell_with("disk_size: 20 GiB,", script), "large", "").expect(0);
}

#[test]
fn a_small_disk_fills_up_and_the_failure_says_so() {
    let bench = Bench::default();
    let script = "head -c 3M /dev/zero > /dev/shm/x && head -c 1M /dev/zero > x && \
                  stat -fc %b,%f . && cat /sys/block/sda/size && head -c 2M /dev/zero > y";
    let failed = bench.run(&shell_with("disk_size: 2 MiB,", script), "run", "");
    failed.expect(1).says("a had filled its `disk_size` at");
    assert_eq!(bench.output("run", "a", "stdout"), "512,256\n4096\n");
}

#[test]
fn a_faults_files_may_be_named_through_links() {
    let script = "mkdir data /tmp/wal && ln -s /tmp/wal data/wal && ln -s loop data/loop && \
                  echo > data/spared && ! echo > data/wal/1.log";
    for files in ["data/wal", "'data/wal/*.log'", "[data/loop/x, data/wal/1.log]"] {
        let faults = format!("\nfaults: [{{ do: io_error, at: 0s, files: {files} }}]");
        Bench::default().run(&(shell_with("", script) + &faults), "run", "").expect(0);
    }
}
