//! Holds how a host's processes ended, and what they reported, against the scenario. Each end of a listed process,
//! each crash, each report, and each failure of a descendant that the [`judgement`] doesn't clear fails the run,
//! unless the scenario expects or allows it, a fault did it, or it is the giving up after an error of the disk.

mod background;
mod breach;
mod ends;
mod evidence;
mod jobs;
mod judgement;
mod tools;
mod tries;
mod unlisted;
mod words;

use std::collections::BTreeMap;

use tidelock_protocol::HostId;
use tidelock_protocol::world::HostPlan;
use tidelock_scenario::{Allowance, EndFacts};
use tidelock_trace::summary::End;
use tidelock_trace::{Draft, HostSummary};

pub use self::background::is_launch;
use self::breach::{BadEnd, BadReport, Objection};
use self::ends::{Ending, Ends, Owners, Role};
pub use self::jobs::Jobs;
use self::judgement::Judgement;
use self::tries::Tries;
use self::unlisted::Unlisted;
use crate::controls::SoundDisk;
use crate::evidence::Evidence;
use crate::findings::Finding;
use crate::functions::Functions;
use crate::transcript::Transcript;
use crate::{Result, cause};

/// The terms that a host is held to.
pub struct Contract<'a> {
    pub host: HostId,
    pub plan: &'a HostPlan,
    pub allowances: &'a [Allowance],
    pub strict_children: bool,
    /// The run was cut short, so nobody is blamed for a restart that was still to come.
    pub is_interrupted: bool,
    pub jobs: Jobs,
    pub functions: &'a Functions<'a>,
}

/// An end that followed an error of the disk, but comes without that too.
struct Unprovoked<'a> {
    id: u32,
    end: &'a End,
    /// These two are of the control.
    fatal_line: Option<String>,
    evidence: Evidence,
}

/// What a host did in one run.
struct Conduct<'a> {
    contract: &'a Contract<'a>,
    summary: &'a HostSummary,
    /// In order of time.
    endings: Vec<Ending<'a>>,
    owners: Owners<'a>,
    passed: Vec<Judgement<'a>>,
    transcript: Transcript,
}

impl Contract<'_> {
    /// Returns the breaches, and adds to `uses` what each allowance has permitted.
    pub fn judge(
        &self,
        draft: &Draft,
        sound_disk: &mut SoundDisk<'_>,
        uses: &mut BTreeMap<String, u64>,
    ) -> Result<Vec<Finding>> {
        let conduct = self.conduct(draft)?;
        ends::count_passed(&conduct.passed, &self.plan.name, uses);
        let mut is_permitted = |permits: &dyn Fn(&Allowance) -> bool| {
            let first = self.allowances.iter().find(|allowance| permits(allowance));
            first.inspect(|first| *uses.entry(first.name.clone()).or_default() += 1).is_some()
        };
        let mut open = Vec::from_iter(conduct.endings.iter().copied().filter(Ending::is_judged));
        open.retain(|ending| !is_permitted(&|entry| conduct.is_permitted_by(entry, ending, false)));
        open.retain(|ending| !self.jobs.excuse(ending));
        // A report already says what is wrong with that program, or is allowed.
        open.retain(|ending| {
            let reports = &conduct.transcript.reports;
            !ending.has_never_succeeded()
                || !reports.iter().any(|report| {
                    report.planned == ending.place
                        && (ending.end.last_second..=ending.end.at).contains(&report.at)
                })
        });
        let unprovoked = self.first_unprovoked(&conduct, &open, sound_disk)?;
        let gives_up = |ending: &Ending<'_>| {
            let is_it = |it: &Unprovoked<'_>| (it.id, it.end) == (ending.id, ending.end);
            ending.follows_disk_error() && !unprovoked.as_ref().is_some_and(is_it)
        };

        let mut bad_ends = Vec::new();
        for ending in open {
            let facts = conduct.facts(&ending, gives_up(&ending));
            let last_words = conduct.transcript.last_words(ending.id, ending.end);
            let is_named = gives_up(&ending) && conduct.names_its_error(&ending);
            let overruling = is_named.then(|| conduct.overruling_file(&ending)).flatten();
            let is_late = is_named && conduct.names_its_error_late(&ending);
            let objection = match (ending.follows_disk_error(), gives_up(&ending)) {
                (false, _) => Objection::NotAllowed,
                (true, false) => {
                    let control = unprovoked.as_ref().expect("only that end doesn't give up");
                    Objection::Unprovoked(control.fatal_line.as_deref(), &control.evidence)
                }
                _ if ending.end.is_bus_error || is_named && !is_late && overruling.is_none() => {
                    continue;
                }
                _ if is_permitted(&|entry| conduct.is_permitted_by(entry, &ending, true)) => {
                    continue;
                }
                _ if ending.sees_no_room() || ending.refuses_to_start() => continue,
                _ if is_late && overruling.is_none() => Objection::ErrorNamedLate,
                _ if is_named => Objection::ErrorOverruled,
                _ => Objection::ErrorUnnamed,
            };
            let unlisted = conduct.unlisted_files(&ending, gives_up(&ending), self.allowances);
            let unlisted = Unlisted { overruling, ..unlisted };
            let evidence = conduct.evidence_of(&ending)?;
            bad_ends.push(BadEnd { ending, facts, last_words, evidence, objection, unlisted });
        }

        let mut bad_reports = Vec::new();
        conduct.for_unexcused_reports(&gives_up, |report, facts, excusing_file| {
            let evidence = || Some(report.evidence.fingerprint());
            if !is_permitted(&|entry| entry.permits_report(facts, evidence)) {
                bad_reports.push(BadReport::new(report, facts, excusing_file));
            }
        });
        breach::describe(self, bad_ends, bad_reports)
    }

    fn conduct<'a>(&'a self, draft: &'a Draft) -> Result<Conduct<'a>> {
        let summary = &draft.hosts[self.host.index()];
        let tries = if summary.descendants.iter().any(|process| process.collection.is_some()) {
            Tries::read(draft.streams()?.records(self.host, &self.plan.name))?
        } else {
            Tries::default()
        };
        let Ends { endings, owners, passed } = Ends::of(self, summary, &tries);
        let passers = owners.values().flatten().map(|owner| (owner.end.at, owner.id));
        let judged = endings.iter().filter(|ending| ending.is_judged());
        let wanted = judged.map(|ending| (ending.end.at, ending.id)).chain(passers);
        // That takes a pass over the host's records, which most hosts are spared.
        let transcript = match summary.has_reports || endings.iter().any(Ending::is_judged) {
            true => Transcript::read(
                draft.streams()?.records(self.host, &self.plan.name),
                wanted.collect(),
            )?,
            false => Transcript::default(),
        };
        Ok(Conduct { contract: self, summary, endings, owners, passed, transcript })
    }

    /// The first of the `open` ends that followed an error of the disk, but comes without that too.
    /// One is enough to fail the run, so no control is spent on the rest.
    fn first_unprovoked<'a>(
        &self,
        conduct: &Conduct<'_>,
        open: &[Ending<'a>],
        sound_disk: &mut SoundDisk<'_>,
    ) -> Result<Option<Unprovoked<'a>>> {
        let in_doubt = Vec::from_iter(open.iter().filter(|ending| ending.follows_disk_error()));
        let times = Vec::from_iter(in_doubt.iter().map(|ending| ending.end.at));
        let mut waiting = &in_doubt[..];
        while !waiting.is_empty() {
            let times = &times[times.len() - waiting.len()..];
            let (control, answered) = sound_disk.run(self.host, conduct.summary, times)?;
            let otherwise = self.conduct(&control)?;
            let failed = Vec::from_iter(otherwise.endings.iter().filter(|other| {
                let permits = |entry: &Allowance| otherwise.is_permitted_by(entry, other, false);
                other.is_judged() && !self.allowances.iter().any(permits)
            }));
            let (asked, rest) = waiting.split_at(answered);
            for ending in asked {
                if let Some(&other @ &Ending { id, end, .. }) =
                    failed.iter().find(|other| ending.is_like(other))
                {
                    let fatal_line =
                        cause::fatal_line(otherwise.transcript.last_words(id, end), id, end)
                            .map(String::from);
                    let evidence = otherwise.evidence_of(other)?;
                    return Ok(Some(Unprovoked {
                        id: ending.id,
                        end: ending.end,
                        fatal_line,
                        evidence,
                    }));
                }
            }
            waiting = rest;
        }
        Ok(None)
    }
}

impl<'a> Conduct<'a> {
    /// Whether the `entry` permits this end, or that of any process which has had the same status on its way.
    fn is_permitted_by(&self, entry: &Allowance, ending: &Ending<'a>, gives_up: bool) -> bool {
        let owners = self.owners.get(&(ending.id, ending.end.at)).into_iter().flatten();
        let others = owners.map(|owner| Ending { id: owner.id, end: &owner.end, ..*ending });
        [*ending].into_iter().chain(others).any(|own| {
            let evidence = || Some(self.evidence_of(&own).ok()?.fingerprint());
            entry.permits_end(&self.facts(&own, gives_up), evidence)
        })
    }

    fn facts(&'a self, ending: &Ending<'a>, follows_disk_error: bool) -> EndFacts<'a> {
        let &Ending { id, role, end, .. } = ending;
        let (command, started_as) = match role {
            Role::Leader { started_as, .. } => (None, Some(started_as)),
            Role::Command(path) => (path.rsplit('/').next(), None),
            Role::Descendant { .. } | Role::Child => (None, None),
        };
        let last_words = self.transcript.last_words(id, end);
        EndFacts {
            programs: command
                .into_iter()
                .chain([end.program.as_str()])
                .chain(started_as)
                .chain(self.heirs_of(ending))
                .collect(),
            status: end.status,
            last_lines: last_words.iter().map(|said| said.text.as_str()).collect(),
            has_reported: self.dying_reports(ending, None).next().is_some(),
            is_final_state: matches!(
                role,
                Role::Leader { comes_back: false, .. } | Role::Descendant { is_final: true, .. }
            ),
            follows_disk_error,
        }
    }

    /// The names of the script that has passed the status of this server on as that of their start.
    fn heirs_of(&self, ending: &Ending<'_>) -> Vec<&'a str> {
        let &End { at, status, .. } = ending.end;
        if !matches!(ending.role, Role::Descendant { is_below_script: true, .. }) {
            return Vec::new();
        }
        let mut starts = self.summary.processes.iter();
        let own = starts.rfind(|start| Some(start.planned) == ending.place && start.started < at);
        match own.and_then(|start| Some((start, start.end.as_ref()?))) {
            Some((start, end)) if at <= end.at && status == end.status => {
                vec![&start.program, &end.program]
            }
            _ => Vec::new(),
        }
    }
}
