//! The words and the environment of a process, for one host.

use std::collections::BTreeMap;

use tidelock_protocol::world::HOSTS_FOLDER;

use crate::Scenario;
use crate::document::values::User;
use crate::document::{Defaults, Entries, Located, Process, Role, Words};
use crate::error::Result;
use crate::hosts::HostInstance;
use crate::placeholders::Filler;
use crate::places::SEARCH_PATH;

/// Not root, because many daemons refuse to run as root.
const DEFAULT_USER: User = User { uid: 1000, gid: 1000 };

pub type Environment = BTreeMap<String, String>;

/// Reads the texts of one host's processes.
#[derive(Clone, Copy)]
pub struct Commands<'a> {
    pub scenario: &'a Scenario,
    pub host: &'a HostInstance,
}

impl Commands<'_> {
    /// A scenario for Shadow may hold `{name}` for reasons of its own, but it has no groups.
    pub fn has_placeholders(&self) -> bool {
        self.host.index.is_some() || self.scenario.defaults == Defaults::Tidelock
    }

    pub fn user(&self) -> User {
        let document = &self.scenario.document;
        *document.setting(self.host.written(document), |given| given.user).unwrap_or(&DEFAULT_USER)
    }

    /// Those of `words` from place `first` on.
    pub fn words(&self, words: &Located<Words>, first: usize) -> Result<Vec<String>> {
        let filler = Filler::new(&self.scenario.hosts, self.host, &words.bytes);
        let words = &words.0[first..];
        if self.has_placeholders() { filler.words(words) } else { Ok(words.into()) }
    }

    pub fn directory(&self, process: &Process) -> Result<Option<String>> {
        let fill =
            |it: &Located<String>| Filler::new(&self.scenario.hosts, self.host, &it.bytes).text(it);
        process.working_directory.as_ref().map(fill).transpose()
    }

    /// The variables that the scenario gives to all of the host's processes.
    pub fn shared_variables(&self) -> Result<Environment> {
        let (document, mut all) = (&self.scenario.document, Environment::new());
        let layers = document.layers(self.host.written(document)).filter_map(|it| it.environment);
        for layer in Vec::from_iter(layers).into_iter().rev() {
            all.extend(self.variables(layer, true)?);
        }
        Ok(all)
    }

    pub fn own_variables(&self, process: &Process) -> Result<Environment> {
        self.variables(&process.environment, self.has_placeholders())
    }

    pub fn variables(
        &self,
        written: &Entries<String>,
        has_placeholders: bool,
    ) -> Result<Environment> {
        let variable = |(name, value): &(Located<String>, String)| {
            let filler = Filler::new(&self.scenario.hosts, self.host, &name.bytes);
            Ok((
                name.value.clone(),
                if has_placeholders { filler.variable(value)? } else { value.clone() },
            ))
        };
        written.0.iter().map(variable).collect()
    }

    /// All that the process starts with. An image has accounts of its own, so its host's user has no
    /// name or home that we know of.
    pub fn environment(&self, process: &Process, has_image: bool) -> Result<Environment> {
        let mut all = Environment::new();
        let is_driver = self.host.written(&self.scenario.document).role == Some(Role::Driver);
        if self.scenario.defaults == Defaults::Tidelock || is_driver {
            all.insert("PATH".into(), SEARCH_PATH.join(":"));
            all.insert("HOME".into(), format!("{HOSTS_FOLDER}/{}", self.host.name));
            let name = match process.user.unwrap_or(self.user()).uid {
                _ if has_image => None,
                0 => Some("root"),
                65534 => Some("nobody"),
                uid => (uid == self.user().uid && uid >= DEFAULT_USER.uid).then_some("user"),
            };
            all.extend(
                name.into_iter()
                    .flat_map(|it| ["USER", "LOGNAME"].map(|key| (key.into(), it.into()))),
            );
        }
        all.extend(self.shared_variables()?.into_iter().chain(self.own_variables(process)?));
        Ok(all)
    }
}
