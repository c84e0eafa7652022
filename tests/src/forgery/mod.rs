//! A fuzzer of every command that reads a run, a bundle, a store, an image or a Compose file.
//!
//! A case forges one of those, and gives it to the real binary beside a victim's `home`. Any exit
//! status of ours is fine. A panic, a hang, much memory, a raw control character, and any use of
//! `home` or write outside the output are not.

mod ledger;
mod members;
mod mutate;

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use fastrand::Rng;

use self::ledger::StoreApart;
use self::members::MAX_DOCUMENT_BYTES;
pub use self::members::Members;
pub use self::mutate::BOMB;
use self::mutate::pick;
use crate::{Bench, Ended, execute, samples};

/// A bomb unpacks to more than twice this.
const MAX_RESIDENT_KIB: u64 = 400 << 10;
/// Only so that a hang ends.
const PATIENCE: &str = "5m";
const SECRET: &str = "the victim's secret";

/// Packets, output, a file, a link and failures, so that each reader has work to do.
const SCENARIO: &str = r#"
general: { stop_time: 3s }
hosts:
  a: { processes: [{ path: /bin/bash, args: [-c, "echo hi > /dev/udp/b/9; echo > /dev/tcp/b/9; echo x > f; ln -s f l; exit 3"] }] }
  b: { processes: [{ path: /bin/sleep, args: "9", expected_final_state: running }] }
checks: [{ name: greets, must_print: hello }]
"#;
const IN_IMAGE: &str = "
general: { stop_time: 1s, root: input }
hosts: { a: { processes: [{ path: /busybox, args: grep -r x /a /home }] } }
";

const RUN_READERS: &[&str] = &[
    "verify input",
    "report input --out out/page",
    "diff input input",
    "trace syscalls input",
    "trace packets input --json",
    "trace packets input --pcap out/capture",
    "trace output input",
    "trace faults input",
    "trace scenario input",
    "trace perfetto input --out out/perfetto",
    "trace syscalls input --host a --replay",
    "replay input --out out/run",
    "replay input --host a",
    "bundle input --out out/bundle",
];
/// So many of those, from the first on, need none of the run's inputs.
const TRACE_READERS: usize = 10;
const IMPORTERS: &[&str] = &[
    "import project/compose.yaml --image a:1=input --out out/scenario.yaml",
    "run out/scenario.yaml --out out/run",
];
const BUNDLE_READERS: &[&str] = &["replay input --out out/run", "replay input --host b"];
const STORE_READERS: &[&str] = &[
    "results input --all",
    "verify input",
    "report input --out out/page",
    "fetch input --seed 1 --out out/run --bundle out/bundle",
    "sweep --store input --seeds 1..2 --jobs 1 --verify",
    "collect input",
];

/// Those that don't write.
const OLD_STORE_READERS: &[&str] = STORE_READERS.split_at(4).0;

/// What forgeries are made from.
pub struct Originals {
    tidelock: PathBuf,
    run: Members,
    bundle: Members,
    store: StoreApart,
    busybox: Vec<u8>,
    /// The run's scenario is here.
    _bench: Bench,
}

impl Originals {
    pub fn new(tidelock: PathBuf) -> Self {
        let bench = Bench::default();
        bench.write("s/scenario.yaml", SCENARIO);
        let script = r#""$0" run s/scenario.yaml --payloads --out run; "$0" bundle run || exit
            "$0" sweep s/scenario.yaml --seeds 1 --store store; "$0" verify store || exit
            rm -r store/cache; mkdir bundle; tar -C bundle -xf run.bundle"#;
        let mut shell = Command::new("sh");
        execute(shell.args(["-c", script]).arg(&tidelock).current_dir(bench.path(""))).expect(0);
        let [run, bundle, store] =
            ["run", "bundle", "store"].map(|it| Members::of_folder(&bench.path(it)));
        let store = StoreApart::new(&bench.store("store"), store);
        let busybox = fs::read("/bin/busybox").expect("busybox-static is installed");
        Self { tidelock, run, bundle, store, busybox, _bench: bench }
    }

    /// The exit status of each reader, or what went wrong with the case that `seed` gives.
    pub fn attack(&self, seed: u64) -> Result<Vec<i32>, String> {
        self.try_case(seed, |random, bench| self.forge(random, bench))
    }

    /// The same, with a run or a bundle that an earlier release made.
    pub fn attack_with_old_format(&self, seed: u64) -> Result<Vec<i32>, String> {
        self.try_case(seed, forge_sample)
    }

    /// The same, with a store in the layout that had no ledger.
    pub fn attack_with_old_store(&self, seed: u64) -> Result<Vec<i32>, String> {
        self.try_case(seed, |random, bench| {
            let mut store = Members::of_folder(&Bench::with_sample(4).path("stores/sweep"));
            store.0.retain(|name, _| !name.starts_with("cache/"));
            spoil(random, bench, &store, |store| store, OLD_STORE_READERS)
        })
    }

    fn try_case(
        &self,
        seed: u64,
        forge: impl Fn(&mut Rng, &Bench) -> &'static [&'static str],
    ) -> Result<Vec<i32>, String> {
        let (bench, random) = (Bench::default(), &mut Rng::with_seed(seed));
        bench.write("home/key", SECRET);
        bench.write("image.yaml", IN_IMAGE);
        fs::create_dir(bench.path("out")).expect("a folder");
        let readers = forge(random, &bench);
        let victims = |bench: &Bench| {
            let mut files = bench.files("");
            let may_change =
                ["out", Bench::CACHE, if readers == STORE_READERS { "input" } else { "out" }];
            files.retain(|file| !may_change.iter().any(|it| file.starts_with(bench.path(it))));
            let stamp = |file: &Path| file.metadata().and_then(|it| it.modified()).ok();
            files.into_iter().map(|file| (stamp(&file), file)).collect::<Vec<_>>()
        };
        let before = victims(&bench);
        let statuses = readers.iter().map(|reader| {
            let status = self.read(&bench, reader).and_then(|status| match victims(&bench) {
                after if after == before => Ok(status),
                after => Err(format!("it wrote outside its output: {after:?}")),
            });
            status.map_err(|problem| format!("`tidelock {reader}`: {problem}"))
        });
        let statuses: Result<Vec<_>, _> = statuses.collect();
        statuses.map_err(|problem| format!("seed {seed}, in {}: {problem}", bench.keep().display()))
    }

    /// Makes `input`, and returns the commands that read it.
    fn forge(&self, random: &mut Rng, bench: &Bench) -> &'static [&'static str] {
        match random.u8(..10) {
            8 | 9 => {
                let (layout, compose) = mutate::project(random, &self.busybox);
                bench.write("project/compose.yaml", compose.to_string());
                match random.u8(..3) {
                    0 => bench.write("input", layout.to_tar()),
                    _ => layout.write_folder(&bench.path("input")),
                }
                if bench.path("input").is_dir() && random.u8(..4) == 0 {
                    plant(random, bench);
                }
                IMPORTERS
            }
            0 => {
                bench.write("input", mutate::image(random, &self.busybox));
                &["run image.yaml --out out/run"]
            }
            1 | 2 => {
                bench.write("input", forged(random, &self.bundle).to_tar());
                BUNDLE_READERS
            }
            3..6 => spoil(random, bench, &self.run, |run| run, RUN_READERS),
            _ => spoil(
                random,
                bench,
                &self.store.members,
                |members| self.store.joined(members),
                STORE_READERS,
            ),
        }
    }

    fn read(&self, bench: &Bench, arguments: &str) -> Result<i32, String> {
        let mut command = Command::new("/usr/bin/time");
        command.args(["--format=%M", "timeout", "--signal=KILL", PATIENCE]).arg(&self.tidelock);
        command.args(arguments.split(' ')).current_dir(bench.path(""));
        command.env("XDG_CACHE_HOME", bench.path(Bench::CACHE)).env("RAYON_NUM_THREADS", "2");
        let Ended { code, stdout, stderr } = execute(&mut command);
        let resident_kib = stderr.lines().last().and_then(|line| line.parse().ok());
        let said = stdout + &stderr;
        let is_control = |it: char| it.is_control() && !matches!(it, '\n' | '\t');
        let holds_secret = |file: &PathBuf| {
            let is_small = file.metadata().is_ok_and(|it| it.len() < MAX_DOCUMENT_BYTES as u64);
            is_small && fs::read(file).is_ok_and(|it| String::from_utf8_lossy(&it).contains(SECRET))
        };
        let problem = match code {
            _ if said.contains("panicked") => "it panicked",
            _ if resident_kib.is_none_or(|kib: u64| kib > MAX_RESIDENT_KIB) => {
                "it took much memory"
            }
            _ if said.contains(is_control) => "it printed a control character",
            _ if said.contains("\nFORGED LINE") => "it printed a forged line",
            _ if said.contains(SECRET) || bench.files("out").iter().any(holds_secret) => {
                "it leaked"
            }
            Some(status @ 0..=4) => return Ok(status),
            _ => "it crashed or hung",
        };
        Err(format!(
            "{problem}\n{}",
            &said[said.ceil_char_boundary(said.len().saturating_sub(1500))..]
        ))
    }
}

/// Makes `input` of a sample, and returns the commands that read it.
fn forge_sample(random: &mut Rng, bench: &Bench) -> &'static [&'static str] {
    let sample = Bench::with_sample(pick(random, &samples::released()));
    if random.u8(..6) == 0 {
        let bundle = File::open(sample.path("bundles/chaos")).expect("each sample has it");
        tar::Archive::new(bundle).unpack(sample.path("bundle")).expect("a bundle is a tar file");
        bench.write("input", forged(random, &Members::of_folder(&sample.path("bundle"))).to_tar());
        return BUNDLE_READERS;
    }
    let name = pick(random, &["runs/faults", "runs/chaos", "runs/ends", "runs/stop"]);
    let mut run = Members::of_folder(&sample.path(name));
    match random.u8(..3) {
        0 => run = forged(random, &run),
        _ => run.edit("trace/blocks", &mut |frame| mutate::late_byte(random, frame)),
    }
    run.write_folder(&bench.path("input"));
    &RUN_READERS[..TRACE_READERS]
}

fn forged(random: &mut Rng, original: &Members) -> Members {
    let mut members = original.clone();
    for _ in 0..pick(random, &[1, 1, 1, 2, 4]) {
        // A larger document has more in it to go wrong. Programs are for the patcher's own fuzzer.
        let weight = |bytes: &[u8]| match bytes.len() {
            0 | MAX_DOCUMENT_BYTES.. => 0,
            length => length.ilog2().saturating_sub(4).pow(2) as usize,
        };
        let names = members.0.iter().flat_map(|(name, bytes)| vec![name.clone(); weight(bytes)]);
        let name = pick(random, &names.collect::<Vec<_>>());
        if random.u8(..12) == 0 {
            members.replace(&name, BOMB.clone());
            break;
        }
        members.edit(&name, &mut |bytes| mutate::document(random, bytes));
    }
    members
}

/// Puts something that is no plain file in the place of one of the input's files or folders.
fn plant(random: &mut Rng, bench: &Bench) {
    let entries = walkdir::WalkDir::new(bench.path("input")).min_depth(1).sort_by_file_name();
    let paths: Vec<_> = entries.into_iter().flatten().map(|entry| entry.into_path()).collect();
    let path = pick(random, &paths);
    fs::rename(&path, bench.path("home/moved")).expect("it is ours");
    let planted = match random.u8(..7) {
        0 => execute(Command::new("mkfifo").arg(path)).code.map(drop),
        1 => File::create(path).and_then(|file| file.set_len(1 << 30)).ok(),
        2 => fs::create_dir(path).ok(),
        _ => symlink(
            bench.path(pick(random, &["home", "home/key", "home/moved", "/dev/zero"])),
            path,
        )
        .ok(),
    };
    planted.expect("the folder is writable");
}

/// Makes `input` of what `join` makes of the members, either forged or with something planted in it.
/// Returns `readers`.
fn spoil(
    random: &mut Rng,
    bench: &Bench,
    original: &Members,
    join: impl Fn(Members) -> Members,
    readers: &'static [&'static str],
) -> &'static [&'static str] {
    if random.u8(..5) > 0 {
        join(forged(random, original)).write_folder(&bench.path("input"));
    } else {
        join(original.clone()).write_folder(&bench.path("input"));
        plant(random, bench);
    }
    readers
}
