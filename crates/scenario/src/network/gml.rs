//! Reads a graph in GML. Each attribute is obeyed or refused, unless it only describes something.
//! Graphs of the Internet have millions of edges, so this reads in one pass and builds no tree.

use std::collections::HashMap;
use std::ops::Range;
use std::str::FromStr;

use tidelock_protocol::world::network::Qdisc;
use tidelock_protocol::world::{Chance, Route};

use super::attachment::EdgeQueue;

use crate::document::units::{Bandwidth, Fraction, Time};
use crate::error::{Mistake, Result};

/// Attributes that say nothing of how packets travel: GML's own, and those of Shadow's generators.
#[rustfmt::skip]
const DESCRIPTIONS: [&str; 13] = [
    "Creator", "Version", "id", "label", "name", "comment", "graphics", "LabelGraphics", "multigraph",
    "ip_address", "city_code", "country_code", "asn",
];

#[derive(Default)]
pub struct Graph {
    pub nodes: Vec<Node>,
    /// The place in `nodes` of each id.
    pub places: HashMap<u32, u32>,
    /// For each node, the edges that leave it, quickest first: the other end, and the way there.
    pub edges: Vec<Vec<(u32, Route)>>,
    /// Each direction of the edges that have a bandwidth.
    pub bottlenecks: Vec<Bottleneck>,
    /// The labels of the nodes that have one, by their places.
    pub labels: HashMap<u32, String>,
}

#[derive(Clone, Copy, Default)]
pub struct Node {
    pub id: u32,
    pub bandwidth_up: Option<Bandwidth>,
    pub bandwidth_down: Option<Bandwidth>,
}

#[derive(Clone, Copy)]
pub struct Bottleneck {
    /// The places of the nodes that it leads from and to.
    pub ends: [u32; 2],
    pub route: Route,
    pub bandwidth: Bandwidth,
    pub queue: Qdisc,
}

struct Edge {
    ends: [u32; 2],
    route: Route,
    limits: Option<(Bandwidth, Qdisc)>,
    start: usize,
}

/// `ignored` are further attributes that the scenario says have no meaning.
pub fn parse(text: &str, ignored: &[String]) -> Result<Graph> {
    let at = text.len() - text.trim_start_matches('\u{feff}').len();
    let (mut reader, mut graph) = (Reader { text, at, ignored }, None);
    while graph.is_none() || !reader.rest().is_empty() {
        match reader.token()? {
            key if key.text == "graph" && graph.is_some() => {
                return Err(key.mistake("this is a second graph", "keep one"));
            }
            key if key.text == "graph" => graph = Some(reader.graph()?),
            key => reader.skip(&key)?,
        }
    }
    Ok(graph.expect("the loop ends only after a graph"))
}

#[derive(Clone)]
struct Token<'a> {
    /// With its quotes, if it has them.
    text: &'a str,
    bytes: Range<usize>,
}

impl Token<'_> {
    fn mistake(&self, message: impl Into<String>, help: impl Into<String>) -> Mistake {
        Mistake::new(self.bytes.clone(), message, help)
    }

    fn missing(&self, key: &str) -> Mistake {
        self.mistake(format!("this {} has no `{key}`", self.text), "add one")
    }
}

struct Reader<'a> {
    text: &'a str,
    at: usize,
    ignored: &'a [String],
}

impl<'a> Reader<'a> {
    fn graph(&mut self) -> Result<Graph> {
        let (mut graph, mut edges, mut directed) = (Graph::default(), Vec::new(), false);
        self.list(|reader, key| {
            match key.text {
                "directed" => directed = reader.number()? != 0,
                "edge" => edges.push(reader.edge(key)?),
                "node" => {
                    let (node, label) = reader.node(key)?;
                    graph.labels.extend(label.map(|label| (graph.nodes.len() as u32, label)));
                    if graph.places.insert(node.id, graph.nodes.len() as u32).is_some() {
                        let message = format!("two nodes have the id {}", node.id);
                        return Err(key.mistake(message, "give each its own"));
                    }
                    graph.nodes.push(node);
                }
                _ => reader.skip(key)?,
            }
            Ok(())
        })?;

        graph.edges = vec![Vec::new(); graph.nodes.len()];
        for Edge { ends, route, limits, start } in edges {
            let [source, target] = ends.map(|id| {
                graph.places.get(&id).copied().ok_or_else(|| {
                    let message = format!("this edge names node {id}, which isn't in the graph");
                    Mistake::new(start..start + "edge".len(), message, "add that node")
                })
            });
            let (source, target) = (source?, target?);
            let back = Some([target, source]).filter(|_| !directed && source != target);
            for ends @ [from, to] in [[source, target]].into_iter().chain(back) {
                graph.edges[from as usize].push((to, route));
                let bottleneck = |(bandwidth, queue)| Bottleneck { ends, route, bandwidth, queue };
                graph.bottlenecks.extend(limits.map(bottleneck));
            }
        }
        graph.edges.iter_mut().for_each(|edges| edges.sort_by_key(|(_, route)| route.latency));
        Ok(graph)
    }

    fn node(&mut self, heading: &Token<'_>) -> Result<(Node, Option<String>)> {
        let (mut id, mut node, mut label) = (None, Node::default(), None);
        self.list(|reader, key| {
            match key.text {
                "id" => id = Some(reader.number()?),
                "label" if !reader.rest().starts_with('[') => {
                    label = Some(reader.token()?.text.trim_matches('"').into())
                }
                "host_bandwidth_up" => node.bandwidth_up = Some(reader.quantity()?),
                "host_bandwidth_down" => node.bandwidth_down = Some(reader.quantity()?),
                _ => reader.skip(key)?,
            }
            Ok(())
        })?;
        Ok((Node { id: id.ok_or_else(|| heading.missing("id"))?, ..node }, label))
    }

    fn edge(&mut self, heading: &Token<'_>) -> Result<Edge> {
        let (mut source, mut target, mut latency, mut loss) = (None, None, None, Chance::NEVER);
        let (mut jitter_us, mut bandwidth, mut queue) = (0, None, None);
        self.list(|reader, key| {
            match key.text {
                "source" => source = Some(reader.number()?),
                "target" => target = Some(reader.number()?),
                "latency" => latency = Some(reader.quantity::<Time>()?),
                "jitter" => {
                    let micros = reader.quantity::<Time>()?.0.div_ceil(1000).try_into();
                    jitter_us = micros.map_err(|_| {
                        key.mistake("this jitter is too long", "use at most an hour")
                    })?;
                }
                "packet_loss" => loss = reader.quantity::<Fraction>()?.chance(),
                "bandwidth" if !reader.is_ignored(key) => bandwidth = Some(reader.quantity()?),
                "queue" if !reader.is_ignored(key) => {
                    queue = Some(reader.quantity::<EdgeQueue>()?.0)
                }
                _ => reader.skip(key)?,
            }
            Ok(())
        })?;
        if queue.is_some() && bandwidth.is_none() {
            return Err(heading.mistake(
                "only an edge with a `bandwidth` has a `queue`",
                "add one, or remove the queue",
            ));
        }
        let latency = latency.ok_or_else(|| heading.missing("latency"))?;
        if latency.0 == 0 {
            return Err(heading.mistake("a latency can't be zero", "use at least \"1 us\""));
        }
        if latency.0 < 2 && bandwidth.is_some() {
            return Err(heading.mistake(
                "this latency is too short for an edge with a `bandwidth`",
                "use at least \"1 us\"",
            ));
        }
        let source = source.ok_or_else(|| heading.missing("source"))?;
        let target = target.ok_or_else(|| heading.missing("target"))?;
        let route = Route { latency: latency.span(), loss, jitter_us };
        let limits = bandwidth.map(|bandwidth| (bandwidth, queue.unwrap_or_default()));
        Ok(Edge { ends: [source, target], route, limits, start: heading.bytes.start })
    }

    /// Reads `[ key value … ]`. `entry` reads each value.
    fn list(&mut self, mut entry: impl FnMut(&mut Self, &Token<'a>) -> Result<()>) -> Result<()> {
        let open = self.token()?;
        if open.text != "[" {
            return Err(open.mistake("a list belongs here", "begin it with `[`"));
        }
        let mut seen = Vec::with_capacity(8);
        loop {
            let key = self.token()?;
            match key.text.as_bytes()[0] {
                b']' => return Ok(()),
                b'a'..=b'z' | b'A'..=b'Z' | b'_' => {
                    if seen.contains(&key.text) {
                        let message = format!("`{}` is given twice", key.text);
                        return Err(key.mistake(message, "keep one"));
                    }
                    if !matches!(key.text, "node" | "edge") && !self.is_ignored(&key) {
                        seen.push(key.text);
                    }
                    entry(self, &key)?;
                }
                _ => {
                    return Err(key.mistake("a key belongs here", "quote a value that has a space"));
                }
            }
        }
    }

    fn is_ignored(&self, key: &Token<'_>) -> bool {
        DESCRIPTIONS.contains(&key.text) || self.ignored.iter().any(|name| name == key.text)
    }

    /// Passes over the value of a `key` that has no meaning here, if it may be ignored.
    fn skip(&mut self, key: &Token<'_>) -> Result<()> {
        self.skip_value()?;
        if !self.is_ignored(key) {
            let help = format!(
                "an edge takes `latency`, `jitter`, `packet_loss`, `bandwidth` and `queue`, and a node `host_bandwidth_up` and \
                 `host_bandwidth_down`; to run without this one, add `ignore: [{}]` to `network.graph`",
                key.text
            );
            return Err(key.mistake(format!("`{}` would have no effect here", key.text), help));
        }
        Ok(())
    }

    fn skip_value(&mut self) -> Result<()> {
        let mut depth = 0_usize;
        loop {
            let token = self.token()?;
            match token.text {
                "[" => depth += 1,
                "]" if depth == 0 => return Err(token.mistake("a key has no value", "add one")),
                "]" => depth -= 1,
                _ => {}
            }
            if depth == 0 {
                return Ok(());
            }
        }
    }

    fn number(&mut self) -> Result<u32> {
        let token = self.token()?;
        let wrong = |_| token.mistake("a whole number belongs here", "write one, with no quotes");
        token.text.parse().map_err(wrong)
    }

    fn quantity<T: FromStr<Err = String>>(&mut self) -> Result<T> {
        let token = self.token()?;
        token.text.trim_matches('"').parse().map_err(|problem: String| {
            let (message, help) = problem.rsplit_once("; ").unwrap_or((&problem, ""));
            token.mistake(message, help)
        })
    }

    /// The text from the next token on.
    fn rest(&self) -> &'a str {
        let mut rest = self.text[self.at..].trim_ascii_start();
        while rest.starts_with('#') {
            rest = rest.split_once('\n').unwrap_or_default().1.trim_ascii_start();
        }
        rest
    }

    /// Never empty.
    fn token(&mut self) -> Result<Token<'a>> {
        let rest = self.rest();
        let start = self.text.len() - rest.len();
        let ends_word = |byte: u8| byte.is_ascii_whitespace() || b"[]".contains(&byte);
        let length = match rest.as_bytes().first() {
            Some(b'[' | b']') => Some(1),
            Some(b'"') => rest[1..].find('"').map(|inside| inside + 2),
            Some(_) => Some(rest.bytes().position(ends_word).unwrap_or(rest.len())),
            None => None,
        };
        let length = length.ok_or_else(|| {
            let help = "it should be `graph [ … ]`, with every `[` and `\"` closed";
            Mistake::new(self.at..self.at, "the graph ends too soon", help)
        })?;
        self.at = start + length;
        Ok(Token { text: &rest[..length], bytes: start..self.at })
    }
}
