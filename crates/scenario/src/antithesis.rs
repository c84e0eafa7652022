//! What a set-up that was made for Antithesis expects of its hosts.

use tidelock_protocol::world::{ASSERTIONS_NAME, FileSource, HostPlan, PlannedFile};

/// Where every SDK looks first. An image has a stub there, which reports to nobody.
pub const LIBRARY: &str = "/usr/lib/libvoidstar.so";
/// Where a set-up keeps its workload.
pub const TEST_COMMANDS: &str = "/opt/antithesis/test/v1";
/// Where a set-up has the sources whose assertions must all be reached.
pub const CATALOG: &str = "/opt/antithesis/catalog";
/// In memory, so that no fault of the disk loses an assertion.
const OUTPUT_FOLDER: &str = "/dev/shm/antithesis";

/// The variables by which an SDK finds its file. They replace any of the scenario's own.
pub fn variables() -> [(String, String); 2] {
    [
        ("ANTITHESIS_OUTPUT_DIR".into(), OUTPUT_FOLDER.into()),
        ("ANTITHESIS_SDK_LOCAL_OUTPUT".into(), output_file()),
    ]
}

fn output_file() -> String {
    format!("{OUTPUT_FOLDER}/{ASSERTIONS_NAME}")
}

/// Has each way in which an SDK reports lead into the trace.
pub fn hear_assertions(plan: &mut HostPlan) {
    plan.hears_assertions = true;
    let output = output_file();
    // Processes under all accounts write there.
    for (path, source, mode) in [
        (OUTPUT_FOLDER, FileSource::Directory, 0o777),
        (&output, FileSource::Text(String::new()), 0o666),
        (LIBRARY, FileSource::AssertionLibrary, 0o755),
    ] {
        plan.files.retain(|file| file.path != path);
        plan.files.push(PlannedFile {
            path: path.into(),
            source,
            mode: Some(mode),
            owner: None,
            shared: None,
            size_bytes: None,
        });
    }
    plan.files.sort_by(|first, second| first.path.cmp(&second.path));
}
