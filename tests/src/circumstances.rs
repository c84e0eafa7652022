//! Ways to run one scenario that must not change its digest.

use std::fs::{self, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::process::{Pid, PidfdFlags, Signal, getuid, pidfd_open, pidfd_send_signal};
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::{Bench, Ended, binary, execute};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Twist {
    /// Commands for the shell that starts the simulator, in the scenario's folder.
    Shell(&'static str),
    /// A program that starts the simulator in its own place.
    Wrapper(&'static str),
    Options(&'static str),
    /// Where the run goes, from the scenario's folder.
    Out(&'static str),
    /// At most this many processors.
    Processors(usize),
    /// `nobody` in place of root, or else the root of a user namespace.
    OtherUser,
    /// The simulator and its guests are stopped and continued all the while.
    Stutter,
}

use Twist::*;

/// One of each group can be had at once. A wrapper comes after those that need more rights.
pub const TWISTS: &[&[Twist]] = &[
    &[Options("--workers 2"), Options("--workers 3"), Options("--workers 8")],
    &[Options("--strict-lockstep")],
    &[Options("--no-fast-path")],
    &[Options("--no-cpuid-faulting")],
    &[Options("--payloads")],
    &[Options("--pack")],
    &[Out("here"), Out("../a folder with a long name and spaces in it")],
    &[Shell("find . -exec touch -h -d 1999-12-31 {} +")],
    &[Shell("cd /"), Shell("cd ..")],
    &[Shell("umask 077"), Shell("umask 0")],
    &[Shell("ulimit -s hard"), Shell("ulimit -s 512")],
    &[
        Shell("ulimit -n 64"),
        Shell("ulimit -Sn 12 -Sv 4000000 -Sf 100000"),
        Shell("ulimit -l 0 -c 0 -i 0"),
    ],
    &[Shell("exec 0<&- 7</dev/null")],
    &[
        Wrapper("env -i PATH=/usr/bin:/bin"),
        Wrapper(
            "env HOME=/nowhere TZ=Asia/Kathmandu LC_ALL=C.UTF-8 LD_BIND_NOW=1 MALLOC_PERTURB_=7",
        ),
    ],
    &[Wrapper("env --ignore-signal"), Wrapper("env --block-signal")],
    &[Wrapper("setarch -R -L -X"), Wrapper("setarch linux32 -3")],
    &[Wrapper("nice -n 5")],
    &[Processors(1), Processors(3)],
    &[OtherUser, Wrapper("unshare --map-root-user --net --uts --time --boottime 86400000")],
    &[Stutter],
];

/// A run, in a folder of its own that lasts as long as this does.
pub struct Twisted {
    pub ended: Ended,
    pub bench: Bench,
    /// The run's folder, in `bench`.
    pub out: String,
}

impl Twisted {
    pub fn digest(&self) -> Option<String> {
        self.bench.path(&self.out).exists().then(|| self.bench.digest(&self.out))
    }
}

impl Bench {
    /// Runs `scenario.yaml` in a copy of this folder, by default on one worker.
    pub fn run_twisted(&self, seed: u64, twists: &[Twist]) -> Twisted {
        let bench = Bench::default();
        let folder = bench.path("copy");
        execute(Command::new("cp").arg("-R").arg(self.path("")).arg(&folder)).expect(0);
        // Another user may not be able to reach the original.
        execute(Command::new("cp").arg(simulator()).arg(bench.path("tidelock"))).expect(0);
        for path in [&folder, &bench.path("")] {
            fs::set_permissions(path, Permissions::from_mode(0o777)).expect("the folder is ours");
        }
        let (script, out) = script(&folder, seed, twists);
        let mut command = Command::new("bash");
        command.args(["-ec", &script]).current_dir(&folder).stdin(Stdio::null());
        let log = |name| fs::File::create(bench.path(name)).expect("the folder is writable");
        let mut child = command.stdout(log("stdout")).stderr(log("stderr")).spawn().expect("bash");
        if twists.contains(&Stutter) {
            stutter(&mut child);
        }
        let status = child.wait().expect("it is our child");
        let [stdout, stderr] =
            ["stdout", "stderr"].map(|name| fs::read(bench.path(name)).expect("it was created"));
        let ended = std::process::Output { status, stdout, stderr }.into();
        Twisted { ended, bench, out: format!("copy/{out}") }
    }
}

/// The binary without its debugging information, which is quicker to copy. It is held open with no
/// name, so that a later build doesn't change it and nothing is left behind.
fn simulator() -> String {
    static STRIPPED: OnceLock<fs::File> = OnceLock::new();
    let file = STRIPPED.get_or_init(|| {
        let bench = Bench::default();
        let stripped = bench.path("stripped");
        execute(Command::new("strip").arg("-o").arg(&stripped).arg(binary("tidelock"))).expect(0);
        fs::File::open(stripped).expect("it has just been written")
    });
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())
}

fn script(folder: &Path, seed: u64, twists: &[Twist]) -> (String, &'static str) {
    let (mut setup, mut wrappers, mut options) = (String::new(), String::new(), String::new());
    let mut out = "../run";
    for twist in twists {
        match *twist {
            Shell(commands) => setup += &format!("{commands}; "),
            Wrapper(wrapper) => wrappers += &format!("{wrapper} "),
            Options(more) => options += &format!(" {more}"),
            Out(path) => out = path,
            Processors(count) => wrappers += &format!("taskset -c {} ", processors(count, seed)),
            OtherUser if getuid().is_root() => {
                wrappers += "setpriv --reuid 65534 --regid 65534 --clear-groups ";
            }
            OtherUser => wrappers += "unshare --map-root-user ",
            Stutter => {}
        }
    }
    if !options.contains("--workers") {
        options += " --workers 1";
    }
    let folder = folder.display();
    let run = format!("run '{folder}/scenario.yaml' --seed {seed} --out '{folder}/{out}'{options}");
    (format!("{setup}exec {wrappers}'{folder}/../tidelock' {run}"), out)
}

fn processors(count: usize, seed: u64) -> String {
    let allowed = sched_getaffinity(None).expect("the processors can be listed");
    let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect();
    let chosen = allowed.iter().cycle().skip(seed as usize % allowed.len()).take(count);
    chosen.map(usize::to_string).collect::<Vec<_>>().join(",")
}

/// Until it ends, stops and continues the simulator, its guests, or both.
fn stutter(child: &mut Child) {
    let mut round = 0_u64;
    while child.try_wait().expect("it is our child").is_none() {
        round += 1;
        let guests = if round.is_multiple_of(3) { Vec::new() } else { children_of(child.id()) };
        let targets = guests.into_iter().take(16).chain((round % 3 != 1).then_some(child.id()));
        let open = |pid| pidfd_open(Pid::from_raw(pid as i32)?, PidfdFlags::empty()).ok();
        let targets: Vec<_> = targets.filter_map(open).collect();
        for (signal, pause_us) in [(Signal::STOP, 700), (Signal::CONT, 3000)] {
            for target in &targets {
                let _may_have_ended = pidfd_send_signal(target, signal);
            }
            std::thread::sleep(Duration::from_micros(pause_us * (1 + round % 5)));
        }
    }
}

/// The processes whose parent is one of `parent`'s threads.
pub fn children_of(parent: u32) -> Vec<u32> {
    let is_child = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.contains(&format!("PPid:\t{parent}\n"))
    };
    let all = fs::read_dir("/proc").expect("/proc");
    all.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
        .filter(is_child)
        .collect()
}
