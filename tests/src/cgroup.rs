//! Limits on a test's own processes.

use std::fs;
use std::path::PathBuf;

use crate::{Bench, eventually};

pub const NO_GROUPS: &str = "skipped, since no control group can be made here";

/// A control group with one limit.
pub struct Group(PathBuf);

impl Group {
    /// `files` has the limit's name in each version of cgroups. Returns `None` where our own group can have
    /// no such child.
    pub fn new(bench: &Bench, controller: &str, files: &[&str], limit: u64) -> Option<Self> {
        let own_groups = fs::read_to_string("/proc/self/cgroup").unwrap();
        let own_in = |hierarchy: &str| {
            let own =
                own_groups.lines().find_map(|line| line.split_once(&format!(":{hierarchy}:")));
            Some(PathBuf::from(format!("/sys/fs/cgroup/{hierarchy}{}", own?.1)))
        };
        let name = format!("tidelock-{}", bench.path("").file_name().unwrap().display());
        let folder = own_in(controller).or(own_in(""))?.join(name);
        let group = fs::create_dir(&folder).ok().map(|()| Self(folder))?;
        let file = files.iter().map(|file| group.0.join(file)).find(|file| file.exists())?;
        fs::write(file, limit.to_string()).unwrap();
        Some(group)
    }

    /// Returns the command by which a shell joins it.
    pub fn enter(&self) -> String {
        format!("echo $$ > {}/cgroup.procs", self.0.display())
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        eventually("the group is empty", || fs::remove_dir(&self.0).is_ok());
    }
}
