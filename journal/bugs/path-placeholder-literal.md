# Placeholders in paths were neither filled in nor refused

**How it showed.** `conf/{name}.cfg` made a file with braces in its name, and a `must_not_print` missed a line in `/tmp/{name}.log`.

**Cause.** Only the texts and binds of `files` were filled in.

**Fix.** So are its paths, `logs`, `keep` and `working_directory`. A variant with hosts left out gives each host all its paths, and `import`
doubles the braces in those that it writes.

**Test.** `placeholders_in_paths_are_filled_in_and_mean_the_same_outside_the_group` in `crates/scenario/tests/scenario/variants.rs`.

**Cost.** A path that really has a word in braces must double them.

**Found by** the review that began this round of fixes.
