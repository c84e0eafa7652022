//! Who may have kept an [old sign of readiness](super::log_signs), in whatever form.
//!
//! Whatever a process writes or starts after it has read one may hold it, and so may whoever reads that.
//! A sign from anybody else is surely news. The verdict hears of one that isn't.

use core::ops::Range;

use tidelock_protocol::world::SCENARIO_FOLDER;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::dentry::Dentry;
use super::inode::Body;
use super::log_copies::Place;
use crate::lent_page::LentPage;
use crate::prelude::*;

const MAX_COMMANDS: usize = 4096;
const MAX_WORDS: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keeper {
    /// Whatever is behind any socket, terminal, message queue or segment of shared memory. It sorts first.
    Peers,
    Process(Pid),
    Place(Place),
    /// The attributes of the file with this inode number. To ask whether it exists is not to read it.
    Status(u64),
    /// Those in the directory with this inode number.
    Names(u64),
    /// The pages that logs have lent, which may be in any pipe.
    LentPages,
}

#[derive(Default)]
pub struct Keepers {
    /// Each with a service whose sign it may have.
    all: BTreeSet<(Keeper, u32)>,
    /// Whatever the first of a pair gets, the second gets too, through a mapping and with no call.
    links: BTreeSet<(Keeper, Keeper)>,
    /// The hashes of the commands that were run by processes which kept nothing.
    clean_commands: BTreeSet<u64>,
    /// The hashes of the words that were read in the scenario's folder, or were arguments before any keeper.
    clean_words: BTreeSet<u64>,
}

impl Keepers {
    pub fn add(&mut self, keeper: Keeper, service: u32) {
        let mut found = vec![keeper];
        while let Some(keeper) = found.pop() {
            if self.all.insert((keeper, service)) {
                found.extend(self.linked_to(keeper));
            }
        }
    }

    pub fn link(&mut self, from: Keeper, to: Keeper) {
        self.links.insert((from, to));
        self.pass_on(from, to);
    }

    pub fn linked_to(&self, from: Keeper) -> impl Iterator<Item = Keeper> {
        self.links.range((from, Keeper::Peers)..).take_while(move |it| it.0 == from).map(|it| it.1)
    }

    pub fn has(&self, keeper: Keeper, service: u32) -> bool {
        self.all.contains(&(keeper, service))
    }

    fn services_of(&self, keeper: Keeper) -> Vec<u32> {
        self.all.range((keeper, 0)..=(keeper, u32::MAX)).map(|it| it.1).collect()
    }

    #[inline]
    pub fn pass_on(&mut self, from: Keeper, to: Keeper) {
        if !self.all.is_empty() {
            self.services_of(from).into_iter().for_each(|service| self.add(to, service));
        }
    }

    /// A new program knows only its arguments and its environment, which hold nothing if they were the same without a sign.
    pub fn note_exec(&mut self, process: Pid, command: u64) {
        if self.clean_commands.contains(&command) {
            self.forget(process);
        } else if self.services_of(Keeper::Process(process)).is_empty()
            && self.clean_commands.len() < MAX_COMMANDS
        {
            self.clean_commands.insert(command);
        }
    }

    fn note_words(&mut self, text: &[u8]) {
        let room = MAX_WORDS.saturating_sub(self.clean_words.len());
        self.clean_words.extend(words(text).take(room));
    }

    pub fn forget(&mut self, process: Pid) {
        let keeper = Keeper::Process(process);
        self.services_of(keeper).into_iter().for_each(|it| _ = self.all.remove(&(keeper, it)));
        self.links.retain(|&(from, to)| from != keeper && to != keeper);
    }

    /// No process is left, and so no pipe either.
    pub fn forget_processes(&mut self) {
        self.all.retain(|it| {
            !matches!(it.0, Keeper::Place(Place::Pipe(_)) | Keeper::LentPages | Keeper::Process(_))
        });
        self.links.clear();
    }
}

fn words(text: &[u8]) -> impl Iterator<Item = u64> {
    let words = text.split(|byte| !byte.is_ascii_alphanumeric() && !b"._-".contains(byte));
    words.filter(|word| !word.is_empty()).map(xxh3_64)
}

/// The caller has read `bytes` of `file`, which may be a script.
pub fn on_file_read(kernel: &mut Kernel, file: &Dentry, bytes: &[u8]) {
    on_read(kernel, Place::File(file.number));
    let is_installed = file.regular().is_some_and(|it| it.content.borrow().image.is_installed());
    if is_installed && file.path().starts_with(SCENARIO_FOLDER.as_bytes()) {
        kernel.filesystem.logs.keepers().note_words(bytes);
    }
}

/// The caller has got something from `source`.
pub fn on_read(kernel: &mut Kernel, source: Place) {
    let reader = Keeper::Process(kernel.pid());
    let keepers = kernel.filesystem.logs.keepers();
    keepers.pass_on(Keeper::Place(source), reader);
    if matches!(source, Place::Pipe(_)) {
        keepers.pass_on(Keeper::LentPages, reader);
    }
}

/// The caller has written this `range` of a log. What it has lent to a pipe or a socket shows that.
pub fn on_overwrite(kernel: &mut Kernel, log: &Dentry, range: Range<u64>) {
    let is_hit = |(start, page): (u64, Rc<LentPage>)| {
        start < range.end && range.start < start + page.copy.borrow().len() as u64
    };
    let Some(regular) = log.regular() else { return };
    if regular.content.borrow_mut().image.with_loans(|loans| loans.iter().any(is_hit)) {
        let (keepers, place) = (kernel.filesystem.logs.keepers(), Place::File(log.number));
        keepers.link(Keeper::Place(place), Keeper::LentPages);
        keepers.link(Keeper::Place(place), Keeper::Peers);
    }
}

/// The caller has given something to `receiver`.
#[inline]
pub fn on_write(kernel: &mut Kernel, receiver: Keeper) {
    let writer = Keeper::Process(kernel.pid());
    kernel.filesystem.logs.keepers().pass_on(writer, receiver);
}

/// The caller has got something from its peers. Only a service that awaits its sign is followed, or else
/// one message would make keepers of all.
#[inline]
pub fn on_receive(kernel: &mut Kernel) {
    if !kernel.filesystem.logs.keepers().all.is_empty() && kernel.awaited_line().is_some() {
        let reader = Keeper::Process(kernel.pid());
        kernel.filesystem.logs.keepers().pass_on(Keeper::Peers, reader);
    }
}

/// The caller reads a link's target, or a file's status or extended attributes.
pub fn on_look(kernel: &mut Kernel, file: &Dentry) {
    let reader = Keeper::Process(kernel.pid());
    kernel.filesystem.logs.keepers().pass_on(Keeper::Status(file.number), reader);
}

/// The caller sets such a thing.
pub fn on_change(kernel: &mut Kernel, file: &Dentry) {
    on_write(kernel, Keeper::Status(file.number));
}

/// The caller has made `file` reach this `size`. A small one says little more than an exit status.
pub fn on_growth(kernel: &mut Kernel, file: &Dentry, size: u64) {
    if size > u16::MAX.into() {
        on_change(kernel, file);
    }
}

pub fn on_listing(kernel: &mut Kernel, dir: &Dentry) {
    let reader = Keeper::Process(kernel.pid());
    kernel.filesystem.logs.keepers().pass_on(Keeper::Names(dir.number), reader);
}

/// The caller has given `file` a name. One that a script spells out hides nothing, or else a file with a
/// process id would make a keeper of the server that lists its directory.
pub fn on_name(kernel: &mut Kernel, file: &Dentry) {
    if matches!(file.body, Body::Link(_)) {
        on_change(kernel, file);
    }
    let name = file.name();
    if !kernel.filesystem.logs.keepers().clean_words.contains(&xxh3_64(&name))
        || kernel.plan.watches.iter().any(|it| it.matches(&name))
    {
        file.parent().inspect(|dir| on_write(kernel, Keeper::Names(dir.number)));
    }
}

pub fn on_exec(kernel: &mut Kernel, arguments: &[Vec<u8>], environment: &[Vec<u8>]) {
    if !kernel.plan.logs.is_empty() {
        let words = arguments.iter().chain(environment);
        let command = words.fold(0, |hash, word| xxh3_64_with_seed(word, hash));
        let process = kernel.pid();
        let keepers = kernel.filesystem.logs.keepers();
        keepers.note_exec(process, command);
        if keepers.all.is_empty() {
            arguments.iter().for_each(|it| keepers.note_words(it));
        }
    }
}

/// Whether the caller may have an old sign of `service`.
pub fn is_keeper(kernel: &mut Kernel, service: u32) -> bool {
    let process = Keeper::Process(kernel.pid());
    kernel.filesystem.logs.keepers().has(process, service)
}
