//! Gives a package that was made for Antithesis the host that runs its test commands.

use std::path::Path;

use serde_json::{Value, json};
use tidelock_composer::{Entry, TEST_COMMANDS};
use tidelock_inputs::Source;

use crate::images::Found;
use crate::omissions::Omissions;

/// Drivers may take 4 min, and the last command as long again.
const MORE_MINUTES: u64 = 5;

/// Adds the composer to `document` if there are test commands, or if the package `may_send_setup`. Its binds start at `directory`.
pub fn add(
    document: &mut Value,
    (images, directory): (&Found, &Path),
    may_send_setup: bool,
    omissions: &mut Omissions,
) {
    for (name, image) in images {
        for path in image.test_files.iter().filter(|path| Entry::of(path) == Entry::Other) {
            omissions.add(
                name,
                &format!("{TEST_COMMANDS}/{path}"),
                "its name is that of no test command",
            );
        }
    }
    let hosts = &document["hosts"];
    let has_commands = images.values().any(|image| image.has(TEST_COMMANDS))
        || hosts.to_string().contains(TEST_COMMANDS)
        || is_bound(hosts, directory);
    if !has_commands && !may_send_setup {
        return;
    }
    let is_free = |name: &String| {
        let mut words = hosts.to_string().to_ascii_lowercase();
        words.retain(|letter| letter != '\\');
        !words.contains(&format!("\"{name}\""))
    };
    let name = (0..).map(|count| "tidelock-".repeat(count) + "composer").find(is_free);
    let settings = (!has_commands).then(|| json!({ "optional": true }));
    document["hosts"][name.expect("names never run out")] =
        json!({ "role": "composer", "test_commands": settings });
    if has_commands {
        let stop_time = &mut document["general"]["stop_time"];
        let minutes =
            stop_time.as_str().and_then(|text| text.strip_suffix(" min")?.parse::<u64>().ok());
        *stop_time = json!(format!("{} min", minutes.unwrap_or(0) + MORE_MINUTES));
        let reason = "as in Antithesis, chaos cuts off and pauses any container, but stops none. For kills, power cuts and failing disks, add `chaos: { may_fail: [SERVICES] }`";
        omissions.add("the package", "faults", reason);
    }
}

/// Whether a bind of a folder above the templates brings any.
fn is_bound(hosts: &Value, directory: &Path) -> bool {
    let all = hosts.as_object().into_iter().flat_map(|hosts| hosts.values());
    all.filter_map(|host| host["files"].as_object()).flatten().any(|(path, file)| {
        let (bind, rest) =
            (file["bind"].as_str(), Path::new(TEST_COMMANDS).strip_prefix(path).ok());
        bind.zip(rest).is_some_and(|(bind, rest)| directory.join(bind).join(rest).exists())
    })
}

/// Returns `TEMPLATE/NAME` for all that an image's templates hold, and the names of the files beside them.
pub fn test_files(files: &Source) -> Vec<String> {
    let names_in = |path: &str| crate::images::names_in(files, path);
    let mut all = Vec::new();
    for template in names_in(TEST_COMMANDS).unwrap_or_default() {
        match names_in(&format!("{TEST_COMMANDS}/{template}")) {
            Some(names) => all.extend(names.iter().map(|name| format!("{template}/{name}"))),
            None => all.push(template),
        }
    }
    all
}
