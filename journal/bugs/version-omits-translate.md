# The version left out counted execution

Two builds that counted differently had one version, and could mix their digests in a sweep.

**Cause.** The list of crates was written by hand, and lacked `translate` and `shim-build`.

**Fix.** The build script follows each `Cargo.toml`, from the sweep's crate and the shim.

**Test.** `crates/runner/tests/version.rs` compares what was hashed with `cargo tree`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
