//! What a node's daemons say when they are asked. A view is always taken after the question has
//! arrived. Even so, a daemon that was paused or is cut off believes in a past that is gone. So views
//! prove something only together, and only if they name one election and one map.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};

use serde::{Deserialize, Serialize};

use super::ceph::{Ceph, GroupQuery, Quorum};
use super::configuration::COPIES;
use super::port::{Question, TIMEOUT};
use super::room;
use super::status::{Published, Status};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    pub status: Status,
    /// That which the monitor believes it is in.
    pub quorum: Option<Quorum>,
    /// Unless the OSD is down, or wasn't asked.
    pub copies: Option<Copies>,
    pub has_gateway: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copies {
    /// Of the OSD's newest map.
    pub epoch: u64,
    /// Each placement group that the OSD has a copy of. It can speak only of those of which it is the
    /// primary, and which have finished peering by that map.
    pub groups: BTreeMap<String, Option<Group>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    /// Whether it has enough whole copies to serve.
    pub is_active: bool,
    /// Whether each of its objects has all its copies.
    pub is_clean: bool,
    /// Whether all its copies have been read since any of its OSDs last came or went.
    #[serde(default)]
    pub is_scrubbed: bool,
    /// The OSDs that have compared their logs.
    pub members: Vec<usize>,
}

impl View {
    pub fn take(ceph: &Ceph, status: &Published, gateway: SocketAddr, question: Question) -> Self {
        let before = status.get();
        let mut view = Self { status: before, ..Self::default() };
        if before.yields_to.is_some() {
            return view;
        }
        view.quorum = ceph.quorum();
        if question == Question::Daemons {
            // The OSD answers from memory, whatever has become of its disk.
            let stamp = status.stamp();
            view.copies =
                Copies::take(ceph, status).filter(|_| stamp.is_none_or(|it| it.is_current()));
            let used_percent = view.copies.as_ref().and_then(|_| room::used_percent(ceph));
            view.status.used_percent = used_percent.or(before.used_percent);
            // One that has just started again answers on its admin socket before it listens.
            view.has_gateway =
                ceph.has_gateway() && TcpStream::connect_timeout(&gateway, TIMEOUT).is_ok();
        }
        let after = status.get();
        view.status.stage = before.stage.min(after.stage);
        view.status.doubt = before.doubt.or(after.doubt);
        view
    }
}

impl Copies {
    fn take(ceph: &Ceph, status: &Published) -> Option<Self> {
        let epoch = ceph.osd_epoch()?;
        let describe = |(id, state): (String, String)| {
            let query = state.starts_with("Started/Primary/Active").then(|| ceph.query(&id));
            let query = query.flatten().filter(|it| it.epoch == epoch);
            let group = query.and_then(|it| Group::of(&it, status.is_scrubbed(&id, it.interval())));
            (id, group)
        };
        Some(Self { epoch, groups: ceph.placement_groups()?.into_iter().map(describe).collect() })
    }

    /// Whether, of each group here, its primary among `all` says so by the same map.
    pub fn all_are(&self, all: &[&Self], is_so: impl Fn(&Group) -> bool) -> bool {
        let of_this_map = || all.iter().filter(|it| it.epoch == self.epoch);
        let is_said = |id| of_this_map().filter_map(|it| it.groups.get(id)?.as_ref()).any(&is_so);
        self.groups.keys().all(is_said)
    }
}

impl Group {
    fn of(query: &GroupQuery, is_scrubbed: bool) -> Option<Self> {
        let is = |state| query.is(state);
        let members = query.acting_recovery_backfill.iter().map(|osd| osd.parse().ok());
        let members: Vec<_> = members.collect::<Option<_>>()?;
        let has_all = members.len() as u64 == COPIES && !is("degraded") && !is("inconsistent");
        let (is_active, is_clean) = (is("active"), is("active") && is("clean") && has_all);
        (is_active || is("peered")).then_some(Self { is_active, is_clean, is_scrubbed, members })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::os::unix::net::UnixListener;

    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn a_gateway_that_does_not_listen_yet_is_none() {
        let folder = tempfile::tempdir().unwrap();
        let admin = UnixListener::bind(folder.path().join("gateway.asok")).unwrap();
        std::thread::spawn(move || {
            for mut peer in admin.incoming().flatten() {
                BufReader::new(&peer).skip_until(0).unwrap();
                peer.write_all(b"\0\0\0\x02{}").unwrap();
            }
        });
        let port = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        port.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = port.local_addr().unwrap().as_socket().unwrap();
        let ceph = Ceph { folder: folder.path().into(), restores: Default::default() };
        let view = || View::take(&ceph, &Published::default(), address, Question::Daemons);
        assert!(!view().has_gateway);
        port.listen(1).unwrap();
        assert!(view().has_gateway);
    }
}
