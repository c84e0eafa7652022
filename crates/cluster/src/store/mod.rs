//! An S3 store made of stock Ceph. Each node runs a monitor, an OSD and a RADOS Gateway.
//!
//! Ceph trusts every disk to hold all that it has confirmed. Two nodes of three that are both behind,
//! one of them with a disk from a backup, would form a quorum and deny what the third has. So a
//! [`Node`] starts its daemons only as far as the rules in [`gate`] allow.

mod ceph;
mod configuration;
mod daemon;
mod disk;
mod election;
mod gate;
mod health;
mod history;
mod hold;
mod index;
mod links;
mod node;
mod plan;
mod port;
mod restores;
mod room;
mod scrub;
mod seal;
mod setup;
mod stamp;
mod status;
mod view;
mod watchdog;

pub use self::health::{Condition, Health};
pub use self::node::{Node, NodeOptions};
pub use self::plan::{Access, GATEWAY_PORT, Plan};
pub use self::status::{Stage, Status};

/// Fails with advice unless every program that a node needs is installed.
pub fn require_programs() -> std::io::Result<()> {
    let programs =
        ["ceph", "ceph-mon", "ceph-osd", "ceph-kvstore-tool", "rados", "radosgw", "curl"];
    let advice = "apt-get install ceph-mon ceph-osd radosgw curl";
    programs.into_iter().try_for_each(|name| crate::process::find(name, advice).map(drop))
}
