# `import` changed four things in silence

**How it showed.** It cut a command at `#`, turned an empty `user` into root, dropped a variable of an included file's `.env`, and kept only
the last of two `extra_hosts` for a name.

**Cause.** A shell's comments; an empty text taken for a value; a look-up in the outer project; a list read into a map.

**Fix.** Each is carried over as Compose does it. Bare variables get their values while their own file is loaded.

**Test.** `hashes_empty_values_included_variables_and_repeated_hosts_mean_what_they_do_in_compose` in `tests/tests/compose.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
