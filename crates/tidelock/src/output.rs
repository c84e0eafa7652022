//! Where a command's data goes.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use crate::error::{Error, Exit, Result};

/// Gives `write` a buffer for the file at `path`; for stdout if there is none, or it is `-`.
pub fn write_to(
    path: Option<&Path>,
    write: impl FnOnce(&mut dyn Write) -> Result<()>,
) -> Result<()> {
    let sink: Box<dyn Write> = match path.filter(|&path| path != "-") {
        None => Box::new(io::stdout().lock()),
        Some(path) => Box::new(File::create(path).map_err(|error| {
            Error::new(Exit::BadInput, format_args!("can't create {}: {error}", path.display()))
        })?),
    };
    let mut out = BufWriter::with_capacity(64 << 10, sink);
    write(&mut out)?;
    Ok(out.flush()?)
}

/// Prints a command's answer. The exit status still tells it if nobody is reading.
pub fn conclude(exit: Exit, text: impl Display) -> Result<Exit> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(exit),
    }
}

/// A line for stderr. With that gone, the exit status is all that can be said.
pub fn note(text: impl Display) {
    writeln!(io::stderr(), "{text}").ok();
}
