//! What a node must be known to do even while it is silent. It posts a notice with the monitors first,
//! and withdraws it afterwards, so a silent node that has none is not doing that.
//!
//! A command may arrive late, or twice. No key is used again, so that can only leave a notice too many.

use std::io;

use super::ceph::Ceph;
use crate::secret;

#[derive(Clone, Copy, Debug)]
pub enum Notice {
    /// The node's OSD may be running though it has not caught up.
    Peering,
    /// The node's monitor may release the pools.
    Releasing,
}

/// One that has been committed.
pub struct Posted(String);

pub struct Notices(Vec<String>);

/// Says for good that the node posts notices, which one of an older version doesn't.
pub fn promise(ceph: &Ceph, node: usize) -> io::Result<()> {
    ceph.run(&format!("ceph config-key set {} yes", promise_of(node))).map(drop)
}

fn promise_of(node: usize) -> String {
    format!("tidelock/posts-notices/{node}")
}

impl Notice {
    pub fn post(self, ceph: &Ceph, node: usize) -> io::Result<Posted> {
        let key = self.prefix(node) + &secret()?;
        ceph.run(&format!("ceph config-key set {key} yes")).map(|_| Posted(key))
    }

    /// Also those that the node left behind before it restarted.
    pub fn withdraw(self, ceph: &Ceph, node: usize) -> io::Result<()> {
        let remove = |key| ceph.run(&format!("ceph config-key rm {key}")).map(drop);
        Notices::read(ceph)?.of(self, node).try_for_each(remove)
    }

    fn prefix(self, node: usize) -> String {
        format!("tidelock/{self:?}/{node}/")
    }
}

impl Posted {
    /// Of two nodes that post a notice and then call this, at least one sees the other's.
    pub fn read_all(&self, ceph: &Ceph) -> io::Result<Notices> {
        let notices = Some(Notices::read(ceph)?).filter(|it| it.0.contains(&self.0));
        notices.ok_or_else(|| io::Error::other("a monitor is behind"))
    }
}

impl Notices {
    /// They may be out of date.
    pub fn read(ceph: &Ceph) -> io::Result<Self> {
        ceph.keys().map(Self)
    }

    /// A node that has made no [`promise`] may be doing anything.
    pub fn has(&self, notice: Notice, node: usize) -> bool {
        self.of(notice, node).next().is_some() || !self.0.contains(&promise_of(node))
    }

    fn of(&self, notice: Notice, node: usize) -> impl Iterator<Item = &String> {
        let prefix = notice.prefix(node);
        self.0.iter().filter(move |key| key.starts_with(&prefix))
    }
}
