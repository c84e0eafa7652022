//! What a seed of a long hunt costs on the clusters of `bench/clusters`. They need Debian's `zookeeper` and `rabbitmq-server`.

use super::cases::{Case, Figure};

/// So many runs are made before the timed ones, and so many are timed.
const FIGURE: Figure = Figure::CpuOfHuntedSeed { first_runs: 4, runs: 16 };

pub fn all() -> Vec<Case> {
    let mut cases = Vec::new();
    // Each fork comes just when the chaos and the client begin.
    for (cluster, forked) in [
        ("zookeeper", "--screen --fork-at 4s"),
        ("rabbitmq", "--screen --fork-at 20s"),
        ("node", "--screen --fork-at 2s"),
        ("etcd", "--screen --fork-at 4s"),
    ] {
        let command = format!(
            "hunt ../../bench/clusters/{cluster}.yaml --keep-going --core-time 10h --jobs 4 --store out"
        );
        for (suffix, option) in
            [("exact", None), ("screened", Some("--screen")), ("forked", Some(forked))]
        {
            let case = Case::new(&format!("hunts/{cluster}/{suffix}"), "", &command, FIGURE);
            let before = vec![format!("{command} --runs 1")];
            cases.push(Case { new_option: option, before, ..case });
        }
    }
    cases
}
