//! A model of a file system that promises no more than POSIX does. It is fed the calls that `strace`
//! saw, and says what a power cut after each might leave.
//!
//! A file's bytes last only once the file is synced, and a name only once its directory is. Whatever
//! is not synced may last too, in any order. `syncfs` vouches for names alone: it doesn't tell of a
//! failed write that another program's `syncfs` has met first.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

pub const CALLS: &str = "open,openat,creat,mkdir,mkdirat,symlink,symlinkat,link,linkat,rename,renameat,\
    renameat2,unlink,unlinkat,rmdir,write,writev,pwrite64,pwritev,ftruncate,fallocate,copy_file_range,\
    fsync,fdatasync,syncfs";

pub type Inode = usize;
const ROOT: Inode = 0;

/// By path, each inode that is there, and whether it has all that was written to it. A journal grows
/// after it has got its name, so it also has its length.
pub type Remains = BTreeMap<PathBuf, (Inode, bool, Option<u64>)>;

#[derive(Default)]
struct Node {
    entries: BTreeMap<PathBuf, Inode>,
    synced_entries: BTreeMap<PathBuf, Inode>,
    has_unsynced_bytes: bool,
    /// For a journal, how much of it is synced, and how much is written.
    lengths: Option<(u64, u64)>,
}

pub struct Disk {
    /// The command's working directory.
    root: PathBuf,
    nodes: Vec<Node>,
}

impl Disk {
    /// Takes what is there for the work of a writer that was killed before it synced any name.
    pub fn new(root: &Path) -> Self {
        let mut disk = Self { root: root.into(), nodes: vec![Node::default()] };
        let mut pending = vec![root.to_owned()];
        while let Some(folder) = pending.pop() {
            for entry in folder.read_dir().into_iter().flatten().flatten() {
                disk.create(&entry.path());
                pending.push(entry.path());
            }
        }
        disk
    }

    fn create(&mut self, path: &Path) {
        self.nodes.push(Node::default());
        self.name(path, Some(self.nodes.len() - 1));
    }

    /// `line` is a call that succeeded, as `strace -y` prints it.
    pub fn apply(&mut self, line: &str) {
        let Some((call, rest)) = line.split_once('(') else { return };
        let arguments = rest.rsplit_once(" = ").map_or(rest, |(arguments, _)| arguments);
        let paths = self.paths_in(call, arguments);
        let (Some(first), Some(last)) = (paths.first(), paths.last()) else { return };
        match call.trim_end_matches("at2").trim_end_matches("at") {
            "open" if !arguments.contains("O_CREAT") || self.find(first).is_some() => {}
            "open" | "cre" | "mkdir" | "symlink" => self.create(last),
            "link" => self.name(last, self.find(first)),
            "rename" => {
                self.name(last, self.find(first));
                self.name(first, None);
            }
            "unlink" | "rmdir" => self.name(first, None),
            "syncfs" => self.nodes.iter_mut().for_each(Node::sync_names),
            "fsync" | "fdatasync" => {
                self.find(first).into_iter().for_each(|it| self.nodes[it].sync())
            }
            _ => {
                let Some(node) = self.find(last).map(|inode| &mut self.nodes[inode]) else {
                    return;
                };
                node.has_unsynced_bytes = true;
                if last.ends_with("ledger.journal") {
                    assert_eq!(call, "pwrite64");
                    let numbers = arguments.trim_end_matches([')', ' ']).rsplit(", ").take(2);
                    node.lengths.get_or_insert_default().1 =
                        numbers.map(|number| number.parse::<u64>().unwrap()).sum();
                }
            }
        }
    }

    /// A descriptor is shown as `3</path>`, and a name that follows one is relative to it.
    fn paths_in(&self, call: &str, arguments: &str) -> Vec<PathBuf> {
        let (mut paths, mut directory) = (Vec::new(), None);
        for argument in arguments.trim_end().trim_end_matches(')').split(", ") {
            match (argument.strip_prefix('"'), argument.split_once('<')) {
                (Some(_), _) if call.contains("write") => break,
                (Some(name), _) => {
                    let directory = directory.take().unwrap_or(self.root.clone());
                    paths.push(directory.join(name.trim_end_matches('"')));
                }
                (_, Some((_, path))) => {
                    paths.extend(directory.replace(path.trim_end_matches('>').into()))
                }
                _ => {}
            }
        }
        paths.into_iter().chain(directory).collect()
    }

    fn find(&self, path: &Path) -> Option<Inode> {
        let mut names = path.strip_prefix(&self.root).ok()?.iter();
        names.try_fold(ROOT, |inode, name| self.nodes[inode].entries.get(Path::new(name)).copied())
    }

    fn name(&mut self, path: &Path, inode: Option<Inode>) {
        if let (Some(parent), Some(name)) =
            (path.parent().and_then(|it| self.find(it)), path.file_name())
        {
            match inode {
                Some(inode) => self.nodes[parent].entries.insert(name.into(), inode),
                None => self.nodes[parent].entries.remove(Path::new(name)),
            };
        }
    }

    /// What is there if nothing is lost.
    pub fn whole(&self) -> Remains {
        self.remains(&|_, _| true)
    }

    /// What a power cut now might leave: all of the names that aren't synced or none, or just one of
    /// them, or all but one. Bytes that aren't synced are always lost, which is the worst for them.
    pub fn after_a_power_cut(&self) -> BTreeSet<Remains> {
        let unsynced = self.nodes.iter().enumerate().flat_map(|(inode, node)| {
            let names = node.entries.keys().chain(node.synced_entries.keys());
            let names = names.filter(|&it| node.entries.get(it) != node.synced_entries.get(it));
            names.map(move |name| (inode, name.as_path()))
        });
        // Among hundreds of names that wait for one `syncfs`, a few stand for the rest.
        let unsynced: Vec<_> = unsynced.collect();
        let chosen = unsynced.iter().step_by(unsynced.len() / 16 + 1).copied().map(Some);
        let states = chosen.chain([None]).flat_map(|chosen| {
            [true, false]
                .map(|lasts| self.remains(&|at, name| (Some((at, name)) == chosen) == lasts))
        });
        states.collect()
    }

    fn remains(&self, lasts: &dyn Fn(Inode, &Path) -> bool) -> Remains {
        let (mut remains, mut pending) = (Remains::new(), vec![(PathBuf::new(), ROOT)]);
        while let Some((path, inode)) = pending.pop() {
            let Node { entries, synced_entries, has_unsynced_bytes, lengths } = &self.nodes[inode];
            let new = entries.iter().filter(|(name, _)| lasts(inode, name));
            let old = synced_entries.iter().filter(|(name, _)| !lasts(inode, name));
            let children = new.chain(old).filter(|(name, _)| !is_draft(name));
            pending.extend(children.map(|(name, &child)| (path.join(name), child)));
            let (synced, written) = lengths.unwrap_or_default();
            let length = path.ends_with("ledger.journal").then(|| synced.midpoint(written));
            remains.insert(path, (inode, !has_unsynced_bytes, length));
        }
        remains
    }
}

/// Drafts lie under such names, and nothing reads them after a restart.
pub fn is_draft(name: &Path) -> bool {
    name.to_string_lossy().starts_with(".tidelock-") && name != ".tidelock-run"
}

impl Node {
    fn sync_names(&mut self) {
        self.synced_entries = self.entries.clone();
    }

    fn sync(&mut self) {
        self.sync_names();
        self.has_unsynced_bytes = false;
        self.lengths = self.lengths.map(|(_, written)| (written, written));
    }
}
