//! Where a command's data goes. All text passes through here, and any of it may be a guest's or a
//! stranger's, so it is escaped.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tidelock_untrusted::drafts::nameless_file_in;
use tidelock_untrusted::{Escaped, Escaping, NewFile, Readers, create_directories, parent_of};

use crate::attendant;
use crate::error::{Error, Exit, Result};

static IS_QUIET: AtomicBool = AtomicBool::new(false);

/// Gives `write` a buffer for text that goes to stdout.
pub fn print(write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    buffered(Escaping(Stdout), write)
}

/// Gives `write` a buffer for a new file at `path`, which appears only if all goes well. `-` is
/// stdout. A pipe or a device such as `/dev/null` holds nothing to lose, so it may exist.
pub fn write_file(path: &Path, write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    write_file_for(Readers::default(), path, write)
}

/// As [`write_file`], for a file that only `readers` may read.
pub fn write_file_for(
    readers: Readers,
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> Result<()>,
) -> Result<()> {
    let failed = |error| cannot_create(path, &error);
    let kind = path.metadata().map(|metadata| metadata.file_type());
    if path == "-" {
        buffered(Stdout, write)
    } else if kind.is_ok_and(|kind| kind.is_fifo() || kind.is_char_device()) {
        buffered(File::options().write(true).open(path).map_err(failed)?, write)
    } else {
        let file = NewFile::create_for(readers, path).map_err(failed)?;
        buffered(file.as_file(), write)?;
        file.publish().map_err(failed)?;
        Ok(label_if_hidden(path)?)
    }
}

/// A file that guests don't see needs a label. If it were private and had none, a run beside it would be refused.
pub fn label_if_hidden(path: &Path) -> io::Result<()> {
    if tidelock_inputs::is_export(path)? {
        tidelock_untrusted::label::put_on(File::open(path)?);
    }
    Ok(())
}

/// Stdout, which makes progress leave the terminal unless it is a file: a pipe may lead to a pager.
struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        static FIRST: Once = Once::new();
        FIRST.call_once(|| {
            if !Path::new("/proc/self/fd/1").is_file() {
                attendant::leave_terminal();
            }
        });
        io::stdout().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

/// A reader that has seen enough, such as `head`, ends only the writing. The command goes on to its verdict.
fn buffered(sink: impl Write, write: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let mut out = BufWriter::with_capacity(64 << 10, sink);
    match write(&mut out).and_then(|()| Ok(out.flush()?)) {
        Err(error) if error.is_closed_pipe() => Ok(()),
        written => written,
    }
}

/// Before work whose result is to go to `out`, so that a bad place is bad input and wastes nothing.
pub fn require_vacant(out: &Path) -> Result<()> {
    if out.symlink_metadata().is_ok() {
        return Err(tidelock_trace::Error::Exists(out.into()).into());
    }
    let folder = parent_of(out);
    let tried = create_directories(folder).and_then(|()| nameless_file_in(folder));
    tried.map(drop).map_err(|error| cannot_create(out, &error))
}

/// A new file that has its name from the start, for others to find while it is written.
pub fn create_in_place(path: &Path) -> Result<std::fs::File> {
    std::fs::File::create_new(path).map_err(|error| cannot_create(path, &error))
}

fn cannot_create(path: &Path, error: &io::Error) -> Error {
    if error.kind() == ErrorKind::AlreadyExists && path.symlink_metadata().is_ok() {
        return tidelock_trace::Error::Exists(path.into()).into();
    }
    let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
    let exit = if is_full { Exit::NoResult } else { Exit::BadInput };
    Error::new(exit, format_args!("can't create {}: {error}", path.display()))
}

/// Prints a command's answer. The exit status still tells it if nobody is reading.
pub fn conclude(exit: Exit, text: impl Display) -> Result<Exit> {
    buffered(Stdout, |out| Ok(writeln!(out, "{}", Escaped::lines(text))?)).map(|()| exit)
}

pub fn set_quiet(is_quiet: bool) {
    IS_QUIET.store(is_quiet, Relaxed);
}

pub fn is_quiet() -> bool {
    IS_QUIET.load(Relaxed)
}

/// Progress or advice, which `--quiet` leaves out.
pub fn advise(text: impl Display) {
    if !is_quiet() {
        note(text);
    }
}

/// A message for stderr that `--quiet` keeps: a failure, a warning, or what the user has asked to see.
/// With stderr gone, the exit status is all that can be said.
pub fn note(text: impl Display) {
    attendant::aside(|| writeln!(io::stderr(), "{}", Escaped::message(text)).ok());
}
