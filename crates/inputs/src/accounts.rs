//! The machine's system accounts, and the owners and modes of their files.
//!
//! Everything is given by name, because each installation numbers its accounts in its own way. The
//! files of root and of people have no owner here, so no answer depends on who runs the simulator.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Take;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;

use tidelock_protocol::lower::{ACCOUNTS, Question};

use crate::source::{Found, Tree};
use crate::{Fact, Result};

const SYSTEM_IDS: Range<u32> = 1..1000;

/// The machine's root, with [`ACCOUNTS`] and answers to [`Question::Owner`] added.
pub(crate) struct WithAccounts<T> {
    root: T,
    databases: OnceLock<Databases>,
}

struct Databases {
    users: Vec<Entry>,
    groups: Vec<Entry>,
}

/// A line of `/etc/passwd` or `/etc/group`.
struct Entry {
    name: String,
    id: u32,
    /// The fields after the id.
    rest: Vec<String>,
}

impl<T> WithAccounts<T> {
    pub fn new(root: T) -> Self {
        Self { root, databases: OnceLock::new() }
    }
}

impl<T: Tree> Tree for WithAccounts<T> {
    fn open(&self, path: &Path) -> Option<Take<File>> {
        self.root.open(path)
    }

    fn look(&self, question: Question, path: &Path) -> Result<Found> {
        let load = || Databases { users: read("/etc/passwd"), groups: read("/etc/group") };
        let found = match (question, path.strip_prefix(ACCOUNTS)) {
            (Question::Owner, _) => self.databases.get_or_init(load).owner(path).map(Found::from),
            (Question::Content, Ok(name)) => {
                self.databases.get_or_init(load).describe(name).map(|it| Found::content(it.into()))
            }
            _ => return self.root.look(question, path),
        };
        Ok(found.unwrap_or(Fact::Missing.into()))
    }
}

fn read(path: &str) -> Vec<Entry> {
    let entry = |line: &str| {
        let mut fields = line.split(':').map(String::from);
        Some(Entry {
            name: fields.next()?,
            id: fields.nth(1)?.parse().ok()?,
            rest: fields.collect(),
        })
    };
    fs::read_to_string(path).unwrap_or_default().lines().filter_map(entry).collect()
}

fn system_name(all: &[Entry], id: u32) -> Option<&str> {
    all.iter().find(|it| it.id == id && SYSTEM_IDS.contains(&id)).map(|it| it.name.as_str())
}

/// What packages have `systemd-tmpfiles` make for `user` in `/run`, each as `MODE GROUP PATH`.
fn runtime_directories(user: &str) -> BTreeSet<String> {
    let files = fs::read_dir("/usr/lib/tmpfiles.d").into_iter().flatten().flatten();
    let texts = Vec::from_iter(files.filter_map(|file| fs::read_to_string(file.path()).ok()));
    let lines = texts.iter().flat_map(|text| text.lines());
    lines.filter_map(|line| runtime_directory(line, user)).collect()
}

/// The format is that of tmpfiles.d(5). A path with a specifier or an escape in it is passed over.
fn runtime_directory(line: &str, user: &str) -> Option<String> {
    let mut fields = line.split_whitespace();
    let mut next_or = |default| fields.next().filter(|it| *it != "-").unwrap_or(default);
    let [kind, path, mode, owner, group] = ["", "", "755", "root", "root"].map(&mut next_or);
    let below = path.strip_prefix("/var").unwrap_or(path).strip_prefix("/run/")?;
    let mode = u16::from_str_radix(mode.trim_start_matches(['~', ':']), 8).ok()?;
    (kind.starts_with(['d', 'D']) && owner == user && !below.contains(['%', '\\']))
        .then(|| format!("{mode:o} {group} /run/{below}"))
}

impl Databases {
    fn describe(&self, name: &Path) -> Option<String> {
        let user = self.users.iter().find(|it| *name == *it.name && SYSTEM_IDS.contains(&it.id))?;
        let [gid, _comment, home, shell] = &user.rest[..] else { return None };
        let has_user = |group: &&Entry| {
            let mut members = group.rest.iter().flat_map(|members| members.split(','));
            group.id.to_string() == *gid || members.any(|member| member == user.name)
        };
        let others = self.groups.iter().filter(has_user).filter(|group| group.name != user.name);
        let mut groups = Vec::from_iter(others.map(|group| group.name.as_str()));
        groups.sort_unstable();
        let mut text = format!("{home}:{shell}:{}", groups.join(","));
        let sharers = self.groups_in_home(user, Path::new(home)).into_iter();
        let sharers = sharers.filter(|group| *group != user.name && !groups.contains(group));
        text.extend(sharers.map(|group| format!("\ngroup {group}")));
        text.extend(runtime_directories(&user.name).iter().map(|it| format!("\ndirectory {it}")));
        Some(text)
    }

    /// The groups of the user's own entries in its home. Postfix's mail drop has one of which nobody
    /// is a member, and Postfix doesn't start without it.
    fn groups_in_home(&self, user: &Entry, home: &Path) -> BTreeSet<&str> {
        let entries = fs::read_dir(home).into_iter().flatten().flatten();
        let own = entries.filter_map(|it| it.metadata().ok()).filter(|it| it.uid() == user.id);
        own.filter_map(|it| system_name(&self.groups, it.gid())).collect()
    }

    fn owner(&self, path: &Path) -> Option<Fact> {
        let metadata = path.symlink_metadata().ok()?;
        let user = system_name(&self.users, metadata.uid());
        let group = system_name(&self.groups, metadata.gid());
        let names = format!("{}:{}", user.unwrap_or("root"), group.unwrap_or("root"));
        let is_of_system = metadata.uid() < SYSTEM_IDS.end && user.or(group).is_some();
        is_of_system.then_some(Fact::Owner { names, mode: metadata.mode() as u16 & 0o7777 })
    }
}

#[test]
fn only_an_accounts_own_directories_in_run_are_taken_from_tmpfiles() {
    for (line, expected) in [
        ("d /run/db 2775 db db - -", Some("2775 db /run/db")),
        ("D!  /var/run/db/a  -  db", Some("755 root /run/db/a")),
        ("d /run/db 0755 other db", None),
        ("d /var/log/db 0755 db db", None),
        ("f /run/db 0644 db db", None),
        ("# d /run/db 0755 db db", None),
    ] {
        assert_eq!(runtime_directory(line, "db").as_deref(), expected, "{line}");
    }
}
