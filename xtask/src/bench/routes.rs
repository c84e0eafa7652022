//! What a shared bottleneck costs.

use anyhow::Result;

use super::lab::Lab;

const TRANSFERS: &str = r#"
general: { stop_time: 15s, defaults: tidelock }
network:
  graph:
    type: gml
    inline: |
      graph [
        node [ id 0 ] node [ id 1 ] edge [ source 0 target 0 latency "1 ms" ] edge [ source 1 target 1 latency "1 ms" ]
        edge [ source 0 target 1 latency "10 ms" RATE ]
      ]
host_option_defaults: { bandwidth: 50Mbit }
hosts:
  sink: { count: 8, network_node_id: 1, processes: [{ path: iperf3, args: -s -1 }] }
  source: { count: 8, network_node_id: 0, processes: [{ path: iperf3, args: '-c sink{index} -t 10', start_time: 1s }] }
"#;

/// The CPU of transfers across an edge whose bandwidth is enough for all, as a multiple of that with no bandwidth.
pub fn edge(lab: &mut Lab) -> Result<Vec<f64>> {
    let [with, without] =
        [r#"bandwidth "1 Gbit""#, ""].map(|rate| lab.cost(&TRANSFERS.replace("RATE", rate)));
    Ok(vec![with?.cpu_s / without?.cpu_s])
}
