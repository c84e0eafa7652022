//! A thread that shows a command's progress and obeys Ctrl-C, whatever the command is busy with.
//!
//! Work that [heeds](heed) a signal gets a moment to end tidily. After that, or at once for any other
//! work, the attendant removes the drafts and ends the process. It waits longer only for a run that is
//! [to be kept](set_keeping).

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM};
use tidelock_untrusted::drafts;

use crate::error::{Error, Exit, Result};
use crate::output::{advise, is_quiet};

const TICK: Duration = Duration::from_millis(50);
const GRACE: Duration = Duration::from_millis(700);
/// A command that is quicker than this shows no progress.
pub const QUIET_TIME: Duration = Duration::from_secs(2);
const TERMINAL_PERIOD: Duration = Duration::from_millis(200);
/// In a log each line comes a quarter of the time so far after the last, within these bounds, if it has news.
const LOG_PERIODS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

static HEEDING: AtomicUsize = AtomicUsize::new(0);
static IS_KEEPING: AtomicBool = AtomicBool::new(false);
static IS_DISMISSED: AtomicBool = AtomicBool::new(false);
static STATUS: Mutex<Status> = Mutex::new(Status {
    started: None,
    report: None,
    logged: None,
    is_drawn: false,
    may_draw: true,
});

/// What some work says of itself.
#[derive(Clone, Default)]
pub struct Report {
    pub state: String,
    /// It changes with real time alone, so it is no reason for another line in a log.
    pub estimate: Option<String>,
    pub detail: Option<String>,
}

struct Status {
    started: Option<Instant>,
    report: Option<Report>,
    /// The state and the detail of the last line in a log.
    logged: Option<(String, Option<String>)>,
    /// Whether the terminal's current line is the attendant's.
    is_drawn: bool,
    may_draw: bool,
}

/// For as long as this lives, some work looks out for signals itself, and may say how far it is.
pub struct Heeding(());

pub fn heed() -> Heeding {
    HEEDING.fetch_add(1, Relaxed);
    Heeding(())
}

impl Heeding {
    pub fn show(&self, text: String) {
        self.report(Report { state: text, ..Report::default() });
    }

    pub fn report(&self, report: Report) {
        status().report = Some(report);
    }
}

impl Drop for Heeding {
    fn drop(&mut self) {
        status().report = None;
        HEEDING.fetch_sub(1, Relaxed);
    }
}

/// Writes a line of progress that stays, unless the command has been too quick for any.
pub fn announce(text: &str) {
    let mut status = status();
    if let Some(elapsed) = status.started.map(|started| started.elapsed())
        && elapsed >= QUIET_TIME
        && !is_quiet()
    {
        status.erase();
        status.logged = None;
        io::stderr().write_all(format!("{}{text}\n", prefix(elapsed)).as_bytes()).ok();
    }
}

fn prefix(elapsed: Duration) -> String {
    format!("progress: [{} s] ", elapsed.as_secs())
}

/// While this is set, an interruption lets the work store what it has. Only a second one ends the process.
pub fn set_keeping(is_keeping: bool) {
    IS_KEEPING.store(is_keeping, Relaxed);
}

/// Attends the process until it ends, or until [`dismiss`].
/// `activity` is shown while the work says nothing of itself.
pub fn start(activity: &'static str) -> Result<()> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    let thread = std::thread::Builder::new().name("attendant".into());
    thread.spawn(move || attend(activity, &is_interrupted)).map(drop).map_err(Error::no_thread)
}

/// For a command that is past its preparations, and now looks after progress and signals itself.
pub fn dismiss() {
    IS_DISMISSED.store(true, Relaxed);
    leave_terminal();
}

/// Calls `write` with the terminal's line free of progress.
pub fn aside<T>(write: impl FnOnce() -> T) -> T {
    let mut status = status();
    status.erase();
    write()
}

/// Draws no more on the terminal, which the command's data may be about to reach.
pub fn leave_terminal() {
    let mut status = status();
    status.erase();
    status.may_draw = false;
}

fn attend(activity: &str, is_interrupted: &AtomicBool) {
    let (started, is_terminal, mut due) = (Instant::now(), io::stderr().is_terminal(), QUIET_TIME);
    status().started = Some(started);
    while !is_interrupted.load(Relaxed) {
        if IS_DISMISSED.load(Relaxed) {
            return;
        }
        std::thread::sleep(TICK);
        let elapsed = started.elapsed();
        if elapsed >= due && !is_quiet() {
            status().draw(activity, elapsed, is_terminal);
            let log_period = (elapsed / 4).clamp(LOG_PERIODS[0], LOG_PERIODS[1]);
            due = elapsed + if is_terminal { TERMINAL_PERIOD } else { log_period };
        }
    }
    wait_while_keeping(is_interrupted);
    if HEEDING.load(Relaxed) > 0 {
        std::thread::sleep(GRACE);
    }
    drafts::remove_and_exit(|| Error::new(Exit::NoResult, "interrupted").conclude() as i32)
}

/// `timeout` and some wrappers send each signal twice, so a second one counts only after the hint.
fn wait_while_keeping(is_interrupted: &AtomicBool) {
    let (began, mut has_hinted) = (Instant::now(), false);
    while IS_KEEPING.load(Relaxed) && !(is_interrupted.swap(false, Relaxed) && has_hinted) {
        if began.elapsed() > GRACE && !std::mem::replace(&mut has_hinted, true) {
            advise("note: storing what has been simulated; interrupt again to throw it away");
        }
        std::thread::sleep(TICK);
    }
}

impl Status {
    fn draw(&mut self, activity: &str, elapsed: Duration, is_terminal: bool) {
        let Report { mut state, estimate, detail } =
            self.report.clone().unwrap_or(Report { state: activity.into(), ..Report::default() });
        if let (read, ahead @ 1..) = tidelock_trace::bytes_read_and_ahead() {
            state += &format!(", read {} of {} kB of trace", read / 1000, (read + ahead) / 1000);
        }
        let mut line = prefix(elapsed) + &state;
        line.extend(estimate.map(|estimate| format!(", {estimate}")));
        line.extend(detail.as_ref().map(|detail| format!("; {detail}")));
        if !is_terminal {
            let news = Some((state, detail));
            if self.logged != news {
                io::stderr().write_all((line + "\n").as_bytes()).ok();
                self.logged = news;
            }
        } else if self.may_draw {
            // A line that had wrapped could not be erased.
            io::stderr().write_all(format!("\r\x1b[?7l{line}\x1b[K\x1b[?7h").as_bytes()).ok();
            self.is_drawn = true;
        }
    }

    fn erase(&mut self) {
        if std::mem::take(&mut self.is_drawn) {
            io::stderr().write_all(b"\r\x1b[K").ok();
        }
    }
}

fn status() -> MutexGuard<'static, Status> {
    STATUS.lock().unwrap_or_else(PoisonError::into_inner)
}
