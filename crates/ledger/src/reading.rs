//! What a read says of a stored object: that it is sound, that it is damaged, or nothing.

use std::io;

use rustix::io::Errno;

use crate::{Error, Result};

/// A bad sector gives the first. The others are how file systems report a bad checksum or structure.
const MEDIA_ERRORS: [Errno; 3] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN];

#[derive(Debug)]
pub enum Reading<T = ()> {
    Sound(T),
    /// The store has answered, and the object is missing, rotten or unreadable. That spoils no other.
    Damaged(Error),
    /// The read failed for a reason that may lie elsewhere, such as a timeout or a refused key.
    Unknown(Error),
}

impl<T> From<Result<T>> for Reading<T> {
    fn from(read: Result<T>) -> Self {
        match read {
            Ok(value) => Self::Sound(value),
            Err(error) if error.is_damage() => Self::Damaged(error),
            Err(error) => Self::Unknown(error),
        }
    }
}

/// Has `read` open or read the stored file `name`. An error of the medium that repeats is damage to that file.
pub fn read_stored<T>(name: &str, mut read: impl FnMut() -> io::Result<T>) -> Result<T> {
    let outcome = read().or_else(|error| if is_of_medium(&error) { read() } else { Err(error) });
    outcome.map_err(|cause| match is_of_medium(&cause) {
        true => Error::Damaged(format!("{name}, which its disk can't read,")),
        false => Error::Io { action: format!("read {name}"), cause },
    })
}

fn is_of_medium(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| MEDIA_ERRORS.contains(&errno))
}

#[test]
fn only_an_error_of_the_medium_that_repeats_is_damage() {
    let after = |errors: &[Errno]| {
        let mut errors = errors.iter();
        Reading::from(read_stored("it", || {
            errors.next().map_or(Ok(()), |&errno| Err(errno.into()))
        }))
    };
    assert!(matches!(after(&[Errno::IO]), Reading::Sound(())));
    assert!(matches!(after(&[Errno::IO, Errno::IO]), Reading::Damaged(_)));
    assert!(matches!(after(&[Errno::IO, Errno::TIMEDOUT]), Reading::Unknown(_)));
    assert!(matches!(after(&[Errno::MFILE, Errno::MFILE]), Reading::Unknown(_)));
}
