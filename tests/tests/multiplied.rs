//! A store can't make a reader hold many times what it stores only once.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use tidelock_ledger::Body;
use tidelock_tests::{Bench, alone, binary, execute};

/// The most memory that `tidelock` takes with these arguments.
fn peak_mib(bench: &Bench, arguments: &str) -> u64 {
    const MEASURE: &str = "import resource, subprocess, sys
subprocess.run(sys.argv[1:], capture_output=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)";
    let mut python = Command::new("python3");
    python.args(["-c", MEASURE]).arg(binary("tidelock")).args(arguments.split(' '));
    execute(python.current_dir(bench.path(""))).expect(0).stdout.trim().parse().unwrap()
}

#[test]
fn a_file_of_an_old_store_is_read_under_only_one_of_its_names() {
    let bench = Bench::with_sample(4);
    let whole = bench.tidelock("results stores/sweep");
    execute(Command::new("cp").args(["-al", "stores", "backup"]).current_dir(bench.path("")))
        .expect(0);
    let linked = bench.tidelock("results stores/sweep");
    assert_eq!((whole.stdout, whole.stderr), (linked.stdout, linked.stderr));

    let mut sparse = File::create(bench.path("sparse")).unwrap();
    sparse.write_all(&[b'x'; 256 << 10]).and_then(|()| sparse.set_len(32 << 20)).unwrap();
    sparse.sync_all().unwrap();
    let folder = bench.path("stores/sweep/seeds/99");
    fs::create_dir_all(&folder).unwrap();
    for name in 0..64 {
        fs::hard_link(bench.path("sparse"), folder.join(format!("{name:064x}.json"))).unwrap();
    }
    let peak_mib = peak_mib(&bench, "results stores/sweep");
    assert!(peak_mib < 300, "{peak_mib}");
}

#[test]
fn a_long_name_is_not_repeated_for_each_seed() {
    let (bench, name) = (Bench::default(), "s".repeat(100_000));
    bench.write("s.yaml", alone("false", ""));
    bench.tidelock("sweep s.yaml --seeds 1..3 --store made").expect(1);
    bench.copy("made", "store");
    bench.store("store").rewrite(|body| {
        if let Body::Named(naming) = body {
            naming.scenario = format!("/{name}.yaml");
        }
        true
    });
    for command in ["report store --out -", "results store --junit -"] {
        let shown = bench.tidelock(command).says("tidelock replay sss").stdout;
        assert!(!shown.contains(&name[..256]), "{command}");
    }
}
