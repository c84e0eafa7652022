//! What `shrink` and `explain` have spent and found so far: a spinner on a terminal, and a line now and then in a log.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use tidelock_sweep::cpu_of_family;
use tidelock_untrusted::Escaped;

use crate::attendant::QUIET_TIME;
use crate::output::{advise, is_quiet};

const LOG_PERIOD: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(200);
/// To read the processor time of all the runs takes a look at each of their processes.
const READING_PERIOD: Duration = Duration::from_millis(100);

/// The processor time that this process and its runs have used since the clock was started.
pub struct CoreClock {
    start: Duration,
    latest: Mutex<(Instant, Duration)>,
}

impl CoreClock {
    pub fn start() -> Arc<Self> {
        Arc::new(Self {
            start: cpu_of_family(),
            latest: Mutex::new((Instant::now(), Duration::ZERO)),
        })
    }

    /// It is up to [`READING_PERIOD`] old.
    pub fn recent(&self) -> Duration {
        let (read_at, spent) = *self.latest.lock().expect("no holder panics");
        if read_at.elapsed() < READING_PERIOD { spent } else { self.now() }
    }

    /// A process that is being reaped is missed for a moment, so this never goes back.
    pub fn now(&self) -> Duration {
        let mut latest = self.latest.lock().expect("no holder panics");
        *latest = (Instant::now(), latest.1.max(cpu_of_family().saturating_sub(self.start)));
        latest.1
    }
}

/// It goes on while one run takes minutes.
pub struct Progress {
    texts: Option<Sender<String>>,
    thread: Option<JoinHandle<()>>,
}

impl Progress {
    pub fn new(clock: Arc<CoreClock>, core_time: Option<Duration>, first_text: &str) -> Self {
        let (texts, received) = mpsc::channel();
        let limit = core_time.map_or(String::new(), |time| format!(" of {}", time.as_secs()));
        let mut text = first_text.to_owned();
        let show = move || {
            let bar = if is_quiet() { ProgressBar::hidden() } else { ProgressBar::new_spinner() };
            let mut due = Instant::now() + QUIET_TIME;
            loop {
                match received.recv_timeout(TICK) {
                    Ok(news) => text = news,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => return bar.finish_and_clear(),
                }
                let line = || {
                    format!("{}; {}{limit} core-s", Escaped::field(&text), clock.recent().as_secs())
                };
                if !bar.is_hidden() {
                    bar.set_message(line());
                } else if Instant::now() >= due {
                    due = Instant::now() + LOG_PERIOD;
                    advise(line());
                }
            }
        };
        // The work matters more than its progress, so it goes on if there can be no thread.
        Self { texts: Some(texts), thread: thread::Builder::new().spawn(show).ok() }
    }

    pub fn set(&self, text: String) {
        if let Some(texts) = &self.texts {
            texts.send(text).ok();
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.texts = None;
        self.thread.take().map(JoinHandle::join);
    }
}
