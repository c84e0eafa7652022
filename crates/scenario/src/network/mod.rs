//! Puts each host on a node of the graph, and keeps routes only among the nodes that have hosts.

mod attachment;
mod edges;
mod gateways;
mod gml;
mod routes;

use std::collections::BTreeMap;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use tidelock_protocol::HostId;
use tidelock_protocol::world::Route;
use tidelock_protocol::world::network::NetworkPlan;

pub use self::edges::Edge;
use self::gml::{Graph, Node};
use crate::ReadSideFile;
use crate::document::{self, Compression, Document, GraphFile, GraphKind, Located};
use crate::error::{Mistake, Result};
use crate::hosts::{HostInstance, Hosts};

const SWITCH: &str = r#"graph [ node [ id 0 ] edge [ source 0 target 0 latency "1 ms" ] ]"#;

const MAX_NODES_IN_USE: usize = 10_000;
// The matrix of routes must fit the world, and leave the hosts' plans 256 MiB.
const _: () = assert!(
    (MAX_NODES_IN_USE.pow(2) * size_of::<Route>()) as u64 + (256 << 20)
        <= tidelock_protocol::layout::WORLD.bytes
);
const MAX_GRAPH_BYTES: u64 = 4 << 30;

pub struct Network {
    /// The nodes that have hosts. With no graph, there is one.
    nodes: Vec<Node>,
    /// For each host, a place in `nodes`.
    node_of_host: Vec<u32>,
    /// A row for each of `nodes`.
    pub routes: Vec<Route>,
    /// For each route, the first bottleneck on it, counted from 1, or zero. Empty if the graph has none.
    pub first_edges: Vec<u16>,
    /// For each host, and then for each bottleneck.
    pub plans: Vec<NetworkPlan>,
}

impl Network {
    pub fn read(
        document: &Document,
        hosts: &mut Hosts,
        text: &str,
        read: &mut ReadSideFile<'_>,
    ) -> Result<Self> {
        let mut plans = attachment::plans(document, hosts)?;
        let Some(section) = &document.network else {
            return Self::without_graph(document, hosts, plans);
        };
        let graph = match hosts.map.gml.as_str() {
            "" => read_graph(&section.graph, text, read)?,
            of_map => gml::parse(of_map, &[])?,
        };
        for nodes in document.hosts.0.iter().filter_map(|(_, host)| host.network_node_id.as_ref()) {
            for first in
                nodes.alternatives().filter(|_| nodes.only().is_none()).map(|range| range.of(None))
            {
                place_of_node(&graph, first, nodes.bytes.clone())?;
            }
        }
        let places = hosts.all.iter().map(|host| place(document, &graph, hosts.placed_with(host)));
        let places: Vec<u32> = places.collect::<Result<_>>()?;
        let mut population = BTreeMap::<u32, usize>::new();
        places.iter().for_each(|&place| *population.entry(place).or_default() += 1);

        let in_use: Vec<u32> = population.keys().copied().collect();
        let (mut routes, mut first_edges) = (matrix(section, &graph, &population)?, Vec::new());
        if graph.bottlenecks.len() > edges::MAX_BOTTLENECKS {
            let help = format!(
                "give one to at most {}, or add `ignore: [bandwidth]`",
                edges::MAX_BOTTLENECKS / 2
            );
            return Err(section.graph.mistake("too many edges have a `bandwidth`", help));
        } else if !graph.bottlenecks.is_empty() {
            let shortest = section.use_shortest_path.unwrap_or(true);
            (routes, first_edges) = edges::extend(&graph, &in_use, &routes, shortest);
            hosts.edges = edges::hosts_for(&graph, hosts, in_use.len());
            for plan in &mut plans {
                plan.first_edge = Some(HostId(hosts.all.len() as u32));
            }
            plans.extend(hosts.edges.iter().map(|edge| edge.plan.clone()));
        }
        Ok(Self {
            plans,
            routes,
            first_edges,
            nodes: in_use.iter().map(|&place| graph.nodes[place as usize]).collect(),
            node_of_host: (places.iter())
                .map(|place| in_use.partition_point(|other| other < place) as u32)
                .collect(),
        })
    }

    fn without_graph(document: &Document, hosts: &Hosts, plans: Vec<NetworkPlan>) -> Result<Self> {
        let mut placed =
            document.hosts.0.iter().filter_map(|(_, host)| host.network_node_id.as_ref());
        if let Some(node) = placed.find(|node| node.only().is_none_or(|only| only.0 != (0..=0))) {
            return Err(node.mistake("there is no graph", "add `network.graph`, or remove this"));
        }
        let node_of_host = vec![0; hosts.all.len()];
        Ok(Self {
            nodes: vec![Node::default()],
            node_of_host,
            routes: vec![Route::default()],
            first_edges: Vec::new(),
            plans,
        })
    }

    /// The host's row in the matrix, and its node.
    pub fn node_of(&self, host: HostId) -> (u32, Node) {
        let row = self.node_of_host[host.index()];
        (row, self.nodes[row as usize])
    }

    pub fn route(&self, source: HostId, destination: HostId) -> Route {
        let [row, column] = [source, destination].map(|host| self.node_of(host).0 as usize);
        self.routes[row * self.nodes.len() + column]
    }
}

/// The place in the graph of the host's node.
fn place(document: &Document, graph: &Graph, host: &HostInstance) -> Result<u32> {
    let Some(id) = host.draws.node else {
        let problem = format!("{} is on no node of the graph", host.name);
        return match graph.nodes.len() {
            1 => Ok(0),
            _ => Err(host.key(document).mistake(problem, "give it a `network_node_id`")),
        };
    };
    let given = host.written(document).network_node_id.as_ref();
    place_of_node(graph, id, given.map_or(&host.key(document).bytes, |nodes| &nodes.bytes).clone())
}

/// The node's `id` was written at `bytes`.
fn place_of_node(graph: &Graph, id: u32, bytes: Range<usize>) -> Result<u32> {
    graph.places.get(&id).copied().ok_or_else(|| {
        let ids: Vec<String> = graph.nodes.iter().map(|node| node.id.to_string()).collect();
        Mistake::unknown(bytes, "node", &id.to_string(), ids.iter().map(|id| &**id))
    })
}

fn matrix(
    section: &document::Network,
    graph: &Graph,
    population: &BTreeMap<u32, usize>,
) -> Result<Vec<Route>> {
    if population.len() > MAX_NODES_IN_USE {
        let help = format!("use at most {MAX_NODES_IN_USE}, or give hosts a `latency` instead");
        return Err(section.graph.mistake("too many nodes have hosts", help));
    }
    let is_measured = matches!(section.graph.kind, GraphKind::World | GraphKind::Matrix);
    let shortest = section.use_shortest_path.unwrap_or(!is_measured);
    let mut matrix = Vec::with_capacity(population.len().pow(2));
    for (&source, &hosts) in population {
        let ways = routes::ways_from(graph, source, shortest);
        for &target in population.keys() {
            let never_taken = (source == target && hosts == 1).then(Route::default);
            matrix.push(ways[target as usize].or(never_taken).ok_or_else(|| {
                let [from, to] = [source, target].map(|place| graph.nodes[place as usize].id);
                let message = format!("there is no way from node {from} to node {to}");
                let help = format!("add `edge [ source {from} target {to} latency \"10 ms\" ]`");
                section.graph.mistake(message, help)
            })?);
        }
    }
    Ok(matrix)
}

fn read_graph(
    graph: &Located<document::Graph>,
    text: &str,
    read: &mut ReadSideFile<'_>,
) -> Result<Graph> {
    match (&graph.kind, &graph.inline, &graph.file) {
        (GraphKind::Switch, None, None) => gml::parse(SWITCH, &[]),
        (GraphKind::Gml, Some(inline), None) => {
            gml::parse(inline, &graph.ignore).map_err(|mistake| match mistake {
                Mistake::InText { bytes, message, help } => {
                    Mistake::new(within_scenario(bytes, inline, text), message, help)
                }
                placed => placed,
            })
        }
        (GraphKind::Gml, None, Some(file)) => {
            let gml = String::from_utf8(read_file(file, read)?).map_err(|_| {
                let help = "add `compression: xz` if it is packed";
                file.path.mistake(
                    format!("can't read `{}`: it is no text in UTF-8", file.path.value),
                    help,
                )
            })?;
            let path = Path::new(file.path.as_str());
            gml::parse(&gml, &graph.ignore)
                .map_err(|mistake| Mistake::Elsewhere(mistake.in_file(path, &gml)))
        }
        _ => Err(graph.mistake(
            "it isn't clear which graph to use",
            "`type: gml` takes either `inline` or `file`, and `1_gbit_switch` takes neither",
        )),
    }
}

pub fn read_file(file: &GraphFile, read: &mut ReadSideFile<'_>) -> Result<Vec<u8>> {
    let unpack = |bytes: Vec<u8>| {
        let Some(Compression::Xz) = file.compression else { return Ok(bytes) };
        let mut unpacked = Vec::new();
        lzma_rust2::XzReader::new(&bytes[..], true)
            .take(MAX_GRAPH_BYTES)
            .read_to_end(&mut unpacked)?;
        Ok(unpacked)
    };
    read(&file.path).and_then(unpack).map_err(|error| {
        let help = "give its path from the scenario, and `compression: xz` if it is packed";
        file.path.mistake(format!("can't read `{}`: {error}", file.path.value), help)
    })
}

/// Where some bytes of an inline graph are in the scenario. YAML has taken the indentation off a
/// block, but has left all else, so count the bytes that aren't white space.
fn within_scenario(bytes: Range<usize>, inline: &Located<String>, text: &str) -> Range<usize> {
    let visible = |byte: &u8| !byte.is_ascii_whitespace();
    let written = text.get(inline.bytes.start..).unwrap_or_default();
    let first = inline.trim_start().chars().next().and_then(|first| written.find(first));
    let before = inline.bytes().take(bytes.start).filter(visible).count();
    let places = (inline.bytes.start..).zip(written.bytes()).skip(first.unwrap_or(0));
    match places
        .filter(|(_, byte)| visible(byte))
        .nth(before.saturating_sub(bytes.is_empty().into()))
    {
        Some((start, _)) => start..start + bytes.len(),
        None => inline.bytes.clone(),
    }
}
