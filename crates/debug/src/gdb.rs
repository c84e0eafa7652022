//! Starts gdb, which in turn starts `tidelock debug --serve` for each place that it goes to.

use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidelock_protocol::debug::encode;
use tidelock_runner::Alone;
use tidelock_untrusted::private::temporary_folder;

use crate::history::{self, Destination, History};
use crate::relay::Relay;
use crate::{Error, Moment, Result, SeekTarget, bookmark, shortcut, sysroot};

const COMMANDS: &str = include_str!("commands.gdb");
/// A program can hold a Python script for gdb, and many a `.gdbinit` lets any script run.
const DEFAULT_SAFE_PATH: &str = "set auto-load safe-path $debugdir:$datadir/auto-load";

/// `run` is where the original of `alone` is. `arguments` go to `gdb` after ours.
pub fn run_gdb(
    gdb: &Path,
    run: &Path,
    alone: &Alone,
    history: &History,
    seek_target: &SeekTarget,
    arguments: &[OsString],
    is_cancelled: &AtomicBool,
) -> Result<ExitStatus> {
    let destination = Destination::find(alone, history, seek_target)?;
    let cannot = |what| move |cause| Error::System { what, cause };
    // Guests see no name that starts like this.
    let folder = fs::canonicalize(std::env::temp_dir());
    let folder = folder.and_then(|it| temporary_folder(&it, ".tidelock-gdb-"));
    let folder = folder.map_err(cannot("make a folder for gdb"))?;
    let (root, script) = (sysroot::within(folder.path()), folder.path().join("commands"));
    sysroot::fill(folder.path(), alone.original, &alone.plan())?;
    fs::write(&script, COMMANDS).map_err(cannot("write gdb's commands"))?;
    let history_file = folder.path().join("history");
    fs::write(&history_file, encode(history)).map_err(cannot("write the host's history"))?;
    // In a script the path would end at a newline.
    let set_sysroot = OsString::from_iter(["set sysroot ".as_ref(), root.as_os_str()]);
    let sequel = folder.path().join("sequel");
    let name_sequel =
        OsString::from_iter(["alias tidelock-sequel = source ".as_ref(), sequel.as_os_str()]);

    let place = match seek_target.moment {
        Moment::Start => "--at=0".into(),
        Moment::Time(at) => format!("--at={at}"),
        Moment::Event(number) => format!("--event={number}"),
    };
    let pid = destination.life.process.to_string();
    let mut command = Command::new(gdb);
    // A wrapper such as rust-gdb has added to the safe path by then, for scripts of its own.
    if gdb.ends_with("gdb") {
        command.args(["-iex", DEFAULT_SAFE_PATH]);
    }
    command.args(["--quiet", "-ex"]).arg(set_sysroot).arg("-x").arg(script);
    command.arg("-ex").arg(name_sequel).env(shortcut::VARIABLE, sequel);
    command.arg("-ex").arg(format!("tidelock-connect {place} --process=\"$TIDELOCK_PROCESS\""));
    command.args(arguments);
    command
        .env("TIDELOCK", std::env::current_exe().map_err(cannot("find this program"))?)
        .env("TIDELOCK_RUN", std::path::absolute(run).map_err(cannot("find the run"))?)
        .env(bookmark::VARIABLE, folder.path().join("bookmark"))
        .env(history::VARIABLE, history_file)
        .env("TIDELOCK_HOST", alone.name())
        .env("TIDELOCK_PROCESS", seek_target.process.as_ref().unwrap_or(&pid));
    let mut relay =
        Relay::attach(&mut command, folder.path()).map_err(cannot("relay gdb's output"))?;
    let mut gdb = command.spawn().map_err(cannot("start gdb"))?;
    loop {
        if let Some(status) = gdb.try_wait().map_err(cannot("wait for gdb"))? {
            if !is_cancelled.load(Ordering::Relaxed) {
                relay.finish();
            }
            return Ok(status);
        }
        relay.attend(&gdb);
        if is_cancelled.load(Ordering::Relaxed) {
            gdb.kill().map_err(cannot("end gdb"))?;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}
