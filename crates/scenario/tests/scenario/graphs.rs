use std::fs;
use std::io::Write;

use lzma_rust2::{XzOptions, XzWriter};
use proptest::prelude::*;
use tidelock_protocol::Span;
use tidelock_protocol::world::Chance;
use tidelock_scenario::{Found, Scenario};

use crate::mistakes::assert_reported;
use crate::{path, resolve, second};

/// The edges begin on line 9. Hosts h0 to h3 are on nodes 0, 1, 2 and 0.
pub fn triangle(shortest: bool, edges: &[String]) -> String {
    format!(
        "general: {{ stop_time: 1 }}
hosts: {{ h: {{ count: 4, network_node_id: 0..2, processes: [] }} }}
network:
  use_shortest_path: {shortest}
  graph:
    type: gml
    inline: |
      graph [ node [ id 0 ] node [ id 1 ] node [ id 2 ] node [ id 9 graphics [ x 1 ] ] # a comment
        {}
      ]",
        edges.join("\n        ")
    )
}

pub fn edge(source: u32, target: u32, latency_ms: u64) -> String {
    format!("edge [ source {source} target {target} latency \"{latency_ms} ms\" packet_loss 0.1 ]")
}

#[test]
fn packets_take_the_shortest_way_or_the_direct_edge() {
    let edges = [
        edge(0, 0, 70),
        edge(0, 1, 5),
        edge(1, 2, 60),
        edge(0, 2, 90),
        edge(0, 9, 1),
        edge(9, 2, 2),
    ];
    let resolved = resolve(&triangle(true, &edges), 1);
    let latency_ms = |source, target| path(resolved.world(), source, target, 0).latency.as_millis();
    assert_eq!(
        [latency_ms("h2", "h0"), latency_ms("h1", "h2"), latency_ms("h0", "h3")],
        [3, 8, 70]
    );
    assert_eq!(path(resolved.world(), "h0", "h2", 0).loss, Chance(190_000_000));

    let direct = resolve(&triangle(false, &edges), 1);
    assert_eq!(path(direct.world(), "h2", "h0", 0).latency, Span::from_millis(90));
}

#[test]
fn the_jitter_of_edges_adds_up_along_the_way() {
    let jittery = |edge: String, jitter| edge.replace(']', &format!("jitter \"{jitter}\" ]"));
    let edges = [edge(0, 0, 1), jittery(edge(0, 1, 5), "2 ms"), jittery(edge(1, 2, 5), "30 us")];
    let resolved = resolve(&triangle(true, &edges), 1);
    let jitter_us = |target| path(resolved.world(), "h0", target, 0).jitter.as_micros();
    assert_eq!(["h1", "h2", "h3"].map(jitter_us), [2000, 2030, 0]);
}

#[test]
fn mistakes_in_a_graph_are_shown_in_the_scenario() {
    let broken = |line: &str| triangle(true, &[edge(0, 0, 1), line.to_owned()]);
    assert_reported(&broken(&edge(0, 1, 0)), 10, &["can't be zero"]);
    assert_reported(&broken(&edge(0, 7, 1)), 10, &["node 7"]);
    assert_reported(&broken("edge [ latency \"1 mss\" ]"), 10, &["is not a time"]);
    assert_reported(&broken("edge [ latency 1 ms ]"), 10, &["no value"]);
    assert_reported(&broken("edge ["), 10, &["no `latency`"]);
    assert_reported(&broken("label ["), 11, &["ends too soon"]);
    assert_reported(&broken("label \"open"), 10, &["ends too soon"]);
    assert_reported(&broken(&edge(0, 1, 1)), 6, &["no way from node 0 to node 2"]);
    let directed = ["directed 1".to_owned(), edge(0, 0, 1), edge(0, 1, 1), edge(1, 2, 1)];
    assert_reported(&triangle(true, &directed), 6, &["no way from node 1 to node 0"]);
}

#[test]
fn a_packed_graph_file_is_kept_for_replay() {
    let folder = tempfile::tempdir().unwrap();
    let mut packed = XzWriter::new(Vec::new(), XzOptions::with_preset(1)).unwrap();
    write!(packed, "graph [ node [ id 0 ] {} ]", edge(0, 0, 33)).unwrap();
    fs::write(folder.path().join("net.gml.xz"), packed.finish().unwrap()).unwrap();
    let file = folder.path().join("test.yaml");
    let text = "
general: { stop_time: 1 }
network: { graph: { type: gml, file: { path: net.gml.xz, compression: xz } } }
hosts: { h: { count: 2, processes: [] } }";
    fs::write(&file, text).unwrap();

    let loaded = Scenario::load(&file).unwrap();
    drop(folder);
    let again = Scenario::parse(loaded.text(), &file, loaded.side_files()).unwrap();
    let [resolved, first] = [again, loaded].map(|it| it.resolve(1, |_| Found::Nothing).unwrap());
    assert_eq!(resolved.table, first.table);
    assert_eq!(path(resolved.world(), "h0", "h1", 0).latency, Span::from_millis(33));
}

proptest! {
    #[test]
    fn least_latencies_never_exceed_a_path(latencies_ms in prop::array::uniform9(1..99_u64), seed: u64) {
        let edges = (0..9).map(|place| edge(place / 3, place % 3, latencies_ms[place as usize]));
        let edges: Vec<_> = edges.chain(["directed 1".to_owned()]).collect();
        let text = triangle(seed % 2 == 0, &edges).replace("stop_time: 1", "stop_time: 20") + "
host_option_defaults: { latency: 0..9ms }
faults: [{ do: link, every: 2s, for: 3s, pick: 1, latency: 0..20ms }]";
        let resolved = resolve(&text, seed);
        let world = resolved.world();
        for source in world.hosts() {
            for target in world.hosts().filter(|&target| target != source) {
                let least = world.min_latency_out(source) + world.min_latency_in(target);
                prop_assert!(least > Span::ZERO);
                for at in (0..20).map(second) {
                    prop_assert!(least <= world.path(source, target, at).latency);
                }
            }
        }
    }
}

#[test]
fn an_attribute_is_obeyed_refused_or_listed_as_having_no_effect() {
    let with = |attributes: &str| {
        let edges = [edge(0, 0, 1), edge(0, 1, 1), edge(1, 2, 1)];
        triangle(
            true,
            &[&edges[..], &[format!("edge [ source 0 target 2 latency \"9 ms\" {attributes} ]")]]
                .concat(),
        )
    };
    let problem = |text: &str| crate::try_resolve(text, 1).err().map(|error| error.to_string());
    assert_eq!(problem(&with("label \"far\" label \"away\"")), None);
    let shaped = with("capacity \"10 Mbit\"");
    assert!(problem(&shaped).unwrap().contains("`capacity` would have no effect"));
    assert_eq!(problem(&shaped.replace("type: gml", "type: gml\n    ignore: [capacity]")), None);
    assert!(problem(&with("latency \"1 ms\"")).unwrap().contains("`latency` is given twice"));
    assert!(problem(&with("] ] graph [ node [ id 0")).unwrap().contains("a second graph"));
}
