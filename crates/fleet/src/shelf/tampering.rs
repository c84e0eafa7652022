//! Notices when anybody but the shelf deletes, moves or changes a copy. No audit could look at every copy
//! before each answer, so the shelf says when what was seen of them no longer holds.

use std::collections::HashSet;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Mutex;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;
use tracing::warn;

use crate::locked;

const HARMS: WatchFlags =
    WatchFlags::DELETE.union(WatchFlags::MOVED_FROM).union(WatchFlags::MODIFY);

pub struct Tampering {
    blobs: PathBuf,
    /// `None` if the user may have no more of them.
    inotify: Option<OwnedFd>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    count: u64,
    /// The files that the shelf deletes itself, until their events have come.
    own_deletions: HashSet<String>,
}

impl Tampering {
    /// Watches the folder `blobs`.
    pub fn watch(blobs: PathBuf) -> Self {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        let failure = inotify.as_ref().err().copied();
        let this = Self { blobs, inotify: inotify.ok(), seen: Mutex::default() };
        if let Some(error) = failure.or(this.watch_all().err()) {
            warn!(%error, "inotify can't watch the copies, so one that vanishes is found only in its turn");
        }
        this
    }

    fn watch_all(&self) -> Result<(), Errno> {
        self.watch_subfolder("")?;
        (0..=u8::MAX).try_for_each(|byte| self.watch_subfolder(&format!("{byte:02x}")))
    }

    /// Does nothing if it is watched already, or is missing.
    pub fn watch_subfolder(&self, name: &str) -> Result<(), Errno> {
        let Some(inotify) = &self.inotify else { return Ok(()) };
        match inotify::add_watch(inotify, self.blobs.join(name), HARMS) {
            Ok(_) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Has `delete` remove the `file` of a subfolder, which doesn't count.
    pub fn allow(&self, file: &str, delete: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        locked(&self.seen).own_deletions.extend(self.inotify.is_some().then(|| file.to_owned()));
        delete().inspect_err(|_| _ = locked(&self.seen).own_deletions.remove(file))
    }

    /// Returns a number that has grown with all that was done before this call. Blocks.
    pub fn count(&self) -> u64 {
        let Some(inotify) = &self.inotify else { return 0 };
        // A backup may have brought a subfolder back.
        self.watch_all().ok();
        let (mut seen, mut buffer) = (locked(&self.seen), [MaybeUninit::uninit(); 4096]);
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        while let Ok(event) = events.next() {
            let file = event.file_name().unwrap_or_default().to_string_lossy();
            let is_own =
                event.events().contains(ReadFlags::DELETE) && seen.own_deletions.remove(&*file);
            seen.count += u64::from(!is_own);
        }
        seen.count
    }
}

#[test]
fn only_what_others_do_to_copies_counts() {
    use std::fs;
    let blobs = tempfile::tempdir().unwrap();
    let (tampering, path) = (Tampering::watch(blobs.path().into()), |it| blobs.path().join(it));
    fs::create_dir(path("0a")).unwrap();
    ["0a/own", "0a/gone", "0a/cut"].into_iter().for_each(|it| fs::write(path(it), "it").unwrap());
    tampering.watch_subfolder("0a").unwrap();
    tampering.allow("own", || fs::remove_file(path("0a/own"))).unwrap();
    tampering.allow("gone", || Err(io::Error::other("it fails"))).unwrap_err();
    fs::read(path("0a/cut")).unwrap();
    assert_eq!(tampering.count(), 0);
    fs::remove_file(path("0a/gone")).unwrap();
    assert_eq!(tampering.count(), 1);
    fs::File::create(path("0a/cut")).unwrap();
    assert_eq!(tampering.count(), 2);
    fs::rename(path("0a"), path("away")).unwrap();
    assert_eq!(tampering.count(), 3);
}
