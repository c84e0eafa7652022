use crate::try_resolve;

/// Its lines begin at 4.
fn with_host(lines: &str) -> String {
    format!("general: {{ stop_time: 10s }}\nhosts:\n  peer:\n{lines}\n")
}

/// Its entry is on line 6.
fn with_entry(section: &str, entry: &str) -> String {
    with_host(&format!("    processes: [{{ path: ./a }}]\n{section}:\n  - {entry}"))
}

#[track_caller]
pub fn assert_reported(text: &str, line: u32, phrases: &[&str]) {
    let report = try_resolve(text, 1).err().expect("it should be refused").to_string();
    assert!(report.contains(&format!("test.yaml:{line}:")), "not line {line}:\n{report}");
    assert!(report.contains("help: "), "no help:\n{report}");
    for phrase in phrases {
        assert!(report.contains(phrase), "no `{phrase}`:\n{report}");
    }
}

#[test]
fn a_report_has_file_line_snippet_and_suggestion() {
    let report = try_resolve(&with_host("    latncy: 5ms"), 1).err().unwrap().to_string();
    let expected = "\
/real/folder/test.yaml:4: unknown key `latncy`
   ╭─[/real/folder/test.yaml:4:5]
 3 │   peer:
 4 │     latncy: 5ms
   ·     ──────
   ╰────
  help: did you mean `latency`?";
    assert_eq!(report, expected);
}

#[test]
fn a_character_that_only_looks_like_a_space_is_named() {
    for (lines, line) in [
        ("    latency:\u{a0}5ms", 4),
        ("    latency:\u{a0}5ms\n    cpus: 2", 4),
        ("    cpus: 2\n    latency:\u{a0}5ms\n    loss: 0", 5),
        ("  \u{a0} latency: 5ms", 4),
        ("    latency\u{a0}: 5ms", 4),
        ("    processes:\n      -\u{a0}path: a", 5),
        ("    processes: [{ path:\u{a0}a }]", 4),
    ] {
        assert_reported(&with_host(lines), line, &["a no-break space (U+00A0)"]);
    }
    let in_text = "    environment: { A: 'note:\u{a0}' }\n    latncy: 5ms";
    assert_reported(&with_host(in_text), 5, &["unknown key `latncy`"]);
}

#[test]
fn mistakes_in_a_host() {
    for (line, phrase) in [
        ("latency: 5 parsecs", "is not a time"),
        ("latency: -5ms", "is not a time"),
        ("latency: 0ms", "can't be zero"),
        ("latency: 5..300ms", "write `5ms..300ms`"),
        ("latency: 9ms..5ms", "runs backwards"),
        ("bandwidth: 10 MB", "is not a bandwidth"),
        ("bandwidth: 0 Mbit", "can't be zero"),
        ("loss: 1.5", "is not a fraction"),
        ("ip_addr: 127.0.0.1", "unicast"),
        ("quantity: 3", "use `count`"),
        ("network_node_id: 3", "there is no graph"),
        ("count: many", "many"),
        ("cpus: 0", "zero"),
        ("processes: []", "duplicate"),
    ] {
        assert_reported(&with_host(&format!("    processes: []\n    {line}")), 5, &[phrase]);
    }
}

#[test]
fn mistakes_in_a_process() {
    for (line, phrase) in [
        ("start_time: 10s", "never start"),
        ("shutdown_time: 0", "started yet"),
        ("shutdown_signal: TERM", "did you mean `SIGTERM`?"),
        ("expected_final_state: runing", "did you mean `running`?"),
        ("args: don't", "quote is left open"),
        ("environment: A=1", "mapping"),
        ("stop_time: 5", "use `shutdown_time`"),
    ] {
        let text = with_host(&format!("    processes:\n    - path: a\n      {line}"));
        assert_reported(&text, 6, &[phrase]);
    }
}

#[test]
fn mistakes_in_faults_and_checks() {
    for (section, entry, phrase) in [
        ("faults", "{ do: crush, at: 1s }", "did you mean `crash`?"),
        ("faults", "{ do: crash }", "when this fault happens"),
        ("faults", "{ do: crash, at: 10s }", "too late"),
        ("faults", "{ do: crash, at: 1s, loss: 1 }", "`loss` doesn't go with"),
        ("faults", "{ do: partition, at: 1s, hosts: peer }", "nobody is on the other side"),
        ("faults", "{ do: partition, at: 1s, pick: 1 }", "nobody is on the other side"),
        ("faults", "{ do: link, at: 1s }", "incomplete"),
        ("faults", "{ do: crash, at: 1s, hosts: pear }", "did you mean `peer`?"),
        ("faults", "{ do: crash, at: 1s, pick: 2 }", "pick at most 1"),
        ("faults", "{ do: crash, at: 1s, pick: 0 }", "pick at least 1"),
        ("faults", "{ do: crash, every: 1s, between: 10s..20s }", "too late"),
        ("checks", "{ must_print: a, hosts: [] }", "names no host"),
        ("checks", "{ must_print: a, hosts: 007 }", "unknown host `007`"),
        ("faults", "{ do: kill, at: 1s, process: b }", "unknown process"),
        ("faults", "{ do: kill, every: 1ns }", "make `every` longer"),
        ("checks", "{ must_print: '(' }", "unclosed group"),
        ("checks", "{ must_print: a, deadline: 1s }", "exactly one"),
    ] {
        assert_reported(&with_entry(section, entry), 6, &[phrase]);
    }
    let endless = with_entry("faults", "{ do: partition, hosts: peer, every: 1ms }");
    let two_hosts = endless.replacen("hosts:\n", "hosts:\n  other: { processes: [] }\n", 1);
    assert_reported(&two_hosts, 7, &["32 partitions"]);
}

#[test]
fn mistakes_in_the_whole() {
    let idle = "{ processes: [] }";
    let hosts = |more: &str| with_host(&format!("    count: 2\n    processes: []\n{more}"));
    assert_reported("", 1, &[]);
    assert_reported("general: {}\nhosts: {}", 1, &["`stop_time` is missing"]);
    assert_reported("general: { stop_time: 1 }\nhosts: {}", 1, &["no hosts"]);
    assert_reported(&hosts("# ééééééééééééééééé\n\tx: y"), 7, &["tab"]);
    assert_reported(&hosts("falts: []"), 6, &["did you mean `faults`?"]);
    assert_reported(&hosts("experimental: { socket_send_buffer: big }"), 6, &["128 KiB"]);
    assert_reported(&hosts("experimental: { socket_recv_autotune: 7 }"), 6, &["`false`"]);
    assert_reported(&hosts("experimental: { run_ahead: 1 }"), 6, &["did you mean `runahead`?"]);
    assert_reported(&hosts("  other: *nowhere"), 6, &["anchor"]);
    assert_reported(&hosts(&format!("  peer1: {idle}")), 6, &["`peer1` is used twice"]);
    assert_reported(&hosts(&format!("  ../up: {idle}")), 6, &["can't be a host's name"]);
    assert_reported(&hosts("  x: { count: 4000000000, processes: [] }"), 6, &["more than"]);
    assert_reported(
        &hosts("  x: { count: 129001, processes: [] }"),
        6,
        &["more than 129000 hosts"],
    );
    assert_reported(&hosts("    ip_addr: 126.255.255.254"), 6, &["peer1 would have 127.0.0.1"]);
    assert_reported(&hosts("").replace("10s", "0"), 1, &["would be empty"]);
    let twins = "  x: &x { ip_addr: 1.2.3.4, processes: [] }\n  y: *x";
    assert_reported(&hosts(twins), 6, &["x and y both have 1.2.3.4"]);
    let inherited = "x-base: &base\n  latncy: 1ms\ngeneral: { stop_time: 1 }\nhosts: { a: *base }";
    assert_reported(inherited, 2, &["did you mean `latency`?"]);
}

#[test]
fn an_absent_feature_must_name_a_syscall() {
    let with = |feature| with_host(&format!("    absent: ['{feature}']\n    processes: []"));
    assert_reported(&with("io_uring_stup"), 4, &["did you mean `io_uring_setup`?"]);
    assert_reported(&with("setsokopt:TCP_FASTOPEN"), 4, &["did you mean `setsockopt`?"]);
    assert_reported(&with("TCP_FASTOPEN"), 4, &["put the syscall before"]);
    assert_reported(&with("setsockopt:TCP_FASTOPN"), 4, &["did you mean `TCP_FASTOPEN`?"]);
    for inert in ["mmap:MAP_HUGETLB", "read:*", "ioctl:NONE*", "clone:CLONE_VM"] {
        assert_reported(&with(inert), 4, &["can't be made absent"]);
    }
    for feature in ["ioctl:*", "ioctl:0x8004", "open:/proc/N/io", "open:/sys*", "clone:namespaces"]
    {
        assert!(try_resolve(&with(feature), 1).is_ok(), "{feature}");
    }
    for feature in ["read", "mseal", "ia32", "syscall_999", "prctl:PR_SET_SECCOMP"] {
        assert!(try_resolve(&with(feature), 1).is_ok(), "{feature}");
    }
}

#[test]
fn mistakes_in_readiness_and_order() {
    for (keys, phrase) in [
        ("ready: {}", "exactly one sign"),
        ("ready: { port: 1, prints: a }", "exactly one sign"),
        ("ready: { port: 1, every: 1s }", "go with `run`"),
        ("ready: { run: '' }", "the command is empty"),
        ("ready: { prints: '(' }", "unclosed group"),
        ("ready: { prints: '[ab]*a[ab]{40}' }", "can't watch for"),
        ("after: pear", "did you mean `peer`?"),
        ("after: ./c", "unknown process"),
        ("after: ./b", "wait for each other"),
        ("restart_delay: 1s", "goes with `restart`"),
        ("runs: once, restart: always", "is for a step"),
    ] {
        let processes = format!("    - {{ path: a, {keys} }}\n    - {{ path: b, after: ./a }}");
        assert_reported(&with_host(&format!("    processes:\n{processes}")), 5, &[phrase]);
    }
}

#[test]
fn mistakes_in_nats_and_queues() {
    for (lines, phrase) in [
        ("nat: symetric", "symmetric"),
        ("nat: { filterin: address_dependent }", "filtering"),
        ("nat: { udp_timeout: 0s }", "can't be zero"),
        ("nat: full_cone\n    processes: [{ path: ./a }]", "behind: peer"),
        ("behind: peer", "peer is not a NAT"),
        ("behind: peer\n    nat: full_cone", "behind itself"),
        ("behind: pear", "peer"),
        ("secondary_ip_addr: 12.0.0.1\n    count: 2", "both have"),
        ("queue: red", "codel"),
        ("queue: { type: fifo, limit: 0 }", "not a queue's limit"),
        ("queue: { type: fifo, limit: 1 KB }", "not a queue's limit"),
        ("queue: { type: fifo, target: 5ms }", "only CoDel"),
        ("queue: { type: fair, limit: 10 }", "follows from the bandwidth"),
        ("congestion_control: vegas", "reno"),
    ] {
        assert_reported(&with_host(&format!("    {lines}")), 4, &[phrase]);
    }
}
