//! Notices when anybody but the shelf deletes, moves, replaces or changes a copy. No audit could look at every copy
//! before each answer, so the shelf says when what was seen of them no longer holds.
//!
//! Nothing watches a bucket, or a file system that another machine could change, such as NFS. There `fleet status` waits until every
//! size has been checked again, and `results` and `sweep` ask for the size of each of their blobs.

use std::collections::HashSet;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Mutex;

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::fs::{FsWord, statfs};
use rustix::io::Errno;
use tracing::warn;

use crate::locked;

const HARMS: WatchFlags = WatchFlags::DELETE.union(WatchFlags::MOVE).union(WatchFlags::MODIFY);
/// The file systems that no other machine can change: ext4, XFS, Btrfs, ZFS, F2FS, bcachefs and overlayfs.
const LOCAL_MAGICS: [FsWord; 7] =
    [0xef53, 0x5846_5342, 0x9123_683e, 0x2fc1_2fc1, 0xf2f5_2010, 0xca45_1a4e, 0x794c_7630];
/// A new copy is renamed, or else linked, into its place.
pub const ADDITION: ReadFlags = ReadFlags::MOVED_TO.union(ReadFlags::CREATE);
pub const DELETION: ReadFlags = ReadFlags::DELETE;

pub struct Tampering {
    blobs: PathBuf,
    /// `None` if the user may have no more of them.
    inotify: Option<OwnedFd>,
    is_local: bool,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    count: u64,
    /// Whether a folder could not be watched, the last time that was tried.
    has_gap: bool,
    /// The files that the shelf adds or deletes itself, each with the events that may show it, until one has come.
    own_changes: HashSet<(String, ReadFlags)>,
}

impl Tampering {
    /// Watches the folder `blobs`.
    pub fn watch(blobs: PathBuf) -> Self {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK);
        let failure = inotify.as_ref().err().copied();
        let is_local = statfs(&blobs).is_ok_and(|system| LOCAL_MAGICS.contains(&system.f_type));
        let this = Self { blobs, inotify: inotify.ok(), is_local, seen: Mutex::default() };
        if let Some(error) = failure.or(this.watch_all().err()) {
            warn!(%error, "inotify can't watch the copies, so each status checks all their sizes");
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
        match inotify::add_watch(inotify, self.blobs.join(name), HARMS | WatchFlags::CREATE) {
            Ok(_) | Err(Errno::NOENT) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Has `change` cause one of `events`, which are [`ADDITION`] or [`DELETION`], for the `file` of a
    /// subfolder. That doesn't count.
    pub fn allow(
        &self,
        file: &str,
        events: ReadFlags,
        change: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let own = (file.to_owned(), events);
        locked(&self.seen).own_changes.extend(self.inotify.is_some().then(|| own.clone()));
        change().inspect_err(|_| _ = locked(&self.seen).own_changes.remove(&own))
    }

    /// Returns a number that has grown with all that was done before this call. Blocks.
    pub fn count(&self) -> u64 {
        let Some(inotify) = &self.inotify else { return 0 };
        // A backup may have brought a subfolder back.
        let has_gap = self.watch_all().is_err();
        let (mut seen, mut buffer) = (locked(&self.seen), [MaybeUninit::uninit(); 4096]);
        seen.count += u64::from(std::mem::replace(&mut seen.has_gap, has_gap) != has_gap);
        let mut events = inotify::Reader::new(inotify, &mut buffer);
        while let Ok(event) = events.next() {
            let file = event.file_name().unwrap_or_default().to_string_lossy();
            let kind = [ADDITION, DELETION].into_iter().find(|it| it.intersects(event.events()));
            let is_own = kind.is_some_and(|kind| seen.own_changes.remove(&(file.into(), kind)));
            seen.count += u64::from(!is_own && !event.events().contains(ReadFlags::CREATE));
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                seen.own_changes.clear();
            }
        }
        if has_gap {
            seen.own_changes.clear();
        }
        seen.count
    }

    /// Whether the last [`count`](Self::count) may have missed something.
    pub fn is_blind(&self) -> bool {
        self.inotify.is_none() || !self.is_local || locked(&self.seen).has_gap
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
    tampering.allow("own", DELETION, || fs::remove_file(path("0a/own"))).unwrap();
    tampering.allow("gone", DELETION, || Err(io::Error::other("it fails"))).unwrap_err();
    fs::read(path("0a/cut")).unwrap();
    assert_eq!(tampering.count(), 0);
    fs::remove_file(path("0a/gone")).unwrap();
    assert_eq!(tampering.count(), 1);
    fs::File::create(path("0a/cut")).unwrap();
    assert_eq!(tampering.count(), 2);
    let elsewhere = tempfile::tempdir().unwrap();
    let move_in = || {
        fs::write(elsewhere.path().join("draft"), "other")?;
        fs::rename(elsewhere.path().join("draft"), path("0a/new"))
    };
    tampering.allow("new", ADDITION, move_in).unwrap();
    assert_eq!(tampering.count(), 2);
    move_in().unwrap();
    assert_eq!(tampering.count(), 3);
    fs::rename(path("0a"), path("away")).unwrap();
    assert_eq!(tampering.count(), 5);
}
