//! What a client has been told, kept so that it can notice and mend a ledger that has gone back.
//!
//! All of a user's processes share one folder for a fleet, which is named by the fleet's authority, since
//! that is what keepers prove. They take no lock in it:
//!
//! | file | holds |
//! |---|---|
//! | `receipts/ID` | a journal of one process's receipts |
//! | `inputs/HASH` | an input that one of their facts needs |
//! | `told/POSITION` | nothing. Each receipt's facts lie within one of these positions |
//! | `kept/TOPIC` | the cursor up to which there are receipts for that topic |
//!
//! A client whose folder fails goes on without it, and says so once.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::io::ErrorKind::{AlreadyExists, NotFound};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Once};

use bytes::Bytes;
use tidelock_ledger::{Content, Cursor, Hash, Id, Journal, Result, Topic, blocking};
use tidelock_untrusted::{invalid, private};
use tracing::warn;

use crate::locked;
use crate::wire::{self, BATCH_BYTES, Position, Receipt, Ties};

/// A request names no more positions than this. Later ones take care of the rest.
const MAX_TOLD: usize = 256;
/// The folders in a folder of receipts.
const PARTS: [&str; 4] = ["receipts", "inputs", "kept", "told"];

pub struct Receipts {
    folder: Option<PathBuf>,
    /// The positions that were in the folder at the start, as later answers have replaced them.
    told: Mutex<BTreeSet<Position>>,
    /// Opened for the first receipt.
    own: Mutex<Option<Arc<Journal>>>,
    complaint: Once,
}

/// A receipt, with the cursor at which it ends if it is for a page of a topic.
pub struct Proof {
    pub receipt: Receipt,
    pub page_end: Option<(Topic, Cursor)>,
    /// The inputs that its facts need, unless they are kept already.
    pub inputs: Vec<Vec<u8>>,
}

impl Receipts {
    pub fn new(folder: Option<PathBuf>) -> Arc<Self> {
        let this =
            Self { folder, told: Mutex::default(), own: Mutex::new(None), complaint: Once::new() };
        this.load_told();
        Arc::new(this)
    }

    /// Adds the positions that are in the folder by now.
    pub fn load_told(&self) {
        let position = |file: fs::DirEntry| file.file_name().to_str()?.parse::<Position>().ok();
        locked(&self.told).extend(self.files("told").filter_map(position));
    }

    /// Moves all that `other` has into this folder. It blocks.
    pub fn take_over(&self, other: &Self) -> io::Result<()> {
        let folder = self.prepared()?;
        let mut linked = Vec::new();
        // Positions come last, and nothing is removed before, so a move may be cut short anywhere.
        for part in PARTS {
            for file in other.files(part) {
                match fs::hard_link(file.path(), folder.join(part).join(file.file_name())) {
                    // Another process was quicker.
                    Err(error) if matches!(error.kind(), AlreadyExists | NotFound) => {}
                    made => made?,
                }
                linked.push(file.path());
            }
            File::open(folder.join(part))?.sync_all()?;
        }
        self.load_told();
        linked.into_iter().rev().for_each(|path| _ = fs::remove_file(path));
        Ok(())
    }

    fn files(&self, part: &str) -> impl Iterator<Item = fs::DirEntry> + use<> {
        self.folder
            .as_ref()
            .and_then(|folder| fs::read_dir(folder.join(part)).ok())
            .into_iter()
            .flatten()
            .flatten()
    }

    pub fn folder(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    pub fn has_folder(&self) -> bool {
        self.folder.is_some()
    }

    pub fn told(&self) -> Vec<Position> {
        locked(&self.told).iter().rev().take(MAX_TOLD).copied().collect()
    }

    pub fn lacks_input(&self, hash: Hash) -> bool {
        self.folder
            .as_ref()
            .is_some_and(|folder| !folder.join("inputs").join(hash.to_string()).exists())
    }

    /// Returns every sound input that is kept. Each step blocks.
    pub fn inputs(&self) -> impl Iterator<Item = Content> + Send + use<> {
        self.files("inputs").filter_map(|file| {
            let content = File::open(file.path()).and_then(Content::of_file).ok()?;
            (*file.file_name() == *content.hash.to_string()).then_some(content)
        })
    }

    /// How far there are receipts for `topic`.
    pub fn kept(&self, topic: Topic) -> Cursor {
        let read =
            |folder: &PathBuf| wire::decode(&fs::read(cursor_file(folder, topic)).ok()?).ok();
        self.folder.as_ref().and_then(read).unwrap_or_default()
    }

    /// Notes that the ledger is at `now`, which holds the facts of `proof` and all within `before`.
    pub async fn note(
        self: &Arc<Self>,
        before: Vec<Position>,
        now: Position,
        proof: Option<Proof>,
    ) {
        if proof.is_none() && before == [now] {
            return;
        }
        let this = self.clone();
        // The receipt comes first, so that whoever finds the position finds its receipts too.
        let noted = blocking(move || {
            proof.map_or(Ok(()), |proof| this.keep(proof)).and(this.move_on(before, now))
        });
        if let Err(error) = noted.await {
            self.complaint.call_once(|| {
                warn!("can't keep receipts, with which to mend a ledger that goes back: {error}")
            });
        }
    }

    /// Returns the folder, which is made again if somebody has deleted it, or a part of it.
    fn prepared(&self) -> io::Result<&Path> {
        let folder = self
            .folder
            .as_ref()
            .ok_or_else(|| invalid("neither XDG_STATE_HOME nor HOME is set"))?;
        if !PARTS.iter().all(|part| folder.join(part).exists()) {
            make_folders(folder)
                .map_err(|error| invalid(format_args!("{}: {error}", folder.display())))?;
        }
        Ok(folder)
    }

    fn keep(&self, proof: Proof) -> io::Result<()> {
        let folder = self.prepared()?;
        for input in &proof.inputs {
            private::write(&folder.join("inputs").join(Hash::of(input).to_string()), input)?;
        }
        self.own_journal(folder)
            .and_then(|own| own.append(&[wire::encode(&proof.receipt)]))
            .map_err(invalid)?;
        let Some((topic, cursor)) = proof.page_end else { return Ok(()) };
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(cursor_file(folder, topic));
        file?.write_all_at(&wire::encode(&cursor), 0)
    }

    fn move_on(&self, mut before: Vec<Position>, now: Position) -> io::Result<()> {
        let mut told = locked(&self.told);
        before.retain(|old| *old != now && told.remove(old));
        let is_new = told.insert(now);
        drop(told);
        let folder = self.prepared()?.join("told");
        let path = |position: Position| folder.join(position.to_string());
        // To make and delete a file for each answer takes ext4 longer than all else. Another process
        // may have been quicker with an old one.
        if is_new && before.pop().is_none_or(|old| fs::rename(path(old), path(now)).is_err()) {
            File::create(path(now))?;
        }
        before.into_iter().for_each(|old| _ = fs::remove_file(path(old)));
        Ok(())
    }

    fn own_journal(&self, folder: &Path) -> Result<Arc<Journal>> {
        let mut own = locked(&self.own);
        // Somebody may have deleted the file, and another process have made its folder again.
        let has_name =
            |own: &Arc<Journal>| own.file().metadata().is_ok_and(|file| file.nlink() > 0);
        if !own.as_ref().is_some_and(has_name) {
            *own = Some(Arc::new(Journal::open(
                &folder.join("receipts").join(Id::random().to_string()),
            )?));
        }
        Ok(own.clone().expect("it has just been opened"))
    }

    /// Returns the receipts for pages of layers, each after those that it follows, in batches. It blocks.
    pub fn of_layers(&self) -> Vec<Vec<Receipt>> {
        let start =
            |receipt: &Receipt| receipt.voucher.ties.follows.map(|(_, start)| start.position);
        let mut pages = Vec::from_iter(self.all().filter(|receipt| start(receipt).is_some()));
        pages.sort_by_key(start);
        batches(pages.into_iter()).collect()
    }

    /// Returns all other receipts, in batches. Each step blocks.
    pub fn of_the_rest(&self) -> impl Iterator<Item = Vec<Receipt>> + Send + use<> {
        batches(self.all_but_layers())
    }

    /// Each step blocks.
    pub fn all_but_layers(&self) -> impl Iterator<Item = Receipt> + Send + use<> {
        self.all().filter(|receipt| receipt.voucher.ties.follows.is_none())
    }

    fn all(&self) -> impl Iterator<Item = Receipt> + Send + use<> {
        let mut files: Vec<_> = self.files("receipts").collect();
        // Older receipts come first, so that facts return in about the order that they had.
        files.sort_by_cached_key(|file| {
            file.metadata().and_then(|metadata| metadata.modified()).ok()
        });
        // A stored receipt may end before its ties. Bytes after a whole one are ignored.
        let decode = |record| wire::decode(&[record, wire::encode(&Ties::default())].concat()).ok();
        files.into_iter().flat_map(|file| records(&file.path())).filter_map(decode)
    }
}

/// Groups `receipts` into about a message's worth at a time.
fn batches(mut receipts: impl Iterator<Item = Receipt>) -> impl Iterator<Item = Vec<Receipt>> {
    std::iter::from_fn(move || {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some(receipt) = (bytes < BATCH_BYTES).then(|| receipts.next()).flatten() {
            bytes += wire::encode(&receipt).len();
            batch.push(receipt);
        }
        (bytes > 0).then_some(batch)
    })
}

/// All that can be read of a file of receipts. Some may come twice if it is damaged.
fn records(path: &Path) -> impl Iterator<Item = Bytes> + use<> {
    let name = path.display().to_string();
    let file = File::open(path).inspect_err(|error| warn!("can't read {name}: {error}"));
    let (journal, mut offset) = (file.ok().map(|file| Journal::over(file, &name)), Some(0));
    let next_chunk = move || {
        let journal = journal.as_ref()?;
        let Ok(chunk) = journal.read(offset.take()?, BATCH_BYTES as u64) else {
            warn!("some receipts in {name} are damaged");
            return Some(journal.salvage().ok()?.records);
        };
        offset = (!chunk.is_last).then_some(chunk.next);
        Some(chunk.records)
    };
    std::iter::from_fn(next_chunk).flatten()
}

fn make_folders(folder: &Path) -> io::Result<()> {
    private::folder(folder, |_| true)?;
    PARTS
        .into_iter()
        .try_for_each(|part| tidelock_untrusted::create_directories(&folder.join(part)))
}

fn cursor_file(folder: &Path, topic: Topic) -> PathBuf {
    folder.join("kept").join(Hash::of(&wire::encode(&topic)).to_string())
}
