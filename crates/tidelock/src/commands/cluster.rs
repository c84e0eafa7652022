use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tidelock_cluster::{BUCKET, Process};

use crate::checkers::Checkers;
use crate::error::{Error, Exit, Result};
use crate::output::{conclude, note};
use crate::sweeping::until_signal;

/// Start a queue, a store and workers on this machine, each as a process, until stopped
#[derive(clap::Args)]
#[command(after_help = "\
It needs Debian's nats-server, ceph-mon, ceph-osd, radosgw and curl, but no root. It prints the
command that gives it work. Started again with the same folder, it still has its results.

Example:
  tidelock cluster rehearsal --workers 8")]
pub struct Cluster {
    /// For the servers' disks, and everybody's logs; empty at first
    folder: PathBuf,
    /// Worker processes, each of which runs one seed at a time
    #[arg(long, value_name = "N", default_value_t = 4)]
    workers: usize,
    /// The workers serve the store s3://tidelock/NAME
    #[arg(long, default_value = "sweep")]
    name: String,
    #[command(flatten)]
    checkers: Checkers,
}

impl Cluster {
    pub fn execute(self) -> Result<Exit> {
        if !cfg!(feature = "fleet") {
            let problem = "a cluster's workers need a build with the `fleet` feature";
            return Err(
                Error::new(Exit::BadInput, problem).help("build it without --no-default-features")
            );
        }
        let failed =
            |error| Error::new(Exit::NoResult, format_args!("the cluster failed: {error}"));
        let cluster = tidelock_cluster::Cluster::open(&self.folder).map_err(|error| {
            Error::new(Exit::BadInput, format_args!("can't keep a cluster there: {error}"))
        })?;
        let (mut processes, instructions) = self.start(&cluster).map_err(failed)?;
        conclude(Exit::Passed, instructions)?;
        note("ready; Ctrl-C stops it all");
        until_signal(async {
            while !processes.is_empty() {
                tokio::time::sleep(Duration::from_secs(1)).await;
                processes.retain_mut(|process| process.check().map_err(note).is_ok());
            }
            Ok(())
        })?;
        Ok(Exit::Passed)
    }

    fn start(&self, cluster: &tidelock_cluster::Cluster) -> io::Result<(Vec<Process>, String)> {
        // It may be beside a scenario, and holds secrets.
        std::fs::write(self.folder.join(tidelock_inputs::MARKER), "")?;
        let mut processes = cluster.start_within_this_process()?;
        let (queue, store) = (cluster.queue(), format!("s3://{BUCKET}/{}", self.name));
        for index in 0..self.workers {
            let cache = self.folder.join(format!("worker{index}"));
            let log = cache.with_extension("log");
            processes.push(Process::start(std::env::current_exe()?, &log, |command| {
                command.args(["worker", "--jobs=1", "--queue", &queue, "--store", &store]);
                command.args(self.checkers.allow_checkers.then_some("--allow-checkers"));
                command.arg("--cache").arg(&cache).envs(cluster.variables())
            })?);
        }
        let variables = cluster.write_variables()?;
        let instructions = format!(
            ". {}\ntidelock sweep SCENARIO --seeds 1..1000 --store {store} --queue {queue}",
            variables.display()
        );
        Ok((processes, instructions))
    }
}
