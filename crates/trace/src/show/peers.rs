//! The overlay as a list, as JSON, and as a graph for Graphviz.

use std::io::{self, Write};

use serde_json::json;
use tidelock_protocol::HostId;

use super::Style;
use crate::Run;
use crate::connections::{Edge, Overlay};

/// Returns the edges that touch any of `hosts`, or all if that is empty.
fn edges_of<'a>(overlay: &'a Overlay, hosts: &'a [HostId]) -> impl Iterator<Item = &'a Edge> {
    let is_chosen = |host: &HostId| hosts.is_empty() || hosts.binary_search(host).is_ok();
    overlay.edges.iter().filter(move |edge| edge.hosts.iter().any(is_chosen))
}

pub fn peers(
    run: &Run,
    overlay: &Overlay,
    hosts: &[HostId],
    style: Style,
    out: &mut dyn Write,
) -> io::Result<()> {
    for edge in edges_of(overlay, hosts) {
        let &Edge { connections, has_udp, bytes: [there, back], is_forwarded, .. } = edge;
        let [one, other] = edge.hosts.map(|host| run.name(host));
        if style == Style::Json {
            let row = json!({
                "hosts": [one, other], "bytes": [there, back], "tcp_connections": connections,
                "udp": has_udp, "forwarded": is_forwarded,
            });
            writeln!(out, "{row}")?;
            continue;
        }
        let tcp = (connections > 0).then(|| format!("{connections} tcp"));
        let ways = Vec::from_iter(tcp.as_deref().into_iter().chain(has_udp.then_some("udp")))
            .join(" and ");
        let through = if is_forwarded { ", through a NAT or a router" } else { "" };
        writeln!(out, "{one} {other}: {ways}, {there} bytes there and {back} back{through}")?;
    }
    if style == Style::Text {
        writeln!(out, "{}", overlay.describe(run))?;
    }
    Ok(())
}

pub fn dot(run: &Run, overlay: &Overlay, hosts: &[HostId], out: &mut dyn Write) -> io::Result<()> {
    writeln!(out, "graph peers {{")?;
    for &host in if hosts.is_empty() { &overlay.members } else { hosts } {
        writeln!(out, "  {:?};", run.name(host))?;
    }
    for edge in edges_of(overlay, hosts) {
        let [one, other] = edge.hosts.map(|host| run.name(host));
        let style = if edge.is_forwarded { " [style=dashed]" } else { "" };
        writeln!(out, "  {one:?} -- {other:?}{style};")?;
    }
    writeln!(out, "}}")
}
