//! Tells how much each entry of a scenario's `allow` has permitted.

/// One that permits nothing may be misspelt or outdated, and could one day hide a failure.
pub fn line(entry: &str, uses: u64) -> String {
    match uses {
        0 => format!("never used: {entry}"),
        1 => format!("allowed once: {entry}"),
        _ => format!("allowed {uses} times: {entry}"),
    }
}
