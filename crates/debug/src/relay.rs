//! Stands between gdb and the user. A program's symbols, types and paths may be a stranger's, and gdb
//! prints them as they are, with any control characters.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread::{self, JoinHandle};

use regex::Regex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, getpgrp, kill_process};
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use rustix::termios::{
    LocalModes, OptionalActions, Termios, tcgetattr, tcgetpgrp, tcgetwinsize, tcsetattr,
    tcsetwinsize,
};
use tidelock_untrusted::Escaped;

const POLL_PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// What gdb's colours, line editing and TUI need. None of it has a terminal answer, or touches its
/// title, clipboard or keys.
static DRAWING: LazyLock<Regex> = LazyLock::new(|| {
    // Other modes lock the keyboard, or have the terminal type reports of its size or focus.
    let private = "(1|5|7|12|25|47|1000|1006|1034|104[789]|2004)";
    let modes = format!(r"(4|34|\?{private}(;{private})*)[hl]");
    let controls = format!(
        r"[\x07\x08\r\x0e\x0f]|\x1b(\[[0-9;:]*[@A-HJ-MPSTXZ`abdfmr]|\[{modes}|\[2[23];0;0t|[()][0B]|[78=>M]|\]104\x07)"
    );
    Regex::new(&controls).expect("it is well formed")
});
/// The start of such a sequence, whose rest has not been read yet.
static UNFINISHED: LazyLock<regex::bytes::Regex> = LazyLock::new(|| {
    regex::bytes::Regex::new(r"\x1b[\[\]()]?[0-9;:?]{0,64}\z").expect("it is well formed")
});

#[derive(Default)]
pub struct Relay {
    outputs: Vec<JoinHandle<io::Result<()>>>,
    has_ended: Arc<AtomicBool>,
    terminal: Option<Terminal>,
}

/// gdb has a pseudoterminal, but stays in our process group, so the keys that send signals reach it directly.
struct Terminal {
    master: File,
    original: Termios,
}

impl Relay {
    /// Takes over the standard streams of `gdb`, which has yet to be started.
    pub fn attach(gdb: &mut Command) -> io::Result<Self> {
        let mut relay = Self::default();
        let (stdout, stderr) = (duplicate(io::stdout())?, duplicate(io::stderr())?);
        let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
        // One channel keeps their order.
        let are_one = identity(&stdout)? == identity(&stderr)?;
        let opened = (stdout.is_terminal() && is_in_foreground()).then(Terminal::open);
        let output = match opened.and_then(Result::ok) {
            Some((terminal, slave)) => {
                let mut keys = terminal.master.try_clone()?;
                thread::Builder::new().spawn(move || pass_keys(&mut keys))?;
                relay.forward(terminal.master.try_clone()?, stdout, true)?;
                relay.terminal = Some(terminal);
                gdb.stdin(slave.try_clone()?);
                slave
            }
            None => relay.pipe_to(stdout)?,
        };
        gdb.stderr(if are_one { output.try_clone()? } else { relay.pipe_to(stderr)? });
        gdb.stdout(output);
        Ok(relay)
    }

    fn pipe_to(&mut self, to: File) -> io::Result<OwnedFd> {
        let (reader, writer) = io::pipe()?;
        self.forward(OwnedFd::from(reader).into(), to, false).map(|()| writer.into())
    }

    fn forward(&mut self, from: File, to: File, may_draw: bool) -> io::Result<()> {
        let has_ended = self.has_ended.clone();
        let thread = thread::Builder::new().spawn(move || copy(from, to, may_draw, &has_ended))?;
        self.outputs.push(thread);
        Ok(())
    }

    /// Follows the terminal's size, and takes it back from the shell after Ctrl-Z.
    pub fn attend(&self, gdb: &Child) {
        let Some(terminal) = self.terminal.as_ref().filter(|_| is_in_foreground()) else { return };
        if tcgetattr(io::stdin()).is_ok_and(|it| it.local_modes.contains(LocalModes::ICANON)) {
            terminal.take().ok();
        }
        if let Ok(size) = tcgetwinsize(io::stdin())
            && tcgetwinsize(&terminal.master) != Ok(size)
            && tcsetwinsize(&terminal.master, size).is_ok()
        {
            kill_process(Pid::from_child(gdb), Signal::WINCH).ok();
        }
    }

    /// Waits until all that gdb wrote has been passed on. Something that it started may live on.
    pub fn finish(&mut self) {
        self.has_ended.store(true, Ordering::SeqCst);
        self.outputs.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Terminal {
    /// Also gives gdb's end.
    fn open() -> io::Result<(Self, OwnedFd)> {
        let original = tcgetattr(io::stdin())?;
        let master = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC)?;
        unlockpt(&master)?;
        let flags = OFlags::RDWR | OFlags::NOCTTY | OFlags::CLOEXEC;
        let slave = rustix::fs::open(ptsname(&master, Vec::new())?, flags, Mode::empty())?;
        tcsetattr(&slave, OptionalActions::Now, &original)?;
        tcsetwinsize(&slave, tcgetwinsize(io::stdin())?)?;
        let terminal = Self { master: master.into(), original };
        terminal.take().map(|()| (terminal, slave))
    }

    fn take(&self) -> io::Result<()> {
        let mut raw = self.original.clone();
        raw.make_raw();
        raw.local_modes |= LocalModes::ISIG;
        Ok(tcsetattr(io::stdin(), OptionalActions::Now, &raw)?)
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        if is_in_foreground() {
            tcsetattr(io::stdin(), OptionalActions::Now, &self.original).ok();
        }
    }
}

fn duplicate(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}

fn is_in_foreground() -> bool {
    tcgetpgrp(io::stdin()) == Ok(getpgrp())
}

fn pass_keys(master: &mut File) -> io::Result<()> {
    let (mut keys, mut buffer) = (duplicate(io::stdin())?, [0; 1024]);
    while let count @ 1.. = keys.read(&mut buffer)? {
        master.write_all(&buffer[..count])?;
    }
    Ok(())
}

fn copy(mut from: File, mut to: File, may_draw: bool, has_ended: &AtomicBool) -> io::Result<()> {
    let (mut pending, mut buffer) = (Vec::new(), [0; 16 << 10]);
    loop {
        let is_last_look = has_ended.load(Ordering::SeqCst);
        let timeout = if is_last_look { Timespec::default() } else { POLL_PERIOD };
        match poll(&mut [PollFd::new(&from, PollFlags::IN)], Some(&timeout)) {
            Ok(0) if is_last_look => break,
            Ok(1..) => {}
            _ => continue,
        }
        // A pseudoterminal ends with an error.
        let Ok(count @ 1..) = from.read(&mut buffer) else { break };
        pending.extend(&buffer[..count]);
        let whole = Vec::from_iter(pending.drain(..whole_length(&pending)));
        to.write_all(harmless(&whole, may_draw).as_bytes())?;
    }
    to.write_all(harmless(&pending, may_draw).as_bytes())
}

/// Without a character or a sequence that is cut short.
fn whole_length(bytes: &[u8]) -> usize {
    let cut = bytes.utf8_chunks().last().map_or(0, |chunk| chunk.invalid().len());
    UNFINISHED.find(bytes).map_or(bytes.len() - cut, |found| found.start())
}

fn harmless(bytes: &[u8], may_draw: bool) -> String {
    let (text, mut shown, mut end) = (String::from_utf8_lossy(bytes), String::new(), 0);
    for control in DRAWING.find_iter(&text).take_while(|_| may_draw) {
        shown += &format!("{}{}", Escaped::lines(&text[end..control.start()]), control.as_str());
        end = control.end();
    }
    format!("{shown}{}", Escaped::lines(&text[end..]))
}

#[test]
fn no_mode_locks_the_keyboard_or_makes_the_terminal_answer() {
    for mode in ["2h", "12l", "?2l", "?1004h", "?2048h", "?25;2031h"] {
        assert_eq!(harmless(format!("\x1b[{mode}").as_bytes(), true), format!("\\u001b[{mode}"));
    }
    assert_eq!(harmless(b"\x1b[?12;25h\x1b[4l", true), "\x1b[?12;25h\x1b[4l");
}

#[test]
fn a_terminal_is_only_drawn_on_however_the_text_is_cut() {
    let text = "é\x1b[31m\x1b]52;c;x\x07\x1b[6n\u{9b}\x1b[?2004h\r\n".as_bytes();
    for cut in 0..=text.len() {
        let (first, second) = text.split_at(whole_length(&text[..cut]));
        let shown = harmless(first, true) + &harmless(second, true);
        assert_eq!(shown, "é\x1b[31m\\u001b]52;c;x\x07\\u001b[6n\\u009b\x1b[?2004h\r\n");
    }
    assert_eq!(harmless(b"\x1b[31m\r\n", false), "\\u001b[31m\\u000d\n");
}
