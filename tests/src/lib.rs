//! Tests of the whole use the built binary, as a user would. This is what they have in common.

pub mod aged_fleet;
pub mod bucket;
pub mod cgroup;
pub mod circumstances;
pub mod contract;
pub mod fleet;
pub mod forgery;
pub mod fuzzers;
pub mod images;
pub mod imports;
pub mod journals;
pub mod loop_disk;
pub mod markdown;
mod metering;
pub mod networks;
pub mod ourselves;
mod python;
pub mod samples;
pub mod services;
pub mod spinners;
pub mod sweeps;

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Once, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tempfile::TempDir;
pub use tidelock_workspace::{cargo, debians_kernel, root};

/// A program of the workspace, or with no name the folder of `tidelock`. The first call builds it: `tidelock`
/// as `cargo build` does, with the quick shim, and Driftnet's programs as a release.
///
/// `TIDELOCK_BINARY` names another `tidelock`, such as the release, or an older build on which a new test must
/// fail. `TIDELOCK_BUILT` says that all is built already.
pub fn binary(name: &str) -> PathBuf {
    static TIDELOCK: Once = Once::new();
    static DRIFTNET: Once = Once::new();
    let target = root().join("target");
    let build = |once: &Once, arguments: &str| {
        if std::env::var_os("TIDELOCK_BUILT").is_none() {
            once.call_once(|| _ = execute(cargo(arguments).arg(&target)).expect(0));
        }
    };
    if name.starts_with("driftnet") {
        build(&DRIFTNET, "build --quiet --release --package driftnet --target-dir");
        return target.join("release").join(name);
    }
    let tidelock = std::env::var_os("TIDELOCK_BINARY").map(PathBuf::from).unwrap_or_else(|| {
        build(&TIDELOCK, "build --quiet --package tidelock --target-dir");
        target.join("debug/tidelock")
    });
    if name.is_empty() { tidelock.with_file_name("") } else { tidelock }
}

/// The names of the folders in `examples/` that have a `scenario.yaml`.
pub fn examples() -> Vec<String> {
    let folders = fs::read_dir(root().join("examples")).expect("the examples' folder");
    let mut folders: Vec<_> = folders.map(|entry| entry.expect("an entry")).collect();
    folders.retain(|folder| folder.path().join("scenario.yaml").exists());
    folders.sort_by_key(fs::DirEntry::file_name);
    folders.iter().map(|folder| folder.file_name().to_string_lossy().into_owned()).collect()
}

/// The text of one of Driftnet's scenarios, which finds its programs from any folder.
pub fn driftnet(name: &str) -> String {
    let text = fs::read_to_string(root().join("examples/driftnet").join(name)).expect("a scenario");
    let programs = binary("driftnet-relay").with_file_name("");
    text.replace("../../target/release/", &programs.to_string_lossy())
}

/// `text` with each old part, which it must have, replaced by the new.
#[track_caller]
pub fn edited(text: &str, changes: &[(&str, &str)]) -> String {
    let mut text = text.to_owned();
    for (old, new) in changes {
        assert!(text.contains(old), "there is no `{old}` in:\n{text}");
        text = text.replace(old, new);
    }
    text
}

/// How a command ended.
#[derive(Debug)]
pub struct Ended {
    /// `None` after a signal.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ended {
    /// Returns the first line that the page has written to Chromium's console. Chromium's own pages log too, as when the machine is slow.
    pub fn page_complaint(&self) -> Option<&str> {
        self.stderr
            .lines()
            .find(|line| line.contains(":CONSOLE") && !line.contains("source: chrome://"))
    }

    #[track_caller]
    pub fn expect(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "\n{}{}", self.stdout, self.stderr);
        self
    }

    #[track_caller]
    pub fn says(self, text: &str) -> Self {
        let said = format!("{}{}", self.stdout, self.stderr);
        assert!(said.contains(text), "expected {text:?} in:\n{said}");
        self
    }
}

impl From<std::process::Output> for Ended {
    fn from(output: std::process::Output) -> Self {
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        // Whether there are lines of progress depends on the machine's load.
        let stderr = text(&output.stderr);
        let stderr = stderr.split_inclusive('\n').filter(|line| !line.starts_with("progress: ["));
        Self { code: output.status.code(), stdout: text(&output.stdout), stderr: stderr.collect() }
    }
}

/// The time limit is there only so that a hang ends.
#[track_caller]
pub fn execute(command: &mut Command) -> Ended {
    execute_within(Duration::from_mins(30), command)
}

/// Panics if the command hasn't ended and closed its outputs within `limit`.
#[track_caller]
pub fn execute_within(limit: Duration, command: &mut Command) -> Ended {
    // Only a test that has started a registry lets `import` pull.
    if command.get_envs().all(|(name, _)| name != "TIDELOCK_PULL") {
        command.env("TIDELOCK_PULL", "never");
    }
    let child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let child = child.unwrap_or_else(|error| panic!("can't run {command:?}: {error}"));
    // Unlike an id, this can't come to mean another process.
    let process = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).expect("a child");
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(child.wait_with_output()));
    let Ok(output) = receiver.recv_timeout(limit) else {
        pidfd_send_signal(process, Signal::KILL).ok();
        panic!("this took more than {limit:?}: {command:?}");
    };
    output.expect("its outputs can be read").into()
}

/// A temporary folder to hold a scenario, its programs and its runs.
pub struct Bench(TempDir);

impl Default for Bench {
    fn default() -> Self {
        Self(
            tempfile::Builder::new()
                .prefix("tidelock-test-")
                .tempdir()
                .expect("a temporary folder"),
        )
    }
}

impl Bench {
    /// A copy of an example, built.
    pub fn with_example(name: &str) -> Self {
        let (bench, example) = (Self::default(), root().join("examples").join(name));
        execute(Command::new("cp").arg("-R").arg(example.join(".")).arg(bench.path(""))).expect(0);
        if bench.path("build").exists() {
            // Copies of a crate leave their binaries at one path.
            let turn = fs::File::open(&example).expect("it was copied");
            if example.join("Cargo.toml").exists() {
                turn.lock().expect("a folder can be locked");
            }
            let mut build = Command::new(bench.path("build"));
            build
                .env("CARGO_TARGET_DIR", root().join("target/examples"))
                .env("EXAMPLE_SOURCE", example);
            execute(build.current_dir(bench.path(""))).expect(0);
        }
        bench
    }

    /// Holds `tests/programs/NAME.c`, built.
    pub fn with_program(name: &str) -> Self {
        let bench = Self::default();
        bench.compile(&format!("programs/{name}.c"), &[]);
        bench
    }

    /// Holds the programs of `tests/programs/spinners`, built.
    pub fn with_spinners() -> Self {
        let (bench, sources) = (Self::default(), root().join("tests/programs/spinners"));
        let build = |command: &mut Command| execute(command.current_dir(&sources)).expect(0);
        build(Command::new("cp").args(["spin.py", "spin.js"]).arg(bench.path("")));
        build(Command::new("javac").args(["Spin.java", "-d"]).arg(bench.path("")));
        build(Command::new("go").args(["build", "-o"]).arg(bench.path("spin")).arg("spin.go"));
        bench
    }

    /// Leaves the folder behind, for somebody to look at.
    pub fn keep(self) -> PathBuf {
        self.0.keep()
    }

    /// Stands for the user's cache. Guests see no name that starts like this.
    pub const CACHE: &str = ".tidelock-cache";

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.path(name);
        fs::create_dir_all(path.parent().expect("it is in the folder"))
            .expect("the folder is writable");
        fs::write(path, contents).expect("the folder is writable");
    }

    /// All that is directly in the folder, apart from the cache.
    pub fn entries(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path("")).expect("the folder is there");
        let paths = entries.map(|entry| entry.expect("an entry").path());
        paths.filter(|path| !path.ends_with(Self::CACHE)).collect()
    }

    /// The regular files at or below `name`, in order.
    pub fn files(&self, name: &str) -> Vec<PathBuf> {
        let entries = walkdir::WalkDir::new(self.path(name)).sort_by_file_name().into_iter();
        entries.flatten().filter(|it| it.file_type().is_file()).map(|it| it.into_path()).collect()
    }

    /// Replaces `to` with a copy of `from`.
    pub fn copy(&self, from: &str, to: &str) {
        fs::remove_dir_all(self.path(to)).ok();
        execute(Command::new("cp").arg("-a").args([self.path(from), self.path(to)])).expect(0);
    }

    /// Builds a C program, given relative to `tests/`, under the name of its file.
    pub fn compile(&self, source: &str, flags: &[&str]) {
        let source = root().join("tests").join(source);
        let program = self.path(source.file_stem().expect("a file"));
        let mut compiler = Command::new("cc");
        compiler
            .args(["-O1", "-g", "-pthread", "-D_GNU_SOURCE", "-I"])
            .arg(root().join("tests/guests"));
        execute(compiler.arg(source).arg("-o").arg(program).args(flags).arg("-lm")).expect(0);
    }

    /// `tidelock`, to be run in this folder.
    pub fn command(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = Command::new(binary("tidelock"));
        command
            .args(arguments)
            .current_dir(self.0.path())
            .env("XDG_STATE_HOME", self.path(Self::CACHE).join("state"))
            .env("XDG_CACHE_HOME", self.path(Self::CACHE));
        command
    }

    /// Runs `tidelock` with arguments that are separated by spaces.
    pub fn tidelock(&self, arguments: &str) -> Ended {
        execute(&mut self.command(arguments.split_whitespace()))
    }

    /// The same, where some of the machine's files have other contents.
    pub fn tidelock_with_fakes(&self, fakes: &[(&str, &str)], arguments: &str) -> Ended {
        let mut script = String::new();
        for (index, (path, contents)) in fakes.iter().enumerate() {
            self.write(&format!("fake{index}"), contents);
            script += &format!("mount --bind fake{index} {path} && ");
        }
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c"]).current_dir(self.0.path());
        execute(command.arg(format!(r#"{script} "$0" {arguments}"#)).arg(binary("tidelock")))
    }

    /// Runs a scenario's text into the folder `out`, with further `options`.
    pub fn run(&self, scenario: &str, out: &str, options: &str) -> Ended {
        self.write("scenario.yaml", scenario);
        self.tidelock(&format!("run scenario.yaml --out {out} {options}"))
    }

    pub fn json(&self, name: &str) -> serde_json::Value {
        let bytes = fs::read(self.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"));
        serde_json::from_slice(&bytes).expect("JSON")
    }

    pub fn digest(&self, run: &str) -> String {
        self.json(&format!("{run}/manifest.json"))["digest"].as_str().expect("a digest").into()
    }

    /// All that a host's processes wrote to `stream`, which is `stdout` or `stderr`.
    pub fn output(&self, run: &str, host: &str, stream: &str) -> String {
        let files = fs::read_dir(self.path(run).join("hosts").join(host)).into_iter().flatten();
        let mut paths: Vec<_> = files.map(|entry| entry.expect("an entry").path()).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == stream));
        paths.sort();
        let bytes =
            paths.iter().flat_map(|path| fs::read(path).expect("a file")).collect::<Vec<_>>();
        String::from_utf8_lossy(&bytes).into_owned()
    }
}

/// A line for the scenario of a program that has its children crash on purpose.
pub const MAY_CRASH: &str = "host_option_defaults: { allow: [{ crash: true }] }\n";

/// The same scenario, in which a host's processes are counted unless it says otherwise.
pub fn counted(scenario: &str) -> String {
    with_execution(scenario, "counted")
}

/// The same, in which they are never counted.
pub fn native(scenario: &str) -> String {
    with_execution(scenario, "native")
}

fn with_execution(scenario: &str, execution: &str) -> String {
    const KEY: &str = "host_option_defaults:";
    match scenario.split_once(KEY) {
        None => format!("{scenario}\n{KEY} {{ execution: {execution} }}\n"),
        Some((before, after)) => match after.trim_start_matches(' ').strip_prefix('{') {
            Some(after) => format!("{before}{KEY} {{ execution: {execution},{after}"),
            None => format!("{before}{KEY}\n  execution: {execution}{after}"),
        },
    }
}

/// A scenario with one host, called `host`, that runs one program.
pub fn alone(program: &str, arguments: &str) -> String {
    format!(
        "general: {{ stop_time: 10 min }}\n\
         hosts: {{ host: {{ processes: [{{ path: {program:?}, args: {arguments:?} }}] }} }}\n"
    )
}

/// Waits for something that must happen. The limit is there only so that a failure ends.
#[track_caller]
pub fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(300);
    while !has_happened() {
        assert!(Instant::now() < give_up, "it never happened: {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

#[test]
#[should_panic = "this took more than 10ms"]
fn a_command_that_hangs_fails_its_test() {
    execute_within(Duration::from_millis(10), Command::new("sleep").arg("600"));
}
