//! A run leaves a processor that it finds shared, for one that is idle.

use std::fs;
use std::process::{Child, Command, Stdio};

use rustix::thread::{CpuSet, sched_getaffinity};
use tidelock_tests::{Bench, alone, binary, eventually};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Returns the processor of the process's worker, once that is pinned.
fn processor_of_worker(Running(run): &Running) -> Option<usize> {
    let threads = fs::read_dir(format!("/proc/{}/task", run.id())).ok()?.flatten();
    let mut all =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    let status = all.find(|status| status.starts_with("Name:\tworker\n"))?;
    status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:\t"))?.parse().ok()
}

/// The run is shown a `/proc/stat` in which every processor keeps idling, since the other tests leave none that does.
#[test]
fn a_worker_moves_away_from_a_stranger_on_its_processor() {
    let allowed = sched_getaffinity(None).unwrap();
    if allowed.count() < 2 {
        return;
    }
    let bench = Bench::default();
    let show_idleness = |ticks: u64| {
        let lines = (0..CpuSet::MAX_CPU).map(|cpu| format!("cpu{cpu} 0 0 0 {ticks:020} 0\n"));
        let file = fs::OpenOptions::new().write(true).open(bench.path("stat"));
        std::io::Write::write_all(&mut file.unwrap(), String::from_iter(lines).as_bytes()).unwrap();
    };
    bench.write("stat", "");
    let one_long_turn = alone("python3", "-Ic 'sum(range(1 << 60))'")
        .replace("{ processes", "{ execution: native, processes")
        .replace("10 min", "10 min, cpu_budget: 1h");
    let short_turns = "general: { stop_time: 1000h }
hosts:
  a: { processes: [{ path: busybox, args: ping -q -i 0.01 b }], user: root }
  b: { processes: [{ path: busybox, args: ping -q -i 0.01 a }], user: root }";
    for (name, scenario) in [("long", one_long_turn.as_str()), ("short", short_turns)] {
        bench.write("scenario.yaml", scenario);
        let script = format!(
            "mount --bind stat /proc/stat && exec {} run scenario.yaml --workers 1 --out {name}",
            binary("tidelock").display()
        );
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "--net", "sh", "-c", &script]);
        unshare.current_dir(bench.path("")).env("XDG_CACHE_HOME", bench.path(Bench::CACHE));
        let run = Running(unshare.stderr(Stdio::null()).spawn().unwrap());
        let mut first = None;
        eventually("the worker is pinned", || {
            first = processor_of_worker(&run);
            first.is_some()
        });
        let mut taskset = Command::new("taskset");
        taskset.args(["-c", &first.unwrap().to_string(), "sh", "-c", "while :; do :; done"]);
        let (_stranger, mut ticks) = (Running(taskset.spawn().unwrap()), 0);
        eventually("the worker has moved", || {
            ticks += 1000;
            show_idleness(ticks);
            processor_of_worker(&run).is_some_and(|cpu| Some(cpu) != first && allowed.is_set(cpu))
        });
    }
}
