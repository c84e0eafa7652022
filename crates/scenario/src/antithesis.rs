//! What a set-up that was made for Antithesis expects of its hosts.

pub use tidelock_composer::TEST_COMMANDS;
use tidelock_protocol::order::STOP_FAULTS;
use tidelock_protocol::world::{ASSERTIONS_NAME, FileSource, HostPlan, PlannedFile};

use crate::document::Document;
pub use crate::files::View;
use crate::files::{ORDER_COMMAND, plain};

/// Where every SDK looks first. An image has a stub there, which reports to nobody.
pub const LIBRARY: &str = "/usr/lib/libvoidstar.so";
/// Where a set-up has the sources whose assertions must all be reached.
pub const CATALOG: &str = "/opt/antithesis/catalog";
/// A mount of its own in memory, so that no fault of the disk and no program's tidying loses an assertion.
const OUTPUT_FOLDER: &str = "/dev/tidelock/antithesis";

/// The variables by which an SDK finds its file, and a workload its quiet period. They replace any of the scenario's own.
pub fn variables() -> [(String, String); 3] {
    [
        ("ANTITHESIS_STOP_FAULTS".into(), STOP_FAULTS.into()),
        ("ANTITHESIS_OUTPUT_DIR".into(), OUTPUT_FOLDER.into()),
        ("ANTITHESIS_SDK_LOCAL_OUTPUT".into(), output_file()),
    ]
}

/// Whether any host has those variables.
pub(crate) fn may_stop_faults(document: &Document) -> bool {
    let processes = document.hosts.0.iter().flat_map(|(_, host)| &host.processes);
    let mut signs = processes.filter_map(|process| process.ready.as_ref());
    document.checks.iter().any(|check| check.assertions.is_some())
        || signs.any(|sign| sign.setup_complete.is_some())
}

fn output_file() -> String {
    format!("{OUTPUT_FOLDER}/{ASSERTIONS_NAME}")
}

/// Has each way in which an SDK reports lead into the trace.
pub fn hear_assertions(plan: &mut HostPlan) {
    plan.hears_assertions = true;
    let output = output_file();
    let roots = Vec::from_iter(plan.tenants().map(|own| own.root.clone()).chain([String::new()]));
    // Processes under all accounts write there.
    for (path, source, mode) in [
        (OUTPUT_FOLDER, FileSource::Tmpfs, 0o777),
        // A script whose interpreter is no shell, since an image may have none.
        (STOP_FAULTS, FileSource::Text(format!("#!{ORDER_COMMAND} stop_faults\n")), 0o755),
        (&output, FileSource::Text(String::new()), 0o666),
        (LIBRARY, FileSource::AssertionLibrary, 0o755),
    ] {
        for path in roots.iter().map(|root| format!("{root}{path}")) {
            plan.files.retain(|file| file.path != path);
            plan.files.push(PlannedFile { mode: Some(mode), ..plain(path, source.clone()) });
        }
    }
    plan.files.sort_by(|first, second| first.path.cmp(&second.path));
}
