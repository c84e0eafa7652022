//! Calls whose descriptors name their peers, as `strace -yy` has them: `read(4<client0:46922>, …)`.

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;
use syscalls::Sysno;
use tidelock_protocol::HostId;
use tidelock_protocol::record::{Call, Record, Returned};

use super::call::Argument;
use super::{Invocation, Line};
use crate::connections::{Descriptors, Forwarders};
use crate::{Filter, Run};

pub(super) struct Peers(BTreeMap<HostId, Descriptors>);

impl Peers {
    /// A host's names take all its earlier records, so only hosts that the filter names get any. One whose records are
    /// damaged gets none, and the list itself then finds the damage, if it is in the part that is listed.
    pub fn read(run: &Run, filter: &Filter) -> Self {
        let forwarders = Forwarders::new(run);
        let read =
            |&host| Some((host, Descriptors::named(run, host, filter.to, &forwarders).ok()?));
        Self(filter.hosts.par_iter().filter_map(read).collect())
    }

    fn of(&self, line: &Line<'_>, call: &Call<'_>, descriptor: i32) -> Option<String> {
        self.0.get(&line.host)?.peer(call.process, descriptor, line.entry.number).map(String::from)
    }

    /// Returns the peer of the connection that the call has accepted, or else of its first descriptor that has one.
    pub fn of_call(&self, line: &Line<'_>, call: &Call<'_>) -> Option<String> {
        let of_argument = |argument| match argument {
            Argument::Descriptor(descriptor) => self.of(line, call, descriptor),
            _ => None,
        };
        match (Sysno::new(call.number.into()), call.result) {
            _ if self.0.is_empty() => None,
            (Some(Sysno::accept | Sysno::accept4), Returned::Value(new)) => {
                self.of(line, call, new as i32)
            }
            _ => Invocation::of(line.signatures, call).arguments().find_map(of_argument),
        }
    }
}

pub(super) struct Named<'a> {
    pub line: &'a Line<'a>,
    pub peers: &'a Peers,
}

impl fmt::Display for Named<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let &Self { line, peers } = self;
        let Record::Call(call) = &line.entry.record else { return line.fmt(f) };
        write!(f, "{} {} ", line.entry.at, line.run.name(line.host))?;
        line.call(f, call, &|descriptor| peers.of(line, call, descriptor))
    }
}
