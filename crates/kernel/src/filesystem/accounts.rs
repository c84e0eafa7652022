//! A host's users and groups, and which files of the lower layer are theirs.
//!
//! The machine's own numbers differ from one installation to the next. So an account of the scenario
//! takes its home, shell, groups and files from the machine by name, and gets its number here.

use linux_raw_sys::general::S_IFMT;
use tidelock_protocol::lower::{ACCOUNTS, Answer, Question, split_image};

use super::etc::TERMINAL_GROUP;
use super::inode::Attributes;
use super::lower::read_input;
use crate::prelude::*;

/// The accounts that have the same number on most systems: the number, the user and the group.
const COMMON_ACCOUNTS: [(u32, &str, &str); 6] = [
    (0, "root", "root"),
    (1, "daemon", "daemon"),
    (2, "bin", "bin"),
    (TERMINAL_GROUP, "games", "tty"),
    (33, "www-data", "www-data"),
    (65534, "nobody", "nogroup"),
];

/// Distributions count up from 100 or down from 999, so an image seldom has this one.
const FIRST_SERVICE_ACCOUNT: u32 = 500;

/// What the machine says of one of the scenario's accounts.
struct Installed {
    home_and_shell: String,
    groups: Vec<String>,
    /// Groups that it is no member of, and shares files with.
    other_groups: Vec<String>,
    /// Each as `MODE GROUP PATH`.
    directories: Vec<String>,
}

/// A directory in `/run` that a boot makes for an account.
pub struct RuntimeDirectory {
    pub path: String,
    pub permissions: u16,
    pub owner: (u32, u32),
}

fn text_at(kernel: &Kernel, path: &str) -> Option<String> {
    let Answer::Content(content) = kernel.platform.ask(Question::Content, path.as_bytes()) else {
        return None;
    };
    Some(String::from_utf8_lossy(&read_input(kernel.platform, content.original)).into_owned())
}

fn has_machines_root(kernel: &Kernel) -> bool {
    !kernel.plan.has_own_root && kernel.plan.image.is_empty()
}

fn installed(kernel: &Kernel, user: &String) -> Option<Installed> {
    let is_asked_for = has_machines_root(kernel) && kernel.plan.accounts.contains(user);
    let text = is_asked_for.then(|| text_at(kernel, &format!("{ACCOUNTS}/{user}")))??;
    let (home_and_shell, groups) = text.lines().next()?.rsplit_once(':')?;
    let groups = groups.split_terminator(',').map(String::from).collect();
    let all = |key| text.lines().filter_map(|it| it.strip_prefix(key)).map(String::from).collect();
    let (other_groups, directories) = (all("group "), all("directory "));
    Some(Installed { home_and_shell: home_and_shell.into(), groups, other_groups, directories })
}

/// A host that isn't root's could never become one of its accounts.
fn can_use_accounts(kernel: &Kernel) -> bool {
    kernel.plan.uid == 0 && !kernel.plan.accounts.is_empty()
}

/// Each comes after those that it lies in.
pub fn runtime_directories(kernel: &Kernel) -> Vec<RuntimeDirectory> {
    let mut all = Vec::new();
    for user in kernel.plan.accounts.iter().filter(|_| can_use_accounts(kernel)) {
        let parse = |line: String| {
            let (mode, rest) = line.split_once(' ')?;
            let (group, path) = rest.split_once(' ')?;
            let owner = (ids_of(kernel, user)?.0, id_of(&groups(kernel), group).unwrap_or(0));
            let permissions = u16::from_str_radix(mode, 8).ok()? & 0o7777;
            Some(RuntimeDirectory { path: path.into(), permissions, owner })
        };
        all.extend(
            installed(kernel, user).into_iter().flat_map(|it| it.directories).filter_map(parse),
        );
    }
    all.sort_by(|first, second| first.path.cmp(&second.path));
    all
}

/// The numbers of a user and of its primary group.
pub fn ids_of(kernel: &Kernel, user: &str) -> Option<(u32, u32)> {
    let users = users(kernel);
    let entry = entry_of(&users, user)?;
    id_in(entry).zip(entry.split(':').nth(3)?.parse().ok())
}

/// The names of a user and of its group, by the number that both have.
fn accounts(kernel: &Kernel) -> BTreeMap<u32, (String, String)> {
    let plan = &kernel.plan;
    let name = |uid| if uid == plan.uid { String::from("user") } else { format!("user{uid}") };
    let planned = plan.processes.iter().map(|process| process.uid).chain([plan.uid]);
    let common = COMMON_ACCOUNTS.map(|(id, user, group)| (id, (user.into(), group.into())));
    let mut all: BTreeMap<u32, (String, String)> =
        planned.map(|uid| (uid, (name(uid), name(uid)))).chain(common).collect();
    for name in &plan.accounts {
        if all.values().all(|(user, _)| user != name) {
            all.insert(free_id(&all), (name.clone(), name.clone()));
        }
    }
    all
}

fn free_id<T>(taken: &BTreeMap<u32, T>) -> u32 {
    (FIRST_SERVICE_ACCOUNT..).find(|id| !taken.contains_key(id)).unwrap_or_default()
}

/// The text of `/etc/passwd`.
pub fn users(kernel: &Kernel) -> String {
    let entry = |(id, (user, _)): (u32, (String, String))| {
        let default = || format!("{}:/bin/sh", kernel.plan.working_directory);
        let rest = installed(kernel, &user).map_or_else(default, |it| it.home_and_shell);
        (id, format!("{user}:x:{id}:{id}:{user}:{rest}\n"))
    };
    database(kernel, "/etc/passwd", accounts(kernel).into_iter().map(entry))
}

/// The text of `/etc/group`.
pub fn groups(kernel: &Kernel) -> String {
    let own = accounts(kernel).into_iter().map(|(id, (_, group))| (id, (group, Vec::new())));
    let mut all: BTreeMap<u32, (String, Vec<&str>)> = own.collect();
    for user in &kernel.plan.accounts {
        let Some(Installed { groups, other_groups, .. }) = installed(kernel, user) else {
            continue;
        };
        let joined = groups.into_iter().map(|group| (group, Some(user.as_str())));
        for (group, member) in joined.chain(other_groups.into_iter().map(|group| (group, None))) {
            let id = all.iter().find(|(_, it)| it.0 == group).map_or(free_id(&all), |it| *it.0);
            all.entry(id).or_insert((group, Vec::new())).1.extend(member);
        }
    }
    let entry = |(id, (group, members)): (u32, (String, Vec<&str>))| {
        (id, format!("{group}:x:{id}:{}\n", members.join(",")))
    };
    database(kernel, "/etc/group", all.into_iter().map(entry))
}

/// The text of `/etc/shadow`. Nobody has a password, but root may become anyone.
pub fn passwords(kernel: &Kernel) -> String {
    let users = users(kernel);
    let names = users.lines().filter_map(|entry| entry.split(':').next());
    names.map(|name| format!("{name}:*:::::::\n")).collect()
}

/// The entries of the scenario's own root, if it has one, and then those of ours that it lacks.
fn database(kernel: &Kernel, path: &str, ours: impl Iterator<Item = (u32, String)>) -> String {
    let path = format!("{}{path}", kernel.plan.image);
    let theirs = (!has_machines_root(kernel)).then(|| text_at(kernel, &path)).flatten();
    let theirs = theirs.iter().flat_map(|text| text.lines());
    let taken: BTreeSet<u32> = theirs.clone().filter_map(id_in).collect();
    let ours = ours.filter(|(id, _)| !taken.contains(id)).map(|(_, entry)| entry);
    theirs.map(|entry| format!("{entry}\n")).chain(ours).collect()
}

fn id_in(entry: &str) -> Option<u32> {
    entry.split(':').nth(2)?.parse().ok()
}

fn entry_of<'a>(database: &'a str, name: &str) -> Option<&'a str> {
    database.lines().find(|entry| entry.split(':').next() == Some(name))
}

fn id_of(database: &str, name: &str) -> Option<u32> {
    id_in(entry_of(database, name)?)
}

/// For what lies at `path` in the lower layer. It has `mode` unless its owner is known.
pub fn attributes_of(kernel: &Kernel, path: &[u8], mode: u32) -> Attributes {
    let has_accounts = can_use_accounts(kernel);
    let is_owned = has_accounts || !split_image(path).0.is_empty();
    if let Some(((uid, gid), permissions)) =
        is_owned.then(|| recorded_owner(kernel, path)).flatten()
    {
        return Attributes {
            gid,
            ..Attributes::installed(kernel, mode & S_IFMT | permissions, uid)
        };
    }
    let owner = has_accounts.then(|| customary_owner(kernel, path)).flatten();
    Attributes::installed(kernel, mode, owner.unwrap_or(kernel.plan.uid))
}

fn recorded_owner(kernel: &Kernel, path: &[u8]) -> Option<((u32, u32), u32)> {
    let Answer::Owner { names, mode } = kernel.platform.ask(Question::Owner, path) else {
        return None;
    };
    let names = String::from_utf8(read_input(kernel.platform, names)).ok()?;
    let permissions = u32::from(mode) & !S_IFMT;
    if names.is_empty() {
        return Some(((kernel.plan.uid, kernel.plan.uid), permissions));
    }
    let (user, group) = names.split_once(':')?;
    let numbers = user.parse().ok().zip(group.parse().ok()).or_else(|| {
        let uid = id_of(&users(kernel), user).unwrap_or(0);
        Some((uid, id_of(&groups(kernel), group).unwrap_or(0))).filter(|&ids| ids != (0, 0))
    })?;
    Some((numbers, permissions))
}

/// Packages keep a daemon's data under its account's name, which helps where no owners are known.
fn customary_owner(kernel: &Kernel, path: &[u8]) -> Option<u32> {
    let below = |dir: &str| path.strip_prefix(dir.as_bytes());
    let rest = ["/var/cache/", "/var/lib/", "/var/log/"].into_iter().find_map(below)?;
    let name = rest.split(|&byte| byte == b'/').next()?;
    let account = kernel.plan.accounts.iter().find(|account| account.as_bytes() == name)?;
    id_of(&users(kernel), account)
}
