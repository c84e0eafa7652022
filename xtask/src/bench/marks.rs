//! Times a stretch in the middle of a run, from outside and with any version of Tidelock.
//!
//! No guest can see real time, but the engine opens a real file when a guest first reads it. So one
//! more host reads a file at each end of the stretch, and we watch for that.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rustix::fs::inotify::{self, CreateFlags, Reader, WatchFlags};
use rustix::process::{Pid, Signal, kill_process};

use super::processes;

/// In the scenario's folder.
pub const FILES: [&str; 2] = ["first-mark", "second-mark"];

pub struct Stretch {
    pub wall_s: f64,
    pub cpu_s: f64,
}

pub fn time(run: &mut Command, folder: &Path) -> Result<Stretch> {
    let [first, second] = FILES.map(|name| watch(&folder.join(name)));
    let (first, second, mut engine) = (first?, second?, run.spawn()?);
    wait_for(&first, &mut engine)?;
    let cpu_before_s = cpu_s(&engine)?;
    let start = Instant::now();
    wait_for(&second, &mut engine)?;
    let wall_s = start.elapsed().as_secs_f64();
    let cpu_s = cpu_s(&engine)? - cpu_before_s;
    finish(engine)?;
    Ok(Stretch { wall_s, cpu_s })
}

/// The wall time from the command's start until the first mark, and until its end.
pub fn time_from_start(run: &mut Command, folder: &Path) -> Result<[f64; 2]> {
    let (first, start) = (watch(&folder.join(FILES[0]))?, Instant::now());
    let mut engine = run.spawn()?;
    wait_for(&first, &mut engine)?;
    let until_mark_s = start.elapsed().as_secs_f64();
    finish(engine)?;
    Ok([until_mark_s, start.elapsed().as_secs_f64()])
}

fn finish(mut engine: Child) -> Result<()> {
    let status = engine.wait()?;
    ensure!(status.success(), "the run ended with {status}");
    Ok(())
}

fn watch(file: &Path) -> Result<OwnedFd> {
    std::fs::write(file, "mark")?;
    let watcher = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    inotify::add_watch(&watcher, file, WatchFlags::ACCESS)?;
    Ok(watcher)
}

fn wait_for(watcher: &OwnedFd, engine: &mut Child) -> Result<()> {
    while Reader::new(watcher, &mut [MaybeUninit::uninit(); 256]).next().is_err() {
        if let Some(status) = engine.try_wait()? {
            bail!("the run ended before its mark, with {status}");
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

/// Adding up thousands of processes takes a while, for which the run stands still.
fn cpu_s(engine: &Child) -> Result<f64> {
    kill_process(Pid::from_child(engine), Signal::STOP)?;
    let cpu_s = processes::cpu_s(engine.id());
    kill_process(Pid::from_child(engine), Signal::CONT)?;
    cpu_s
}
