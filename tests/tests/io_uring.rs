//! io_uring under faults, in the trace, and with real programs. The conformance guests whose names
//! begin with `io_uring` compare its behaviour with Linux's.

use tidelock_tests::{Bench, alone};

/// Runs `programs/ring_writer.c` with a fault.
fn writer(fault: &str) -> (Bench, String) {
    let bench = Bench::with_program("ring_writer");
    bench.run(&format!("{}faults: [{fault}]", alone("./ring_writer", "")), "run", "").expect(0);
    let output = bench.tidelock("trace output run").expect(0).stdout;
    (bench, output)
}

#[test]
fn a_power_cut_spares_only_what_was_synced_through_the_ring() {
    let (_, output) = writer("{ do: crash, at: 2s, for: 1s }");
    assert!(output.contains("found 4 and 0"), "{output}");
}

#[test]
fn a_failed_sync_cancels_the_rest_of_its_chain() {
    let (_, output) = writer("{ do: failed_sync, at: 500ms }");
    assert!(output.contains("written: 1=4 2=EIO 3=ECANCELED"), "{output}");
}

#[test]
fn the_trace_shows_each_request_and_a_replay_its_data() {
    let (bench, _) = writer("");
    let listed = "trace syscalls run --call IORING_OP_WRITE --host host --replay";
    let listed = bench.tidelock(listed).expect(0).stdout;
    let calls =
        Vec::from_iter(listed.lines().filter_map(|line| line.split_once("] ")).map(|it| it.1));
    assert_eq!(calls.len(), 2, "{listed}");
    assert!(calls[0].starts_with(r#"IORING_OP_WRITE(4, "data", 4, 0, 0x1) = 4 #"#), "{listed}");
    assert!(calls[1].starts_with(r#"IORING_OP_WRITE(5, "more", 4, 0, 0x3) = 4 #"#), "{listed}");
}

#[test]
fn an_operation_that_we_lack_stops_the_run_unless_it_is_absent() {
    let (bench, scenario) = (Bench::with_program("ring_writer"), alone("./ring_writer", "46"));
    let feature = "io_uring_enter:IORING_OP_URING_CMD";
    bench.run(&scenario, "stopped", "").expect(3).says(feature);
    let absent = format!("{scenario}host_option_defaults: {{ absent: ['{feature}'] }}");
    bench.run(&absent, "absent", "").expect(0);
}

#[test]
fn a_child_that_submits_to_its_parents_polling_thread_stops_the_run() {
    let bench = Bench::with_program("ring_reader");
    let scenario = alone("./ring_reader", "fork");
    bench.run(&scenario, "run", "").expect(3).says("io_uring_enter:sqpoll_of_another_process");
}

#[test]
fn a_ring_of_buffers_that_the_kernel_allocates_can_be_mapped() {
    let bench = Bench::with_program("ring_buffers");
    bench.run(&alone("./ring_buffers", ""), "run", "").expect(0);
    assert_eq!(bench.output("run", "host", "stdout"), "read: 1=5+buffer0\nhello\n");
}

#[test]
fn using_a_fixed_buffer_whose_pages_are_no_longer_there_stops_the_run() {
    let bench = Bench::with_program("ring_buffers");
    let run = |change| bench.run(&alone("./ring_buffers", change), change, "");
    for change in ["over", "protected", "moved", "discarded"] {
        run(change).expect(3).says("io_uring_enter:remapped_buffer");
    }
    for change in ["neighbour", "fork"] {
        run(change).expect(0);
        assert!(bench.output(change, "host", "stdout").ends_with("hello\n"));
    }
}

#[test]
fn a_peek_that_has_to_wait_for_the_rest_stops_the_run() {
    let bench = Bench::with_program("ring_reader");
    let peek = |bytes| bench.run(&alone("./ring_reader", &format!("peek {bytes}")), bytes, "");
    peek("4").expect(0);
    peek("8").expect(3).says("io_uring_enter:MSG_PEEK+MSG_WAITALL");
}

#[test]
fn a_long_chain_of_rings_closes_without_overflowing_the_kernels_stack() {
    Bench::with_program("ring_reader").run(&alone("./ring_reader", "chain"), "run", "").expect(0);
}

/// If each write retried every read, this would take an hour, and use up the budget of processor time.
#[test]
fn many_reads_of_one_pipe_take_linear_time() {
    let scenario = alone("./ring_reader", "crowd 50000");
    Bench::with_program("ring_reader").run(&scenario, "run", "").expect(0);
}

#[test]
fn short_reads_by_requests_can_be_written_out_as_faults() {
    let bench = Bench::with_program("ring_reader");
    // A fault that waits for a return makes every call's return a site.
    let scenario = alone("./ring_reader", "")
        + "chaos: { between: 0s..5s, longest_delay: 1ms }
faults: [{ do: stall, after_call: getppid, for: 1ms }]";
    let mut has_cut_a_read = false;
    for seed in 1..=6 {
        let (chaotic, listed) = (format!("chaotic{seed}"), format!("listed{seed}"));
        bench.run(&scenario, &chaotic, &format!("--seed {seed}")).expect(0);
        let written = bench.tidelock(&format!("trace scenario {chaotic}")).expect(0).stdout;
        has_cut_a_read |= written.contains("short_read");
        bench.run(&written, &listed, "").expect(0);
        assert_eq!(bench.digest(&chaotic), bench.digest(&listed));
    }
    assert!(has_cut_a_read);
}

/// Returns the script's output, and the requests in the trace.
fn script(text: &str, flags: &str) -> (String, String) {
    let bench = Bench::default();
    bench.write("script", text);
    let process = "path: sh, args: -e ../../../script, environment: { PATH: /usr/sbin:/usr/bin }";
    let scenario = format!(
        "general: {{ stop_time: 1h }}\nhosts: {{ host: {{ processes: [{{ {process} }}] }} }}"
    );
    bench.run(&scenario, "run", flags).expect(0);
    bench.tidelock("replay run --disturb").expect(0);
    let requests = "trace syscalls run --call IORING_OP_WRITEV --call IORING_OP_READ_FIXED";
    (bench.output("run", "host", "stdout"), bench.tidelock(requests).expect(0).stdout)
}

#[test]
fn mariadb_keeps_its_pages_through_a_ring() {
    let (output, requests) = script(
        r#"options="--no-defaults --datadir=$PWD/data --innodb-log-file-size=4M --innodb-buffer-pool-size=8M"
        mariadb-install-db $options >/dev/null
        query() {
            mariadbd $options --socket=/tmp/socket --skip-grant-tables &
            until test -S /tmp/socket; do sleep 1; done
            mariadb --no-defaults -NS /tmp/socket test -e "$1; shutdown" && wait
        }
        query 'create table t (n int primary key) select seq as n from seq_1_to_20000'
        query 'select sum(n) from t; select @@innodb_use_native_aio'"#,
        "",
    );
    assert_eq!(output, "200010000\n1\n");
    assert!(requests.contains("IORING_OP_WRITEV"));
}

#[test]
fn fio_verifies_what_it_has_written_under_chaos() {
    let (_, requests) = script(
        "for mode in fixedbufs registerfiles sqthread_poll nonvectored; do
            fio --name=$mode --ioengine=io_uring --iodepth=16 --rw=randwrite --size=1M --fsync=8 \\
                --verify=crc32c --$mode=1
        done",
        "--chaos",
    );
    assert!(requests.contains("IORING_OP_READ_FIXED"));
}
