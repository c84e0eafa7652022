//! Workers that are sick, stale or killed, with one real NATS server and a folder as the store.

use std::fs;
use std::net::{Ipv4Addr, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use tidelock_cluster::Process;
use tidelock_tests::sweeps::{by_seed, compare_with_plain_runs, hooked_bench, rot};
use tidelock_tests::{Bench, Ended, binary, eventually, execute};

const QUEUE_PORT: u16 = 14333;
const METRICS_PORT: u16 = 14334;
const SWEEP: &str = "sweep s.yaml --lease 1s --rerun-percent 0 --store store --seeds";
/// Holds a run for as long as the file `gate` is there.
const HOLD: &str =
    r#"while [ -e "$BENCH/gate" ] && kill -0 $PPID; do touch "$BENCH/held"; sleep 0.05; done"#;
/// The checker's parent makes the run, and that process's parent is the worker.
const KILL_WORKER: &str = "kill -KILL $(cut -d' ' -f4 /proc/$PPID/stat) $PPID";

struct Rig {
    queue: Option<Process>,
    address: Ipv4Addr,
    bench: Bench,
}

impl Rig {
    fn start() -> Self {
        Self::with(hooked_bench("/bin/echo", "hello"))
    }

    fn with(bench: Bench) -> Self {
        static COUNT: AtomicU8 = AtomicU8::new(0);
        let [.., high, low] = std::process::id().to_be_bytes();
        let address = Ipv4Addr::new(127, 200 + COUNT.fetch_add(1, Relaxed), high, low);
        let mut rig = Self { queue: None, address, bench };
        rig.replace_queue();
        rig
    }

    /// Starts the server with an empty folder.
    fn replace_queue(&mut self) {
        self.queue = None;
        let folder = self.bench.path(".tidelock-queue");
        fs::remove_dir_all(&folder).ok();
        let arguments = format!("-js -a {} -p {QUEUE_PORT} -sd {}", self.address, folder.display());
        let log = self.bench.path(".tidelock-queue.log");
        let server =
            Process::start("/usr/sbin/nats-server", &log, |it| it.args(arguments.split(' ')));
        self.queue = Some(server.unwrap());
        eventually("the queue listens", || TcpStream::connect((self.address, QUEUE_PORT)).is_ok());
    }

    fn prepare<'a>(&self, command: &'a mut Command, arguments: &str) -> &'a mut Command {
        let queue = format!("nats://{}:{QUEUE_PORT}", self.address);
        command.args(arguments.split_whitespace()).args(["--queue", &queue]);
        command.current_dir(self.bench.path("")).env("BENCH", self.bench.path(""));
        command.env("XDG_CACHE_HOME", self.bench.path(Bench::CACHE))
    }

    fn spawn(&self, name: &str, arguments: &str, hook: &str) -> Process {
        let log = self.bench.path(format!(".tidelock-{name}.log"));
        fs::remove_file(&log).ok();
        Process::start(binary("tidelock"), &log, |it| self.prepare(it, arguments).env("HOOK", hook))
            .unwrap()
    }

    fn worker(&self, name: &str, hook: &str) -> Process {
        let arguments = "worker --store store --jobs 1 --allow-checkers --cache";
        self.spawn(name, &format!("{arguments} .tidelock-{name}"), hook)
    }

    fn sweep(&self, arguments: &str) -> Process {
        self.spawn("sweep", &format!("{SWEEP} {arguments}"), "")
    }

    fn finished(&self) -> usize {
        by_seed(&self.bench.tidelock("results store --json")).len()
    }
}

fn log(process: &Process) -> String {
    fs::read_to_string(&process.log).unwrap_or_default()
}

#[track_caller]
fn hear(process: &Process, text: &str) {
    eventually(text, || log(process).contains(text));
}

#[track_caller]
fn end(mut process: Process) -> Ended {
    eventually("it ends", || process.check().is_err());
    Ended { code: process.child.wait().unwrap().code(), stdout: log(&process), stderr: "".into() }
}

#[test]
fn a_rotten_trace_is_made_again_by_a_worker() {
    let rig = Rig::start();
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    rot(&rig.bench, "store/seeds/3");
    end(rig.sweep("1..4 --verify")).expect(0).says("4 passed");
    rig.bench.tidelock("fetch store --seed 3 --out run").expect(0);
}

#[test]
fn the_workers_of_a_store_do_not_vouch_for_its_copy() {
    let rig = Rig::start();
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    rig.bench.copy("store", "copy");
    rot(&rig.bench, "copy/seeds/3");
    end(rig.spawn("verify", "verify copy", "")).expect(1).says("seed 3");
}

#[test]
fn the_workers_of_a_store_take_no_jobs_of_a_copy_that_is_made_of_hard_links() {
    let rig = Rig::start();
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    execute(Command::new("cp").args(["-al", "store", "copy"]).current_dir(rig.bench.path("")));
    let of_copy = format!("{} 11..14 --detach", SWEEP.replace("--store store", "--store copy"));
    end(rig.spawn("copy", &of_copy, "")).expect(0);
    // In one queue, these would come after the copy's.
    end(rig.sweep("5..8")).expect(0);
    assert_eq!(rig.finished(), 8);
}

#[test]
fn a_worker_follows_a_store_that_is_emptied_and_uses_none_of_the_old_files() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    let _worker = rig.worker("one", "");
    rig.bench.write("conf", "old");
    end(rig.sweep("1..4")).expect(0);
    execute(Command::new("find").arg(rig.bench.path("store")).args(["-mindepth", "1", "-delete"]));
    rig.bench.write("conf", "new");
    end(rig.sweep("1..4")).expect(0);
    let results = by_seed(&rig.bench.tidelock("results store --json"));
    compare_with_plain_runs(&rig.bench, "s.yaml", &results);
}

#[test]
fn so_does_one_whose_store_keeps_its_head_even_in_the_middle_of_a_run() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    let _worker = rig.worker("one", HOLD);
    rig.bench.write("conf", "old");
    rig.bench.write("gate", "");
    end(rig.sweep("1..4 --detach")).expect(0);
    eventually("a run is held", || rig.bench.path("held").exists());
    for folder in ["seeds", "inputs", "witnesses"] {
        fs::remove_dir_all(rig.bench.path("store").join(folder)).unwrap();
    }
    rig.bench.write("conf", "new");
    let sweep = rig.sweep("1..4");
    eventually("the submitter's own run", || rig.finished() == 1);
    fs::remove_file(rig.bench.path("gate")).unwrap();
    end(sweep).expect(0);
    let results = by_seed(&rig.bench.tidelock("results store --json"));
    compare_with_plain_runs(&rig.bench, "s.yaml", &results);
}

#[test]
fn a_sweep_does_not_detach_before_it_knows_that_the_files_are_its_own() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/conf"));
    let sweep = |arguments| {
        fs::remove_dir_all(rig.bench.path(Bench::CACHE)).ok();
        end(rig.sweep(arguments))
    };
    rig.bench.write("conf", "old");
    sweep("1 --detach").expect(0);
    sweep("1..2 --detach").expect(0);
    // It is the same if the layer's run gives no result on this machine.
    let path = &rig.bench.files("store/inputs")[0];
    let text = fs::read_to_string(path).unwrap();
    let layer = text.lines().next().unwrap().replacen("[1]", "[]", 1);
    fs::write(path, format!("{layer}\n\"{}\"\n", blake3::hash(layer.as_bytes()))).unwrap();
    rig.bench.write("conf", "new");
    sweep("1..3 --detach").expect(2).says("/scenario/conf was");
    // No run here says anything of this file.
    let layer = layer.replace("/scenario/conf", "/scenario/other");
    fs::write(path, format!("{layer}\n\"{}\"\n", blake3::hash(layer.as_bytes()))).unwrap();
    sweep("1..3 --detach").expect(2).says("leave out --detach");
}

#[test]
fn a_damaged_order_is_named_until_a_sweep_has_seen_to_all_seeds() {
    let mut rig = Rig::start();
    end(rig.sweep("1..4 --detach")).expect(0);
    fs::write(&rig.bench.files("store/orders")[0], "{}").unwrap();
    rig.replace_queue();
    rig.bench.tidelock("verify store").expect(1).says("orders/");
    let worker = rig.worker("one", "");
    hear(&worker, "may not finish its seeds");
    end(rig.sweep("1..2")).expect(0);
    rig.bench.tidelock("verify store").expect(1).says("orders/");
    end(rig.sweep("1..4")).expect(0);
    rig.bench.tidelock("verify store").expect(0);
}

#[test]
fn a_machine_that_is_sick_in_an_unknown_way_sets_no_seed_aside_for_good() {
    let rig = Rig::start();
    let sick = rig.worker("sick", "kill -KILL $$");
    end(rig.sweep("1..3")).expect(4);
    drop(sick);
    let _worker = rig.worker("well", "");
    end(rig.sweep("1..3")).expect(0).says("3 passed");
}

#[test]
fn a_cache_that_is_cleaned_is_filled_again() {
    let rig = Rig::start();
    // The run's process has the files in memory, so it must go too.
    let clean = r#"mkdir "$BENCH/once" && rm -r "$BENCH"/.tidelock-one && kill -KILL $PPID; true"#;
    let _worker = rig.worker("one", clean);
    end(rig.sweep("1..4")).expect(0).says("4 passed");
}

#[test]
fn a_damaged_input_that_workers_need_ends_the_sweep_by_its_name() {
    let rig = Rig::start();
    rig.bench.tidelock(&format!("{SWEEP} 1")).expect(0);
    rot(&rig.bench, "store/contents");
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..2")).expect(1).says("doesn't match its checksum").says("--verify");
    end(rig.sweep("1..2 --verify")).expect(0);
}

#[test]
fn a_worker_gives_a_store_no_file_that_it_has_from_another() {
    let rig = Rig::with(hooked_bench("/bin/cat", "/scenario/key"));
    rig.bench.write("key", "secret");
    let worker = rig.worker("one", "");
    end(rig.sweep("1..4")).expect(0);
    drop(worker);
    // Somebody else's store, which knows only the hash.
    let key = format!("store/contents/{}", tidelock_inputs::Hash::of(b"secret"));
    fs::remove_file(rig.bench.path(key)).unwrap();
    let _worker = rig.worker("one", "");
    end(rig.sweep("1..8")).expect(4).says("is missing from the store");
    assert_eq!(rig.finished(), 4);
}

#[test]
fn a_machine_that_lacks_the_checkers_interpreter_gives_no_verdict_and_needs_no_retry() {
    let rig = Rig::start();
    let bare = rig.worker("bare", "env no-such-interpreter");
    end(rig.sweep("1..2")).expect(4).says("could not be started");
    drop(bare);
    // It doesn't try every seed.
    let bare = rig.worker("bare", "env no-such-interpreter");
    end(rig.sweep("1..200")).expect(4).says("can't run seeds on any machine");
    drop(bare);
    let _worker = rig.worker("well", "");
    end(rig.sweep("1..6")).expect(0).says("6 passed");
}

#[test]
fn a_detached_sweep_whose_only_worker_is_unfit_is_finished_by_one_that_comes_later() {
    let rig = Rig::start();
    let bare = rig.worker("bare", "exit 127");
    end(rig.sweep("1..2 --detach")).expect(0);
    hear(&bare, "set aside");
    let _worker = rig.worker("well", "");
    eventually("both results", || rig.finished() == 2);
}

#[test]
fn a_sick_worker_leaves_its_seeds_to_one_that_is_busy() {
    let rig = Rig::start();
    rig.bench.write("gate", "");
    let (_well, mut sweep) = (rig.worker("well", HOLD), rig.sweep("1..5"));
    eventually("the first worker is busy", || rig.bench.path("held").exists());
    let sick = rig.worker("sick", "kill -KILL $$");
    eventually("three failures", || log(&sick).matches("no result").count() >= 3);
    sweep.check().unwrap();
    fs::remove_file(rig.bench.path("gate")).unwrap();
    end(sweep).expect(0).says("5 passed");
}

#[test]
fn a_seed_outlasts_any_number_of_workers_that_would_have_died_of_any_seed() {
    let rig = Rig::start();
    let sweep = rig.sweep("1..2");
    for _ in 0..7 {
        let mut worker = rig.worker("doomed", KILL_WORKER);
        eventually("its end", || worker.check().is_err() || log(&worker).contains("set aside"));
    }
    let _worker = rig.worker("well", "");
    end(sweep).expect(0).says("2 passed");
}

#[test]
fn a_seed_that_takes_the_queue_down_with_each_worker_is_set_aside() {
    let mut rig = Rig::start();
    let mut sweep = rig.sweep("1..4");
    for deaths in 0.. {
        assert!(deaths < 10, "the seed goes on killing");
        let mut worker = rig.worker("one", &format!("[ $TIDELOCK_SEED != 2 ] || {KILL_WORKER}"));
        eventually("an end", || worker.check().is_err() || sweep.check().is_err());
        if sweep.check().is_err() {
            break;
        }
        rig.replace_queue();
    }
    end(sweep).expect(4).says("workers died or stalled").says("3 passed");
}

#[test]
fn workers_build_the_queue_of_a_detached_sweep_again_but_not_of_one_that_was_stopped() {
    let mut rig = Rig::start();
    let stopped = rig.sweep("1001..2000 --stop-at-first-failure");
    let worker = rig.worker("one", "false");
    end(stopped).expect(1);
    drop(worker);
    let before = rig.finished();

    end(rig.sweep("1..20 --detach")).expect(0);
    rig.replace_queue();
    let _worker = rig.worker("one", "");
    eventually("the orders are carried out", || {
        rig.bench.tidelock("collect store").expect(0);
        rig.finished() >= before + 20 && rig.bench.files("store/orders").is_empty()
    });
    assert_eq!(rig.finished(), before + 20);
}

#[test]
fn a_hunt_that_ends_leaves_the_jobs_of_a_detached_sweep() {
    let rig = Rig::start();
    rig.bench.write("gate", "");
    rig.bench.tidelock("sweep s.yaml --chaos --store store --seeds 500").expect(0);
    // The hunt's first seed fails once the sweep's jobs are queued behind it, and those are held.
    let hook = format!("{HOLD}; [ $TIDELOCK_SEED != 1 ] || {{ touch $BENCH/gate; false; }}");
    let _worker = rig.worker("one", &hook);
    let hunt = rig.spawn("hunt", "hunt s.yaml --store store --jobs 1", "");
    eventually("the hunt's first seed is held", || rig.bench.path("held").exists());
    // No worker would build the queue again within this lease.
    let detach = "sweep s.yaml --chaos --store store --detach --lease 1h --seeds 501..505";
    end(rig.spawn("sweep", detach, "")).expect(0);
    fs::remove_file(rig.bench.path("gate")).unwrap();
    end(hunt).expect(1);
    fs::remove_file(rig.bench.path("gate")).unwrap();
    let is_done = || by_seed(&rig.bench.tidelock("results store --json")).range(500..).count() == 6;
    eventually("the sweep's last result", is_done);
}

#[test]
fn a_late_result_that_disagrees_is_in_the_verdict() {
    let rig = Rig::start();
    rig.bench.write("gate", "");
    let _worker = rig.worker("one", &format!("[ $TIDELOCK_SEED != 3 ] || {HOLD}"));
    end(rig.sweep("1")).expect(0);
    rig.bench.copy("store", "elsewhere");
    let sweep = rig.sweep("1..3");
    eventually("the last seed is held", || rig.bench.path("held").exists());

    // This is what a worker would store that stalled in seed 2, and has woken.
    let mut late = rig.bench.command("sweep s.yaml --seeds 2 --store elsewhere".split(' '));
    execute(late.env("HOOK", "false")).expect(1);
    for file in rig.bench.files("elsewhere/seeds/2") {
        fs::copy(&file, rig.bench.path("store/seeds/2").join(file.file_name().unwrap())).unwrap();
    }
    fs::remove_file(rig.bench.path("gate")).unwrap();
    end(sweep).expect(1).says("NONDETERMINISTIC");
}

#[test]
fn idle_connections_to_the_metrics_port_take_few_descriptors() {
    let rig = Rig::start();
    let metrics = format!("{}:{METRICS_PORT}", rig.address);
    let worker = rig.spawn("one", &format!("worker --store store --metrics {metrics}"), "");
    hear(&worker, "waiting for a sweep");
    let _idle = Vec::from_iter((0..300).map(|_| TcpStream::connect(&metrics).unwrap()));
    let mut scrape = Command::new("curl");
    scrape.args(["--noproxy", "*", &format!("http://{metrics}/metrics")]);
    execute(&mut scrape).expect(0).says("tidelock_jobs 0");
    assert!(fs::read_dir(format!("/proc/{}/fd", worker.child.id())).unwrap().count() < 100);
}
