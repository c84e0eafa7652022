//! What exact runs cost whose programs need the translator: the clusters of `bench/clusters` without their chaos, and
//! a program whose library has pages in doubt. `servers` has a single server of each runtime.

use super::cases::{Case, Figure};

/// Each process would pay for its own translations of libcrypto.
const HANDSHAKES: &str = "
general: { stop_time: 40s }
host_option_defaults: { latency: 5ms }
hosts:
  server:
    processes:
      - path: sh
        args: [-c, 'openssl req -x509 -newkey ed25519 -nodes -subj /CN=server -keyout key -out cert 2> log && exec openssl s_server -www -quiet -key key -cert cert']
        expected_final_state: running
  client:
    count: 4
    processes: [{ path: openssl, args: s_time -connect server:4433 -www / -new -time 15, start_time: 1s }]
";

pub fn all() -> Vec<Case> {
    let mut cases = Vec::new();
    for (suffix, figure) in [("cpu", Figure::Cpu), ("memory", Figure::Memory)] {
        let clusters = ["zookeeper", "rabbitmq", "node"]
            .map(|name| (name, "", format!("../../bench/clusters/{name}.yaml --branch 0s:calm")));
        for (name, scenario, file) in
            clusters.into_iter().chain([("handshakes", HANDSHAKES, "scenario.yaml".into())])
        {
            let command = format!("run {file} --workers 1 --out out");
            let case =
                Case::new(&format!("translator/{name}/{suffix}"), scenario, &command, figure);
            cases.push(Case { before: vec![command], ..case });
        }
    }
    cases
}
