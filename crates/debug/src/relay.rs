//! Stands between gdb and the user. A program's symbols, types and paths may be a stranger's, and gdb
//! prints them as they are, with any control characters.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Pid, Signal, getpgrp, kill_process};
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use rustix::termios::{
    LocalModes, OptionalActions, Termios, tcgetattr, tcgetpgrp, tcgetwinsize, tcsetattr,
    tcsetwinsize,
};
use tidelock_untrusted::Escaped;

use crate::screen::{Screen, whole_length};
use crate::separate;

const POLL_PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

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
    /// Takes over the standard streams of `gdb`, which has yet to be started. `folder` must be private.
    pub fn attach(gdb: &mut Command, folder: &Path) -> io::Result<Self> {
        let mut relay = Self::default();
        let (stdout, stderr) = (duplicate(io::stdout())?, duplicate(io::stderr())?);
        let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
        // One channel keeps their order.
        let are_one = identity(&stdout)? == identity(&stderr)?;
        let preloaded = separate::preload(gdb, folder).inspect_err(|why| {
            eprintln!("warning: the files that gdb finds are not checked: {}", Escaped::lines(why));
        });
        let opened = (stdout.is_terminal() && is_in_foreground()).then(|| {
            preloaded
                .and_then(|()| Screen::describe_to(gdb, folder))
                .and_then(|screen| Ok((screen, Terminal::open()?)))
                .inspect_err(|why| eprintln!("gdb gets no terminal: {}", Escaped::lines(why)))
        });
        let output = match opened.and_then(Result::ok) {
            Some((screen, (terminal, slave))) => {
                let mut keys = terminal.master.try_clone()?;
                thread::Builder::new().spawn(move || pass_keys(&mut keys))?;
                relay.forward(terminal.master.try_clone()?, stdout, Some(screen))?;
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
        self.forward(OwnedFd::from(reader).into(), to, None).map(|()| writer.into())
    }

    fn forward(&mut self, from: File, to: File, screen: Option<Screen>) -> io::Result<()> {
        let has_ended = self.has_ended.clone();
        let thread = thread::Builder::new().spawn(move || copy(from, to, screen, &has_ended))?;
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

fn copy(
    mut from: File,
    mut to: File,
    screen: Option<Screen>,
    has_ended: &AtomicBool,
) -> io::Result<()> {
    let harmless = |bytes: &[u8]| {
        let text = String::from_utf8_lossy(bytes);
        screen.as_ref().map_or_else(|| Escaped::lines(&text).to_string(), |it| it.harmless(&text))
    };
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
        to.write_all(harmless(&whole).as_bytes())?;
    }
    to.write_all(harmless(&pending).as_bytes())
}
