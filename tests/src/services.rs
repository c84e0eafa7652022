//! Services that are a line of shell, and what the run in the folder `run` says of its services.

use serde_json::json;

use crate::contract::{Ruling, ruling_in};
use crate::{Bench, Ended};

/// A minute of the host `db`, whose one process is a script of Bash. The other fields add YAML in their places.
#[derive(Clone, Copy, Default)]
pub struct Script<'a> {
    pub text: &'a str,
    pub process: &'a str,
    pub host: &'a str,
    pub other_hosts: &'a str,
    pub general: &'a str,
    pub rest: &'a str,
}

impl<'a> Script<'a> {
    pub fn of(text: &'a str) -> Self {
        Self { text, ..Self::default() }
    }

    pub fn scenario(self) -> String {
        let Self { text, process, host, other_hosts, general, rest } = self;
        let process = format!("{{ path: bash, args: {}, {process} }}", json!(["-c", text]));
        let hosts = format!("{{ db: {{ processes: [{process}], {host} }}, {other_hosts} }}");
        format!("general: {{ stop_time: 1 min, {general} }}\nhosts: {hosts}\n{rest}")
    }

    pub fn run(self) -> Ended {
        Bench::default().run(&self.scenario(), "run", "")
    }

    pub fn ruling(self) -> Ruling {
        ruling_in(&Bench::default(), &self.scenario())
    }

    /// The words that `db` prints in a run that must exit with `code`.
    #[track_caller]
    pub fn prints(self, code: i32) -> String {
        let bench = Bench::default();
        bench.run(&self.scenario(), "run", "").expect(code);
        Vec::from_iter(bench.output("run", "db", "stdout").split_whitespace()).join(" ")
    }
}

/// The states of a host's only service, without those that last less than 100 ms.
pub fn lasting_states(bench: &Bench, host: &str) -> Vec<(u64, String)> {
    let listed = bench.tidelock(&format!("trace syscalls run --host {host}")).expect(0).stdout;
    let state = |line: &str| {
        let text = line.split_once("supervisor of process 0: it ")?.1.strip_suffix(" +++")?;
        let is_state = ["is ", "has ", "waits "].iter().any(|it| text.starts_with(it));
        is_state.then(|| (line.split('s').next().unwrap().trim().parse().unwrap(), text.to_owned()))
    };
    let mut all: Vec<(f64, String)> = listed.lines().filter_map(state).collect();
    all.push((f64::MAX, String::new()));
    let lasting = all.array_windows().filter(|[state, next]| next.0 - state.0 > 0.1);
    lasting.map(|[(at, text), _]| (*at as u64, text.clone())).collect()
}
