//! What every container runtime makes of an image's defaults.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidelock_scenario::escape_placeholders;

use crate::images::Image;
use crate::mounts::absolute_in_image;

/// Docker's, for an image that sets none.
const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

impl Image {
    /// Returns the variables that a container has before it is given any.
    pub fn environment(&self, home: &str) -> BTreeMap<String, String> {
        let own = self.config.env.iter().flatten().filter_map(|entry| entry.split_once('='));
        let all = [("PATH", DEFAULT_PATH), ("HOME", home)].into_iter().chain(own);
        all.map(|(name, value)| (name.into(), value.into())).collect()
    }

    /// Returns all the words. An `entrypoint` of the container's own also takes away the image's command.
    pub fn command(
        &self,
        entrypoint: Option<Vec<String>>,
        command: Option<Vec<String>>,
    ) -> Vec<String> {
        let command = command.or(self.config.cmd.clone().filter(|_| entrypoint.is_none()));
        let entrypoint =
            entrypoint.or(self.config.entrypoint.clone()).filter(|words| words != &[""]);
        entrypoint.into_iter().chain(command).flatten().collect()
    }

    pub fn working_directory(&self, own: Option<String>) -> String {
        absolute_in_image(&own.or(self.config.working_dir.clone()).unwrap_or_default())
    }

    /// Returns the entry of `files` for a working directory. A runtime makes a missing one as root.
    pub fn directory(&self, path: &str) -> Value {
        json!({ "type": "directory", "owner": (!self.has(path)).then_some("0:0") })
    }

    /// Returns the path of a common tool, if the image has it.
    pub fn tool(&self, name: &str) -> Option<String> {
        let mut paths = DEFAULT_PATH.split(':').map(|directory| format!("{directory}/{name}"));
        paths.find(|path| self.has(path))
    }
}

/// In a scenario, a program's relative path would start at the scenario, and braces may be placeholders.
pub fn in_scenario(mut words: Vec<String>, directory: &str) -> Vec<String> {
    if let Some((program, arguments)) = words.split_first_mut() {
        if program.contains('/') && !program.starts_with('/') {
            *program = absolute_in_image(&format!("{directory}/{program}"));
        }
        arguments.iter_mut().for_each(|word| *word = escape_placeholders(word));
    }
    words
}
