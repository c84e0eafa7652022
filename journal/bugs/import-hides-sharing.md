# `import` didn't name all that stops being shared

**How it showed.** It said nothing of replicas, nested binds, a shared file, or a volume that is mounted twice.

**Cause.** It counted services with equal sources, and skipped files.

**Fix.** It compares every two mounts by their paths, and counts replicas.

**Test.** `every_copy_of_what_was_shared_is_named` in `tests/tests/compose.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
