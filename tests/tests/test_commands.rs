//! A package for Antithesis is imported, and its test commands run by the rules of their kinds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use serde_json::{Value, json};
use tidelock_tests::images::{Layer, save};
use tidelock_tests::{Bench, Ended, edited};

const TEMPLATES: &str = "opt/antithesis/test/v1";
const ALWAYS: &str = r#"printf '{"antithesis_assert":{"hit":true,"must_hit":true,"assert_type":"always","message":"%s","condition":%s}}\n' "$2" $1 >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl"#;
const SETUP: &str =
    r#"echo '{"antithesis_setup":{"status":"complete"}}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl"#;
const ASKS: &str = "busybox timeout 2 wget -q -O /dev/null http://db/always";

/// A server `db`, and the clients `a` and `b`, each with an image of its own.
#[derive(Clone)]
struct Package {
    /// By the service and the path below the templates: the mode and the text.
    files: BTreeMap<(&'static str, String), (u32, String)>,
    scripts: BTreeMap<&'static str, String>,
}

impl Package {
    fn empty() -> Self {
        let scripts = [
            ("db", "sleep 3; exec busybox httpd -f -h /usr/bin".into()),
            ("a", format!("until {ASKS}; do sleep 1; done; {SETUP}; exec sleep 100000")),
            ("b", "exec sleep 100000".into()),
        ];
        Self { files: BTreeMap::new(), scripts: scripts.into() }
    }

    /// It has every kind of command, and bears with chaos wherever it may meet that.
    fn working() -> Self {
        let (bears, needs) = (&format!("{ASKS} || :; sleep 0.3"), &format!("{ASKS}; {ASKS}"));
        Self::empty()
            .with(
                "a",
                "bank/first_open",
                &format!("for try in 1 2 3 4; do {needs}; sleep 1; done; : > /tmp/open"),
            )
            .with("a", "bank/parallel_driver_pay", &format!("test -e /tmp/open; {bears}"))
            .with("b", "bank/parallel_driver_fee.sh", bears)
            .with("b", "bank/serial_driver_sweep", bears)
            .with("b", "bank/anytime_look", bears)
            .with("a", "bank/eventually_up", needs)
            .with("b", "bank/finally_audit", needs)
            .with("b", "bank/helper_never", "exit 9")
            .with("b", "helper_all/first_never", "exit 9")
            .with("b", "bank/library/first_never", "exit 9")
            .with("a", "shop/singleton_driver_all", &format!("{bears}; sleep 9"))
            .with("a", "shop/finally_count", needs)
            .with_file("a", "shop/README.md", 0o644, "")
    }

    /// The command prints when it begins and ends.
    fn with(self, service: &'static str, path: &str, script: &str) -> Self {
        let stamp = |word| format!("date '+{word} {path} %s.%N'");
        let text = format!("#!/bin/sh -e\n{}\n{script}\n{}\n", stamp("begins"), stamp("ends"));
        self.with_file(service, path, 0o755, &text)
    }

    fn with_file(mut self, service: &'static str, path: &str, mode: u32, text: &str) -> Self {
        self.files.insert((service, path.into()), (mode, text.into()));
        self
    }

    fn with_script(mut self, service: &'static str, script: &str) -> Self {
        self.scripts.insert(service, script.into());
        self
    }

    fn write_images(&self) -> Bench {
        let bench = Bench::default();
        for service in self.scripts.keys() {
            let mut layer = Layer::base();
            layer.programs(&["/usr/bin/date"]);
            layer.file("usr/bin/always", 0o755, 0, format!("#!/bin/sh\n{ALWAYS}\n"));
            layer.file("start", 0o755, 0, format!("#!/bin/sh\n{}\n", self.scripts[service]));
            for ((_, path), (mode, text)) in self.files.iter().filter(|(key, _)| key.0 == *service)
            {
                layer.file(&format!("{TEMPLATES}/{path}"), *mode, 0, text);
            }
            let image =
                save(&format!("{service}:latest"), &[layer.finish()], json!({ "Cmd": ["/start"] }));
            bench.write(&format!("{service}.tar"), image);
        }
        bench
    }

    /// The scenario is `s.yaml`, with `more` at its end.
    fn import(&self, more: &str) -> Bench {
        let bench = self.write_images();
        let mut services =
            Value::from_iter(self.scripts.keys().map(|&name| (name, json!({ "image": name }))));
        services["db"]["healthcheck"] =
            json!({ "test": "wget -q -O /dev/null http://localhost/always", "interval": "1s" });
        bench.write("input.yaml", json!({ "services": services }).to_string());
        bench.write("s.yaml", bench.import_input() + more);
        bench
    }
}

fn sweep(bench: &Bench, options: &str) -> Ended {
    bench.tidelock(&format!("sweep s.yaml --jobs 2 --store store {options}"))
}

/// One execution of a command, by its own clock.
#[derive(Clone, Debug, PartialEq)]
struct Stay {
    name: String,
    begins: f64,
    ends: Option<f64>,
}

impl Stay {
    fn is(&self, kind: &str) -> bool {
        self.name.contains(kind)
    }

    fn overlaps(&self, other: &Self) -> bool {
        let precedes = |one: &Self, next: &Self| one.ends.is_none_or(|end| end <= next.begins);
        self.ends.is_some()
            && other.ends.is_some()
            && !precedes(self, other)
            && !precedes(other, self)
    }
}

/// Returns the executions in a run's folder, in order of time.
fn stays(bench: &Bench, run: &str) -> Vec<Stay> {
    let mut all = Vec::new();
    for file in bench.files(&format!("{run}/hosts")) {
        let text =
            fs::read_to_string(bench.path(run).join("hosts").join(&file)).unwrap_or_default();
        let words = Vec::from_iter(text.split_whitespace());
        if let ["begins", name, begins, rest @ ..] = &words[..] {
            // An imported scenario begins at a full hour.
            let seconds = |time: &&str| time.parse::<f64>().unwrap() % 3600.0;
            let ends = rest.last().map(seconds);
            all.push(Stay { name: (*name).into(), begins: seconds(begins), ends });
        }
    }
    all.sort_by(|one, other| one.begins.total_cmp(&other.begins).then(one.name.cmp(&other.name)));
    all
}

fn stays_of_seed(bench: &Bench, seed: u64) -> Vec<Stay> {
    bench.tidelock(&format!("fetch store --seed {seed} --out run{seed}")).expect(0);
    stays(bench, &format!("run{seed}"))
}

#[test]
fn commands_keep_to_the_rules_of_their_kinds() {
    let bench = Package::working().import("");
    assert!(fs::read_to_string(bench.path("s.yaml")).unwrap().contains("shop/README.md"));
    sweep(&bench, "--seeds 1..24").expect(0);
    let (mut names, mut overlaps) = (BTreeSet::new(), BTreeSet::new());
    for seed in 1..=24 {
        let all = stays_of_seed(&bench, seed);
        let count = |kind| all.iter().filter(|stay| stay.is(kind)).count();
        let is_bank = all[0].is("bank/");
        assert!(
            all[0].begins > 3.0 && all.iter().all(|stay| stay.is("bank/") == is_bank),
            "{all:?}"
        );
        assert_eq!([count("first_"), count("singleton_")], [is_bank, !is_bank].map(usize::from));
        assert!(count("driver_") >= 1 && count("eventually_") + count("finally_") == 1, "{all:?}");
        let last = all.last().unwrap();
        assert!(last.is("eventually_") || last.is("finally_"), "{all:?}");
        for (place, stay) in all.iter().enumerate() {
            assert!(stay.ends.is_some() || stay.is("driver_") && last.is("eventually_"), "{all:?}");
            assert!(
                !stay.is("first_") || place == 0 && stay.ends.unwrap() <= all[1].begins,
                "{all:?}"
            );
            for later in all[place + 1..].iter().filter(|later| stay.overlaps(later)) {
                let both_parallel = stay.is("parallel_") && later.is("parallel_");
                assert!(both_parallel || stay.is("anytime_") || later.is("anytime_"), "{all:?}");
                assert_ne!(later, last);
                overlaps.insert(BTreeSet::from([stay.name.clone(), later.name.clone()]));
            }
        }
        names.extend(all.into_iter().map(|stay| stay.name));
    }
    assert_eq!(names.len(), 9, "{names:?}");
    for pair in [
        ["parallel_driver_pay", "parallel_driver_pay"],
        ["parallel_driver_pay", "parallel_driver_fee.sh"],
        ["serial_driver_sweep", "anytime_look"],
    ] {
        assert!(overlaps.contains(&pair.map(|name| format!("bank/{name}")).into()), "{overlaps:?}");
    }
    bench.tidelock("replay run1 --workers 3 --disturb").expect(0);
}

#[test]
fn a_working_package_passes_under_chaos_which_strikes_only_its_drivers() {
    for more in ["", "chaos: { may_fail: [db, b] }"] {
        let bench = Package::working().import(more);
        sweep(&bench, "--seeds 1..24 --chaos").expect(0).says("firewall in");
    }
    let frail =
        Package::empty().with("a", "t/parallel_driver_ask", &format!("{ASKS}; sleep 2; {ASKS}"));
    sweep(&frail.import(""), "--seeds 1..4").expect(0);
    let hunted = frail.import("").tidelock("hunt s.yaml --store store --runs 40 --jobs 2");
    hunted.expect(1).says("test command t/parallel_driver_ask: ");
}

#[test]
fn no_failing_command_passes_and_each_has_its_own_signature() {
    let working = Package::working();
    let commands =
        working.files.keys().filter(|(_, path)| !path.contains("never") && !path.contains(".md"));
    for (number, (service, path)) in commands.enumerate() {
        let (script, signature) = match number % 3 {
            0 => (
                "echo fatal: no luck >&2; exit 3",
                format!("test command {path}: exited with 3: fatal: no luck"),
            ),
            1 => ("exec sh -c 'kill -SEGV $$'", format!("test command {path}: killed by SIGSEGV")),
            _ => ("always false 'money is conserved'", "assertion `money is conserved`".into()),
        };
        let bench = working.clone().with(service, path, script).import("");
        bench.tidelock("hunt s.yaml --store store --runs 60 --jobs 2").expect(1).says(&signature);
    }
}

#[test]
fn no_package_with_a_broken_part_passes() {
    let small =
        Package::empty().with("a", "t/parallel_driver_x", "").with("a", "t/finally_y", ASKS);
    sweep(&small.import(""), "--seeds 1..3").expect(0);
    let with_file = |path, mode, text| small.clone().with_file("a", path, mode, text);
    let with = |path, script| small.clone().with("a", path, script);
    for (broken, said) in [
        (with_file("t/finally_y", 0o644, "#!/bin/sh"), "t/finally_y is not executable"),
        (with_file("t/finally_y", 0o755, "#!/bin/zsh"), "t/finally_y: exited with 127"),
        (with("t/finaly_z", ""), "t/finaly_z would never run"),
        (with("finally_z", ""), "finally_z is in no template"),
        (with("u/finally_z", ""), "the template u has no driver"),
        (with("t/first_z", "sleep 100000"), "t/first_z never ended"),
        (with("t/finally_y", "sleep 100000"), "t/finally_y never ended"),
        (with("t/parallel_driver_x", "sleep 100000"), "t/finally_y runs to its end"),
        (Package::empty().with("a", "t/helper_x", ""), "no container has a test command"),
        (small.clone().with_script("a", "sleep 100000"), "the setup was never complete"),
        (small.clone().with_script("a", SETUP), "its container has ended"),
        (
            Package::empty()
                .with("a", "t/singleton_driver_x", "sleep 20; exit 1")
                .with_script("a", &format!("{SETUP}; sleep 9")),
            "t/singleton_driver_x runs to its end",
        ),
        (
            small
                .clone()
                .with_script("db", "busybox timeout 4 busybox httpd -f -h /usr/bin; sleep 100000"),
            "t/finally_y: exited with 1",
        ),
    ] {
        sweep(&broken.import(""), "--seeds 1..3").expect(1).says(said);
    }
}

#[test]
fn unusual_packages_are_not_blamed() {
    let makes_command = format!(
        "mkdir /{TEMPLATES}/t; busybox cp /usr/bin/always /{TEMPLATES}/t/helper_x; \
        printf '#!/bin/sh\\nalways true ran' > /{TEMPLATES}/t/anytime_z; busybox chmod +x /{TEMPLATES}/t/*; {SETUP}; sleep 100000"
    );
    let twice = Package::empty().with("a", "t/singleton_driver_x", "").with(
        "b",
        "t/singleton_driver_x",
        "",
    );
    for package in [
        Package::empty()
            .with("a", "t/first_x", "mkdir /tmp/d")
            .with("a", "t/first_y", "mkdir /tmp/d")
            .with("a", "t/anytime_z", ""),
        Package::empty().with("a", "t/singleton_driver_x", "busybox head -c 9000000 /dev/zero"),
        Package::empty().with("a", "helper_x", "").with_script("a", &makes_command),
        twice.with_script("b", SETUP),
    ] {
        sweep(&package.import(""), "--seeds 1..6").expect(0).says("runs to its end");
    }
}

#[test]
fn a_command_that_never_ends_passes_only_if_it_may_be_killed() {
    let endless = "trap '' TERM; while :; do : > /tmp/alive; sleep 1; done & wait";
    let is_dead = "busybox rm -f /tmp/alive; sleep 3; test ! -e /tmp/alive";
    let driven = Package::empty().with("b", "t/serial_driver_pay", "");
    let watched = driven.clone().with("a", "t/anytime_x", endless);
    let hangs = "t/anytime_x never ended could not be decided";
    for (name, package, said) in [
        ("anytime_x", watched.clone(), hangs),
        ("anytime_x", watched.clone().with("a", "t/eventually_y", is_dead), hangs),
        ("anytime_x", watched.with("a", "t/finally_y", is_dead), hangs),
        (
            "parallel_driver_x",
            Package::empty().with("a", "t/parallel_driver_x", endless).with(
                "a",
                "t/eventually_y",
                is_dead,
            ),
            "t/parallel_driver_x runs to its end",
        ),
    ] {
        sweep(&package.import(""), "--seeds 1..6").expect(1).says(said);
        let bench = package.import("");
        let allow = format!("\n  a:\n    allow: [{{ program: {name}, signal: SIGKILL }}]\n");
        let text = fs::read_to_string(bench.path("s.yaml")).unwrap();
        bench.write("s.yaml", edited(&text, &[("\n  a:\n", &allow)]));
        sweep(&bench, "--seeds 1..6").expect(0).says("runs to its end");
    }
}

#[test]
fn a_command_that_hangs_only_now_and_then_fails_and_a_slow_one_passes() {
    for (kind, slow_seconds) in
        [("anytime_", 50), ("parallel_driver_", 200), ("serial_driver_", 200)]
    {
        let with_second = |seconds: u32| {
            let script = format!("mkdir /tmp/first || ! mkdir /tmp/second || sleep {seconds}");
            let package = Package::empty().with("a", &format!("t/{kind}x"), &script);
            sweep(&package.with("b", "t/finally_y", "").import(""), "--seeds 1..6")
        };
        with_second(slow_seconds).expect(0);
        with_second(100_000).expect(1).says(&format!("t/{kind}x never ended could not be decided"));
    }
}

#[test]
fn a_driver_that_hangs_only_now_and_then_fails_beside_an_eventually_too() {
    let with_some = |seconds: u32| {
        let script =
            format!("[ $(busybox od -An -N1 -tu1 /dev/urandom) -ge 128 ] || sleep {seconds}");
        let package = Package::empty().with("a", "t/singleton_driver_x", &script);
        sweep(&package.with("b", "t/eventually_y", "").import(""), "--seeds 1..24")
    };
    with_some(300).expect(0);
    with_some(100_000).expect(1).says("t/singleton_driver_x never ended could not be decided");
}

#[test]
fn an_anytime_command_that_takes_minutes_passes() {
    let slow =
        Package::empty().with("a", "t/serial_driver_x", "").with("b", "t/anytime_y", "sleep 200");
    for package in [slow.clone(), slow.with("a", "t/eventually_z", "")] {
        sweep(&package.import(""), "--seeds 1..6").expect(0).says("t/anytime_y runs to its end");
    }
}

#[test]
fn a_command_goes_down_with_its_container_and_waits_for_it() {
    let asks_own =
        "for try in 1 2 3 4 5 6; do wget -q -O /dev/null http://localhost/always; sleep 0.5; done";
    let package = Package::empty().with("db", "t/parallel_driver_x", asks_own);
    for fault in ["crash", "kill", "kill, signal: SIGTERM", "pause"] {
        let faults =
            format!("faults: [{{ do: {fault}, hosts: db, between: 1s..60s, every: 4s, for: 1s }}]");
        let bench = package
            .clone()
            .with_script(
                "db",
                "trap 'kill $!; sleep 0.7; exit' TERM; busybox httpd -f -h /usr/bin & wait",
            )
            .import(&faults);
        sweep(&bench, "--seeds 1..4").expect(0);
        let all = Vec::from_iter((1..=4).flat_map(|seed| stays_of_seed(&bench, seed)));
        let is_struck = |stay: &Stay| stay.ends.is_none_or(|end| end > stay.begins + 3.5);
        assert!(
            all.iter().any(is_struck) && all.iter().any(|stay| !is_struck(stay)),
            "{fault}: {all:?}"
        );
    }
}

#[test]
fn a_command_counts_against_its_containers_memory() {
    for (status, size) in [(0, "8M"), (1, "40M")] {
        let fills = format!("exec busybox dd if=/dev/zero of=/dev/null bs={size} count=1");
        let package = Package::empty().with_script("a", &format!("{SETUP}; sleep 100000"));
        let bench = package.with("a", "t/singleton_driver_x", &fills).write_images();
        let service = json!({ "image": "a", "mem_limit": "32m" });
        bench.write("input.yaml", json!({ "services": { "a": service } }).to_string());
        let ended = bench.sweep_input("", "1..1").expect(status);
        assert_eq!(ended.stdout.contains("driver_x: killed by SIGKILL"), status == 1, "{ended:?}");
    }
}

#[test]
fn shrink_leaves_only_the_commands_that_matter() {
    let package = Package::empty()
        .with("a", "t/first_open", ": > /tmp/log")
        .with("a", "t/parallel_driver_pay", "echo pay >> /tmp/log")
        .with("a", "t/serial_driver_refund", "if grep -q pay /tmp/log; then : > /tmp/lost; fi")
        .with("b", "t/parallel_driver_idle", "sleep 1")
        .with("b", "t/anytime_look", "")
        .with("a", "t/finally_audit", "test ! -e /tmp/lost");
    let bench = package.import("");
    let run = (1..20).map(|seed| (format!("run{seed}"), seed)).find(|(run, seed)| {
        bench.tidelock(&format!("run s.yaml --chaos --seed {seed} --out {run}")).code == Some(1)
            && stays(&bench, run).len() > 10
    });
    let shrunk =
        bench.tidelock(&format!("shrink {} --out small --jobs 2", run.unwrap().0)).expect(0);
    let names = Vec::from_iter(stays(&bench, "small").into_iter().map(|stay| stay.name));
    assert_eq!(
        names,
        ["t/first_open", "t/parallel_driver_pay", "t/serial_driver_refund", "t/finally_audit"],
        "{}",
        shrunk.stdout
    );

    let fixed = package.with("a", "t/serial_driver_refund", "").write_images();
    fs::copy(fixed.path("a.tar"), bench.path("a.tar")).unwrap();
    bench.write("s.yaml", shrunk.stdout);
    sweep(&bench, "--seeds 1..3").expect(0);
}

#[test]
fn forks_and_branches_choose_anew() {
    let bench = Package::working().import("");
    let said = sweep(&bench, "--seeds 1..8 --fork-at ready").expect(0).stderr;
    assert!(!said.contains("composer/composer") && !said.contains("same chaos"), "{said}");
    let runs = Vec::from_iter((1..=8).map(|seed| stays_of_seed(&bench, seed)));
    assert_eq!(BTreeSet::from_iter(runs.iter().map(|all| &all[0].name)).len(), 2);

    let long =
        Package::empty().with("a", "t/parallel_driver_x", "").with("a", "t/parallel_driver_y", "");
    let bench = long.import("");
    let run = |seed: u64, options: &str, out: &str| {
        bench.tidelock(&format!("run s.yaml --seed {seed} {options} --out {out}")).expect(0);
        stays(&bench, out)
    };
    let count_after = |all: &[Stay]| all.iter().filter(|stay| stay.begins > 15.0).count();
    let seed =
        (1..20).find(|&seed| count_after(&run(seed, "", &format!("whole{seed}"))) > 10).unwrap();
    let (whole, branch) =
        (stays(&bench, &format!("whole{seed}")), run(seed, "--branch 10s:7", "branch"));
    let shared = whole.iter().take_while(|stay| stay.begins < 10.0).count();
    assert_eq!(whole[..shared], branch[..shared]);
    let names = |all: &[Stay]| Vec::from_iter(all.iter().map(|stay| stay.name.clone()));
    assert_ne!(names(&whole), names(&branch));
}

#[test]
fn pods_and_binds_have_test_commands_too() {
    let package = Package::empty().with_script("a", &format!("{SETUP}; sleep 100000"));
    let bench =
        package.clone().with("a", "t/anytime_x", "test $ROLE = main; exit 4").write_images();
    let container =
        json!({ "name": "c", "image": "a", "env": [{ "name": "ROLE", "value": "main" }] });
    let spec = json!({ "initContainers": [{ "name": "i", "image": "a", "command": ["id"] }], "containers": [container] });
    let pod = json!({ "apiVersion": "v1", "kind": "Pod", "metadata": { "name": "composer" }, "spec": spec });
    bench.write("input.yaml", pod.to_string());
    let ended = bench.sweep_input("", "1..3").expect(1).says("t/anytime_x: exited with 4");
    assert!(!ended.stdout.contains("exited with 1"), "{}", ended.stdout);

    for (source, target) in
        [("./kit", "/opt/antithesis"), ("./kit/test/v1/t", "/opt/antithesis/test/v1/t")]
    {
        let bench = package.write_images();
        fs::create_dir_all(bench.path("kit/test/v1/t")).unwrap();
        std::os::unix::fs::symlink("/usr/bin/wget", bench.path("kit/test/v1/t/serial_driver_x"))
            .unwrap();
        let service = json!({ "image": "a", "volumes": [format!("{source}:{target}")] });
        bench.write("input.yaml", json!({ "services": { "a": service } }).to_string());
        bench.sweep_input("", "1..1").expect(1).says("t/serial_driver_x: exited with 127");
    }
}

#[test]
fn chaos_waits_for_the_setup_of_a_package_that_drives_itself() {
    let quick = format!(
        "for try in $(busybox seq 200); do busybox timeout 0.1 sleep 0.05 || exit 1; sleep 0.1; done; {SETUP}; always true ran"
    );
    let bench = Package::empty().with_script("a", &quick).import("");
    sweep(&bench, "--seeds 1..6 --chaos").expect(0).says("stall in");
    let silent = Package::empty().with_script("a", "always true ran # antithesis_setup");
    sweep(&silent.import(""), "--seeds 1..2 --chaos").expect(0).says("pause in");
}

#[test]
fn a_scenario_can_have_a_composer_of_its_own() {
    let bench = Bench::default();
    let with = |composer: &str, more: &str| {
        format!(
            "general: {{ stop_time: 1min }}
hosts:
  h:
    files:
      /{TEMPLATES}/t/serial_driver_x: {{ text: \"#!/bin/sh\\nexit 3\", mode: '755' }}
      /{TEMPLATES}/u/serial_driver_y: {{ text: '#!/bin/sh', mode: '755' }}
    processes: [{{ path: 'true' }}]
    {more}
  composer: {{ role: composer, test_commands: {{ after: h, {composer} }} }}"
        )
    };
    let allow = "allow: [{ program: serial_driver_x, exit: 3 }]";
    for (run, (text, status, said)) in [
        (with("templates: t", ""), 1, "program: serial_driver_x"),
        (with("templates: t", allow), 0, "passed"),
        (with("templates: u", ""), 0, "passed"),
        (with("templates: v", ""), 1, "no container has a test command"),
        (
            with("sequence: [{ run: u/serial_driver_y }, { run: t/serial_driver_x, at: 9s }]", ""),
            1,
            "9.0",
        ),
        (with("sequence: [{ run: u/serial_driver_z }]", ""), 1, "was not found"),
        (with("sequence: [{ run: serial_driver_y }]", ""), 2, "is no test command"),
        (
            with("", "") + "\nfaults: [{ do: crash, at: 1s, hosts: composer }]",
            2,
            "no fault can strike",
        ),
        (with("", "test_commands: {}"), 2, "only a composer"),
    ]
    .into_iter()
    .enumerate()
    {
        bench.run(&text, &format!("run{run}"), "").expect(status).says(said);
    }
}
