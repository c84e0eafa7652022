//! From a YAML file to the world that a run takes place in, in two steps.
//!
//! [`Scenario::parse`] does all that doesn't depend on the seed: it checks the document, names the
//! hosts and finds the routes. [`Scenario::resolve`] then makes every draw, so that nothing about
//! the network or the faults is left to decide while hosts run.

mod allowances;
pub mod antithesis;
mod chaos;
mod checks;
mod command;
mod composer;
mod container;
mod dns;
mod document;
mod driver;
mod edition;
mod error;
mod faults;
mod files;
mod fork;
mod frozen;
mod homes;
mod hosts;
mod lifecycle;
pub mod measures;
mod network;
mod outlast;
mod placeholders;
mod places;
mod population;
mod prepare;
pub mod reports;
mod resolve;
mod sharing;
mod sysctls;
mod tenants;
mod variant;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use tidelock_protocol::{HostId, Instant};

pub use crate::allowances::{
    Allowance, EndFacts, ReportFacts, with_plain_compounds, without_numbers,
};
pub use crate::chaos::{Course, Untried};
pub use crate::checks::{Check, Checker, Pattern, Requirement, check_signatures, checker_commands};
pub use crate::composer::SETUP_PLACE;
pub use crate::dns::is_dns_name;
pub use crate::document::parameters::Setting;
pub use crate::document::{
    Allow, Branch, Consistency, Date, Fault, FaultKind, FinalState, LinkDirection, Signal,
    json_schema,
};
use crate::document::{Defaults, Document, parameters};
pub use crate::driver::with_driver;
pub use crate::edition::Edition;
pub use crate::error::Error;
use crate::error::Result;
pub use crate::faults::{ListedFault, could_set_off, kind_of};
pub use crate::files::ORDER_COMMAND;
pub use crate::fork::{Fork, ForkTime};
use crate::hosts::Hosts;
use crate::lifecycle::Lifecycles;
pub use crate::lifecycle::orders::read_order;
use crate::network::Network;
pub use crate::outlast::stops_at_first_failure;
pub use crate::placeholders::escape as escape_placeholders;
pub use crate::places::{Found, Image, Mount, Places, SEARCH_PATH};
pub use crate::population::HostDraws;
use crate::population::map::Map;
pub use crate::prepare::Preparation;
pub use crate::resolve::Resolved;
pub use crate::sharing::Start;
pub use crate::tenants::CONTAINERS;
pub use crate::variant::{DELAYS, DrawnFault, Struck, Variant, to_yaml};

/// Reads a file by the name that the scenario gives it. A name that ends in `/` asks only whether
/// that folder exists, and its contents are empty.
type ReadSideFile<'a> = dyn FnMut(&str) -> io::Result<Vec<u8>> + 'a;

pub struct Scenario {
    path: PathBuf,
    text: String,
    side_files: BTreeMap<String, Vec<u8>>,
    document: Document,
    defaults: Defaults,
    date: Date,
    hosts: Hosts,
    network: Network,
    places: Places,
    measures: Vec<measures::Measure>,
    checks: Vec<Check>,
    lifecycles: Lifecycles,
    are_checkers_allowed: bool,
    course: Course,
    edition: Edition,
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::load_with(path, &[])
    }

    /// Reads the file as if its `parameters` had these values. Its [`text`](Self::text) then has them.
    pub fn load_with(path: &Path, settings: &[Setting]) -> Result<Self, Error> {
        let text = fs::read_to_string(path).map_err(|error| Error::unreadable(path, &error))?;
        // A file that can't be read to its end seems to lack its parameters.
        let explain = |problem| match Document::parse(&text) {
            Ok(_) => Error::in_settings(problem),
            Err(mistake) => mistake.in_file(path, &text),
        };
        let text = parameters::with_settings(&text, settings).map_err(explain)?;
        let scenario =
            Self::build(Edition::Current, text, path, Course::default(), places::read_side_file)?;
        checks::refuse_slips(&scenario.document, &parameters::filled(&scenario.text))
            .and_then(|()| scenario.document.refuse_retired_keys())
            .and_then(|()| scenario.document.refuse_unused_parameters())
            .map_err(|mistake| mistake.in_file(path, &scenario.text))?;
        // A run names its folder in text, and could not find it again.
        for folder in [&places::folder_of(path), scenario.folder()] {
            folder.to_str().ok_or_else(|| Error::folder_is_no_text(folder))?;
        }
        Ok(Self { are_checkers_allowed: true, ..scenario })
    }

    /// Makes the scenario again from its [`text`](Self::text) and its
    /// [`side_files`](Self::side_files), reading nothing. `path` is where the file was: it is shown
    /// in errors, and the real side of each mount is relative to it. The text may be a stranger's, so
    /// its checkers are not [allowed](Self::allow_checkers) yet.
    pub fn parse(
        text: &str,
        path: &Path,
        side_files: &BTreeMap<String, Vec<u8>>,
    ) -> Result<Self, Error> {
        Self::parse_as(Edition::Current, text, path, side_files)
    }

    /// The same for the text of a stored run.
    pub fn parse_as(
        edition: Edition,
        text: &str,
        path: &Path,
        side_files: &BTreeMap<String, Vec<u8>>,
    ) -> Result<Self, Error> {
        Self::build(edition, text.to_owned(), path, Course::default(), reader_of(side_files))
    }

    /// The same scenario with other additions to its chaos.
    pub fn on_course(self, course: Course) -> Result<Self, Error> {
        if course == self.course {
            return Ok(self);
        }
        let built =
            Self::build(self.edition, self.text, &self.path, course, reader_of(&self.side_files))?;
        let built = built.only_for(self.places.readers_of_origin);
        Ok(Self { are_checkers_allowed: self.are_checkers_allowed, ..built })
    }

    /// Says that its text and its side files come from a place that only `readers` can read.
    pub fn only_for(mut self, readers: tidelock_untrusted::Readers) -> Self {
        self.places.readers_of_origin = readers;
        self
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    pub fn date(&self) -> Date {
        self.date
    }

    pub fn course(&self) -> &Course {
        &self.course
    }

    /// Whether the scenario or its course asks for chaos at any time.
    pub fn has_chaos(&self) -> bool {
        self.document.chaos.is_some()
    }

    /// Whether some process may order faults and commands, on any host and by its name.
    pub fn has_orders(&self) -> bool {
        self.document.has_orders()
    }

    /// Whether there is chaos that no branch of the course has brought.
    pub fn begins_with_chaos(&self) -> bool {
        self.course.chaos || Document::parse(&self.text).is_ok_and(|it| it.chaos.is_some())
    }

    /// Whether the two texts put programs to the same test: they differ at most in what the hosts run.
    pub fn is_same_test_as(&self, other: &Self) -> bool {
        let test = |it: &Self| Document::parse(&it.text).ok().map(|it| it.without_programs());
        test(self) == test(other) && (self.date, self.defaults) == (other.date, other.defaults)
    }

    /// A fault that can't begin before the quiet period, if the times of faults count from `origin`.
    pub fn first_fault_too_late(&self, origin: Instant) -> Option<String> {
        let mut faults = self.document.faults.iter();
        faults
            .find(|it| faults::is_too_late(&self.document, it, origin))
            .map(|it| it.value.to_string())
    }

    /// When chaos may strike.
    pub fn time_of_chaos(&self) -> std::ops::Range<Instant> {
        let between = |chaos| chaos::between(&self.document, chaos);
        self.document.chaos.as_ref().map(between).unwrap_or_default()
    }

    /// A later branch could vary no strike, and no choice of a workload that draws from the Antithesis SDK.
    pub fn end_of_branching(&self) -> Instant {
        let is_of_sdk = |check: &Check| matches!(check.requirement, Requirement::Assertions);
        if self.checks.iter().any(is_of_sdk) { self.stop_time() } else { self.time_of_chaos().end }
    }

    /// `read` is given the scenario's folder and a side file's name.
    fn build(
        edition: Edition,
        text: String,
        path: &Path,
        course: Course,
        read: impl Fn(&Path, &str) -> io::Result<Vec<u8>>,
    ) -> Result<Self, Error> {
        Self::build_for(None, edition, text, path, course, read)
    }

    /// With a `seed`, the hosts are drawn from that, for a scenario that has been checked with its own.
    fn build_for(
        seed: Option<u64>,
        edition: Edition,
        text: String,
        path: &Path,
        course: Course,
        read: impl Fn(&Path, &str) -> io::Result<Vec<u8>>,
    ) -> Result<Self, Error> {
        let mut side_files = BTreeMap::new();
        let mut check = || -> Result<_> {
            let mut document = Document::parse(&text)?;
            course.apply_to(&mut document);
            edition.apply_to(&mut document);
            let folder = places::folder_for(&document, path);
            let mut read_and_keep = |name: &str| {
                let bytes = read(&folder, name)?;
                side_files.insert(name.to_owned(), bytes.clone());
                Ok(bytes)
            };
            document.fill_templates(&mut read_and_keep);
            composer::fill_in(&mut document)?;
            document.add_routers();
            let map = Map::read(&document, &mut read_and_keep)?;
            let mut hosts = Hosts::draw(&document, map, seed.unwrap_or(document.general.seed))?;
            let filled = parameters::filled(&text);
            let network = Network::read(&document, &mut hosts, &filled, &mut read_and_keep)?;
            let places = Places::of(&document, folder.clone(), &mut read_and_keep)?;
            files::read(&document, &mut read_and_keep)?;
            prepare::validate(&document, &hosts)?;
            allowances::validate(&document)?;
            lifecycle::versions::validate(&document)?;
            if seed.is_none() {
                faults::validate(&document, &hosts)?;
                population::churn::validate(&document, &hosts)?;
            }
            chaos::validate(&document, &hosts)?;
            let measures = measures::read(&document, &hosts)?;
            let checks = checks::read(&document, &hosts, &places, &measures, &mut read_and_keep)?;
            let lifecycles = Lifecycles::read(&document, &hosts)?;
            Ok((document, hosts, network, places, measures, checks, lifecycles))
        };
        let (document, hosts, network, places, measures, checks, lifecycles) =
            check().map_err(|mistake| mistake.in_file(path, &text))?;
        let (places, path) = (places.read_from(path, &side_files), path.to_owned());
        Ok(Self {
            path,
            text,
            side_files,
            defaults: document.defaults(),
            date: document.date(),
            document,
            hosts,
            network,
            places,
            measures,
            checks,
            lifecycles,
            are_checkers_allowed: false,
            course,
            edition,
        })
    }

    /// Makes every draw for `seed`. `look` says what guests will find at a path.
    pub fn resolve(
        &self,
        seed: u64,
        mut look: impl FnMut(&str) -> Found,
    ) -> Result<Resolved, Error> {
        let drawn = self.for_seed(seed)?;
        resolve::resolve(drawn.as_ref().unwrap_or(self), seed, &mut look)
            .map_err(|mistake| mistake.in_file(&self.path, &self.text))
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// Whether a file with this `text` gives this scenario, with some values for its parameters.
    pub fn is_read_from(&self, text: &str) -> bool {
        let settings = self
            .parameters()
            .map(|(name, value)| Setting { name: name.into(), value: value.into() });
        parameters::with_settings(text, &Vec::from_iter(settings))
            .is_ok_and(|text| text == self.text)
    }

    /// Returns the name and the value of each parameter.
    pub fn parameters(&self) -> impl Iterator<Item = (&str, &str)> {
        self.document.parameters.values()
    }

    /// What else was read, such as a graph or a checker, by the name that the scenario gives it.
    pub fn side_files(&self) -> &BTreeMap<String, Vec<u8>> {
        &self.side_files
    }

    /// The file's path, made absolute.
    pub fn absolute_path(&self) -> PathBuf {
        places::folder_of(&self.path)
            .join(self.path.file_name().unwrap_or("scenario.yaml".as_ref()))
    }

    /// The real folder that relative paths start from, as an absolute path.
    pub fn folder(&self) -> &Path {
        &self.places.folder
    }

    /// The patterns of the files that chaos may damage or wipe, if the scenario gives any.
    pub fn files_of_chaos(&self) -> Option<&[String]> {
        Some(&self.document.chaos.as_ref()?.files.as_ref()?.0)
    }

    /// In order of id.
    pub fn host_names(&self) -> impl Iterator<Item = &str> {
        self.hosts.all.iter().map(|host| host.name.as_str())
    }

    /// Whether `host` is one of a group.
    pub fn is_replica(&self, host: HostId) -> bool {
        self.hosts.all[host.index()].index.is_some()
    }

    pub fn host_count(&self) -> usize {
        self.hosts.all.len()
    }

    /// The seed to use if the command line gives none.
    pub fn seed(&self) -> u64 {
        self.document.general.seed
    }

    /// Whether a run ends as soon as some of its processes have.
    pub fn has_stop_after(&self) -> bool {
        self.document.general.stop_after.is_some()
    }

    pub fn stop_time(&self) -> Instant {
        self.document.stop_time()
    }

    pub fn places(&self) -> &Places {
        &self.places
    }

    /// Folders, as guests see them, that a bundle holds whole.
    pub fn included_folders(&self) -> &[String] {
        &self.places.included
    }

    /// How much real CPU time a host may use while its clock hardly moves.
    pub fn cpu_budget(&self) -> Duration {
        const DEFAULT: Duration = Duration::from_secs(120);
        self.document.general.cpu_budget.map_or(DEFAULT, |budget| Duration::from_nanos(budget.0))
    }

    /// How much real memory the run may take, if the scenario says.
    pub fn memory_budget_bytes(&self) -> Option<u64> {
        self.document.general.memory_budget.map(|budget| budget.0)
    }

    /// The host or group whose entry lists the log at `place` in `host`'s plan, unless the defaults do.
    pub fn owner_of_log(&self, host: HostId, place: usize) -> Option<&str> {
        let host = &self.hosts.all[host.index()];
        let own = self.document.own_layers(host.written(&self.document)).filter_map(|it| it.logs);
        (place < own.flatten().count()).then(|| host.group())
    }

    pub fn measures(&self) -> &[measures::Measure] {
        &self.measures
    }

    pub fn checks(&self) -> &[Check] {
        &self.checks
    }

    /// Whether checkers may run on this machine. Those of a file that the user named may.
    pub fn are_checkers_allowed(&self) -> bool {
        self.are_checkers_allowed
    }

    /// Call this only if the user has asked for it.
    pub fn allow_checkers(&mut self) {
        self.are_checkers_allowed = true;
    }

    /// What the user should be told once, before the run.
    pub fn notices(&self) -> Vec<String> {
        let of_nat =
            self.document.faults.iter().find_map(|it| self.hosts.notice_of_unnamed_nat(it));
        self.document
            .notices()
            .into_iter()
            .chain(self.places.notice.clone())
            .chain(of_nat)
            .chain(self.hosts.notice_of_distant_nat())
            .collect()
    }
}

fn reader_of(files: &BTreeMap<String, Vec<u8>>) -> impl Fn(&Path, &str) -> io::Result<Vec<u8>> {
    |_, name| Ok(files.get(name).ok_or(io::ErrorKind::NotFound)?.clone())
}
