//! This process's standard streams, lent to the command of `tidelock shell`.

mod screen;

use std::io::{self, IsTerminal, Read, Write};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rustix::termios::{self, OptionalActions, Termios};
use signal_hook::consts::{SIGHUP, SIGPIPE, SIGWINCH};
use tidelock_protocol::shell::{MAX_PIECE_BYTES, Reply, Window};
use tidelock_runner::User;

use self::screen::Screen;
use crate::error::Result;
use crate::{attempt, attendant};

/// Ctrl-]. A command that computes without end lets no time pass, so no key can reach it.
const LEAVE_KEY: u8 = 0x1d;
/// So many keys may be typed ahead before that one goes unseen.
const KEYS_AHEAD: usize = 1024;

pub struct Streams {
    pub is_terminal: bool,
    /// What the terminal was set to before it was made raw.
    settings: OnceLock<Termios>,
    is_resized: Arc<AtomicBool>,
    /// It is read only once the command wants it.
    input: Mutex<Option<Receiver<Vec<u8>>>>,
    has_left: Arc<AtomicBool>,
    is_interrupted: Arc<AtomicBool>,
    /// For stdout and for stderr, if that is a terminal.
    screens: [Option<Mutex<Screen>>; 2],
    failure: OnceLock<io::Error>,
}

impl Streams {
    pub fn new() -> Result<Self> {
        let is_resized = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGWINCH, is_resized.clone())?;
        let are_terminals = [io::stdout().is_terminal(), io::stderr().is_terminal()];
        Ok(Self {
            is_terminal: io::stdin().is_terminal() && are_terminals[0],
            settings: OnceLock::new(),
            is_resized,
            input: Mutex::default(),
            has_left: Arc::default(),
            is_interrupted: attempt::interruption()?,
            screens: are_terminals.map(|is_terminal| is_terminal.then(Mutex::default)),
            failure: OnceLock::new(),
        })
    }

    /// Returns the signal that a real command would have died of, if the user or a reader has left.
    pub fn close(mut self) -> Result<Option<i32>> {
        match self.failure.take() {
            Some(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(Some(SIGPIPE)),
            Some(error) => Err(error.into()),
            None => Ok(self.has_left.load(Relaxed).then_some(SIGHUP)),
        }
    }

    fn start_reading(&self) -> io::Result<Receiver<Vec<u8>>> {
        let (is_terminal, has_left) = (self.is_terminal, self.has_left.clone());
        let (sender, receiver) = mpsc::sync_channel(if is_terminal { KEYS_AHEAD } else { 0 });
        std::thread::Builder::new().name("input".into()).spawn(move || {
            let mut buffer = vec![0; MAX_PIECE_BYTES];
            while let Ok(count @ 1..) = io::stdin().read(&mut buffer)
                && !(is_terminal && buffer[..count].contains(&LEAVE_KEY))
                && sender.send(buffer[..count].to_vec()).is_ok()
            {}
            if is_terminal {
                has_left.store(true, Relaxed);
                signal_hook::low_level::raise(SIGHUP).ok();
            }
        })?;
        Ok(receiver)
    }

    fn unless_failed<T>(&self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.failure.get_or_init(|| error)).ok()
    }
}

fn window() -> Window {
    let size = termios::tcgetwinsize(io::stdout()).ok().filter(|size| size.ws_col > 0);
    size.map_or([24, 80, 0, 0], |size| [size.ws_row, size.ws_col, size.ws_xpixel, size.ws_ypixel])
}

impl User for Streams {
    fn begin(&self) -> Option<Window> {
        attendant::dismiss();
        let mut settings = termios::tcgetattr(io::stdin()).ok().filter(|_| self.is_terminal)?;
        self.settings.get_or_init(|| settings.clone());
        settings.make_raw();
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &settings).ok().map(|()| window())
    }

    fn show(&self, is_error: bool, bytes: &[u8]) -> Option<()> {
        let bytes = match &self.screens[usize::from(is_error)] {
            Some(screen) => &screen.lock().ok()?.harmless_part_of(bytes),
            None => bytes,
        };
        let stream: &mut dyn Write = if is_error { &mut io::stderr() } else { &mut io::stdout() };
        self.unless_failed(stream.write_all(bytes).and_then(|()| stream.flush()))
    }

    fn input_within(&self, patience: Duration) -> Option<Reply> {
        if self.is_terminal && self.is_resized.swap(false, Relaxed) {
            return Some(Reply::Resize(window()));
        }
        let mut input = self.input.lock().ok()?;
        if input.is_none() {
            *input = self.unless_failed(self.start_reading());
        }
        match input.as_ref()?.recv_timeout(patience) {
            Ok(bytes) => Some(Reply::Input(bytes)),
            Err(RecvTimeoutError::Timeout) => {
                (!self.is_interrupted.load(Relaxed)).then_some(Reply::Nothing)
            }
            Err(RecvTimeoutError::Disconnected) => (!self.is_terminal).then_some(Reply::EndOfInput),
        }
    }
}

impl Drop for Streams {
    fn drop(&mut self) {
        if let Some(settings) = self.settings.get() {
            let _may_have_hung_up = termios::tcsetattr(io::stdin(), OptionalActions::Now, settings);
        }
    }
}
