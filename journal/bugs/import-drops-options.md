# `import` still dropped some things in silence

**How it showed.** An NFS volume became an empty one. A tmpfs volume lost its owner and mode, an override's `tmpfs` replaced the first file's, and `ip_range`, `noexec` and a lone
`domainname` vanished. `command: a; b` was passed on whole, where Compose 2 ends it at the `;`.

**Cause.** These were taken out of the tree whole and only partly read, so they were not among what is left over.

**Fix.** Owners, modes and both `tmpfs` are carried over, and the rest is named. A command is split as before, since Compose's versions disagree.

**Test.** `what_is_left_out_of_mounts_subnets_and_commands_is_named` in `tests/tests/compose.rs`.

**Cost.** Nothing.

**Found by:** not recorded.
