# An image's `PATH` made a sweep upload any file

**How it showed.** With `PATH=/scenario/../home/you/.ssh` and a command `id_key`, the key was in the store.

**Cause.** The search for a program chose the root by how the path began, before `..` was worked out, and all that it passed over
was uploaded.

**Fix.** `View::lower_path` works out `..` first, so none leads out of an image or a bind. Only chosen programs are uploaded.

**Test.** `confinement.rs`: `a_sweep_uploads_no_file_that_was_only_looked_at`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
