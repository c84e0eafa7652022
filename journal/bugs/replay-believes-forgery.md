# `replay` called forged runs identical

**How it showed.** It did so for a run with another scenario's world table, for a digest-only run with edited output, and for a
run with a file added to `hosts/`.

**Cause.** It compared only the manifests' entries for `hosts/`, looked at the folder only if there was a trace, and ignored
unlisted files.

**Fix.** Every kind of folder is compared with its manifest, `hosts/` may hold nothing else, and the tables are compared whenever
this build can read them.

**Test.** `confinement.rs`: `a_replay_exposes_a_forged_table_and_files_that_were_added_or_edited`.

**Cost.** A run with the user's own files in `hosts/` is refused by `replay` and `diff`, as it was by `verify`.

**Found by** the review that began this round of fixes.
