//! Every tool tells the truth about one failure, whichever features its run has: a server is upgraded at
//! about 4 s and killed at about 12 s, and its new version can't start again.

use tidelock_tests::Bench;

#[derive(Clone, Copy, Default)]
struct Features {
    orders: bool,
    images: bool,
    fork: bool,
    branches: bool,
    counted: bool,
}

impl Features {
    fn scenario(self) -> String {
        let programs = match self.images {
            true => "image: v1, versions: { two: { image: v2 } }, processes: [{ path: /app",
            false => "versions: { two: { path: v2/app } }, processes: [{ path: v1/app",
        };
        let (driver, faults) = match self.orders {
            true => ("sleep 4; order upgrade db to=two; sleep 8; order kill db for=1s", ""),
            false => (
                "sleep 1",
                "{ do: upgrade, at: 4s, to: two, hosts: db }, { do: kill, at: 12s..12.5s, for: 1s, hosts: db }",
            ),
        };
        let execution = if self.counted { "counted" } else { "auto" };
        format!(
            "general: {{ stop_time: 20s }}
hosts:
  db: {{ execution: {execution}, {programs}, expected_final_state: running }}] }}
  driver:
    processes: [{{ path: bash, args: [-ec, 'PATH+=:/dev/tidelock; echo > /dev/udp/db/9; {driver}'], may_order: {} }}]
faults: [{{ do: pause, at: 10s, for: 100ms, hosts: db }}, {faults}]
chaos: {}",
            self.orders,
            if self.branches { "{ longest_delay: 10ms }" } else { "false" }
        )
    }

    fn options(self) -> String {
        let fork = if self.fork { "--fork-at 1s" } else { "" };
        format!(
            "--seed 5 {fork} {}",
            if self.branches { "--branch 7s:9 --branch 11s:calm" } else { "" }
        )
    }
}

fn build(bench: &Bench, version: u32, is_fixed: bool) {
    let defines = [format!("-DVERSION={version}"), format!("-DFIXED={}", u8::from(is_fixed))];
    bench.compile("programs/versioned.c", &["-static", "-O0", &defines[0], &defines[1]]);
    std::fs::create_dir_all(bench.path(format!("v{version}"))).unwrap();
    std::fs::rename(bench.path("versioned"), bench.path(format!("v{version}/app"))).unwrap();
}

fn try_every_tool(features: Features) {
    let bench = Bench::default();
    build(&bench, 1, false);
    build(&bench, 2, false);
    bench.run(&features.scenario(), "run", &features.options()).expect(1).says("lock >= 0");
    let tool = |arguments: &str| bench.tidelock(arguments).expect(0);

    for (arguments, words) in [
        ("verify run", ""),
        ("replay run", "identical"),
        ("replay run --host db", "identical"),
        ("bundle run", ""),
        ("replay run.bundle", "identical"),
        ("trace syscalls run --host db --to 9s --replay", "balance 200"),
        ("trace packets run", "db:9 udp"),
        ("trace output run --to 3s", "balance 100"),
        ("trace faults run", "install version two"),
        ("trace perfetto run --out run.json", ""),
        ("report run --out -", "Assertion"),
    ] {
        tool(arguments).says(words);
    }
    // Only the second version opens the lock, and neither is asked for its version.
    tool("coverage run --lcov -").says("DA:10,1").says("DA:12,1");

    for (at, version) in [("2500ms", 1), ("8500ms", 2)] {
        let program =
            if features.images { "/app".into() } else { format!("/scenario/v{version}/app") };
        let shown = tool(&format!("shell run --host db --at {at} -- {program} version"));
        assert_eq!(shown.stdout, format!("{version}\n"));
        bench.write("commands", "frame function main\nprint balance");
        let balance = ["= {100}", "= {200, 0}"][version - 1];
        tool(&format!("debug run --host db --at {at} -- -batch -x commands")).says(balance);
    }

    bench.run(&tool("trace scenario run").stdout, "written", "").expect(1);
    tool("diff run written");

    let explained = tool("explain run --jobs 2").stdout;
    let is_starred = |line: &str| line.trim_start().starts_with('*');
    assert!(explained.lines().any(|line| is_starred(line) && line.contains("kill")), "{explained}");

    let small = tool("shrink run --jobs 2 --tries 40 --out small").stdout;
    assert!(!small.contains("do: pause"), "{small}");
    bench.run(&small, "again", "").expect(1).says("lock >= 0");
    tool("diff small again");
    build(&bench, 2, true);
    bench.run(&small, "fixed", "").expect(0);
}

#[test]
fn with_orders() {
    try_every_tool(Features { orders: true, ..Features::default() });
}

#[test]
fn with_images() {
    try_every_tool(Features { images: true, ..Features::default() });
}

#[test]
fn with_a_fork() {
    try_every_tool(Features { fork: true, ..Features::default() });
}

#[test]
fn with_branches() {
    try_every_tool(Features { branches: true, ..Features::default() });
}

#[test]
fn with_a_counted_host() {
    try_every_tool(Features { counted: true, ..Features::default() });
}

#[test]
fn with_all_together() {
    try_every_tool(Features {
        orders: true,
        images: true,
        fork: true,
        branches: true,
        counted: true,
    });
}
