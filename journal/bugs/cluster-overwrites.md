# `tidelock cluster` deleted and replaced files in any folder

**How it showed.** Given a project's folder, it deleted `queue0/`, and replaced `environment` with keys that all could read.

**Cause.** It never asked whose the folder was, and a file that it replaced kept its mode.

**Fix.** The folder must be empty or hold a cluster's plan, or the command exits with 2. It gets mode 700, and each secret is written as a new file of mode 600.

**Test.** `a_cluster_refuses_a_folder_that_holds_something_else` in `tests/tests/gate.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
