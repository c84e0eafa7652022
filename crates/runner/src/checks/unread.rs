//! What the hosts' files still have from inputs that no guest has read. A run that stays on this machine
//! [reads those](make_whole) when it ends. In any other `hosts/` has zeros there, but a checker must find
//! the files whole.
//!
//! Its copy is completed from whatever this machine has, off the record. An input joins the run, and so may
//! be uploaded, only if the checker opens such a file. If this machine lacked the input then, the checker's
//! answer is thrown away, and the run waits for the input as it does for one that a guest needs.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tidelock_inputs::{Fact, Inputs, Name};
use tidelock_protocol::world::World;
use tidelock_trace::{Draft, UnreadFile, layout};

use crate::{Error, Result};

/// A piece of zeros of this size stays a hole.
const PIECE_BYTES: usize = 64 << 10;

/// Completes the files in the draft's `hosts/`, and adds what that takes to the run's inputs. One stays
/// as it is if its input can't be had. Returns whether any was unread.
pub fn make_whole(draft: &mut Draft, world: World<'_>, inputs: &Inputs) -> Result<bool> {
    let hosts = draft.path().join(layout::HOSTS);
    let mut by_input = BTreeMap::<Name, Vec<_>>::new();
    for host in world.hosts() {
        for (path, file) in &draft.left_out[host.index()].unread {
            by_input.entry(Name::from(&*file.input)).or_default().push((host, path.clone()));
        }
    }
    for (input, files) in &by_input {
        let Some(bytes) = inputs.take_if_unchanged(input)? else { continue };
        for (host, path) in files {
            let unread = &mut draft.left_out[host.index()].unread;
            let (file, place) = (&unread[path], hosts.join(world.name(*host)).join(path));
            let failed = |cause| Error::Completion { path: place.clone(), cause };
            // It may have been cut short for its holes.
            let length = place.metadata().map_err(failed)?.len();
            if file.parts.iter().all(|(part, _)| part.end <= length) {
                complete(&place, file, &bytes).map_err(failed)?;
                unread.remove(path);
            }
        }
    }
    Ok(!by_input.is_empty())
}

/// The files in a checker's copy that have unread bytes.
#[derive(Default)]
pub struct Watched {
    inotify: Option<OwnedFd>,
    /// By their watches.
    files: BTreeMap<i32, Completed>,
}

pub struct Completed {
    /// Below `hosts/`.
    pub path: String,
    pub input: Name,
    /// What the input was, unless this machine couldn't tell.
    pub shown: Option<Fact>,
}

impl Watched {
    /// Completes `file`, which is at `path` below `copy`.
    pub fn add(
        &mut self,
        copy: &Path,
        path: String,
        file: &UnreadFile,
        inputs: &Inputs,
    ) -> io::Result<()> {
        let (place, input) = (copy.join(&path), Name::from(&*file.input));
        // Whatever is wrong shows again if the input is needed.
        let (shown, bytes) = inputs.peek(&input).ok().unzip();
        complete(&place, file, &bytes.unwrap_or_default())?;
        let unwatched =
            |cause| io::Error::other(format!("can't watch {path} with inotify: {cause}"));
        let create = || inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        let inotify = self.inotify.take().map_or_else(create, Ok).map_err(unwatched)?;
        let flags = WatchFlags::OPEN | WatchFlags::ONESHOT;
        let watch = inotify::add_watch(self.inotify.insert(inotify), place, flags);
        self.files.insert(watch.map_err(unwatched)?, Completed { path, input, shown });
        Ok(())
    }

    /// Those that may have been opened, in the order in which they were added. It tells of each once.
    pub fn opened(&self) -> io::Result<Vec<&Completed>> {
        let Some(inotify) = &self.inotify else { return Ok(Vec::new()) };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut opened) =
            (inotify::Reader::new(inotify, &mut buffer), BTreeSet::new());
        loop {
            match events.next() {
                Ok(event) if event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    return Ok(self.files.values().collect());
                }
                Ok(event) if event.events().contains(ReadFlags::OPEN) => {
                    opened.insert(event.wd());
                }
                Ok(_) | Err(Errno::INTR) => {}
                Err(Errno::AGAIN) => break,
                Err(cause) => return Err(cause.into()),
            }
        }
        Ok(opened.iter().filter_map(|watch| self.files.get(watch)).collect())
    }
}

fn complete(place: &Path, file: &UnreadFile, input: &[u8]) -> io::Result<()> {
    let copy = File::options().write(true).open(place)?;
    for (bytes, start) in &file.parts {
        let rest = input.get(*start as usize..).unwrap_or_default();
        let part = &rest[..rest.len().min((bytes.end - bytes.start) as usize)];
        for (offset, piece) in (bytes.start..).step_by(PIECE_BYTES).zip(part.chunks(PIECE_BYTES)) {
            if piece.iter().any(|&byte| byte != 0) {
                copy.write_all_at(piece, offset)?;
            }
        }
    }
    Ok(())
}
