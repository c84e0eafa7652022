# A hang in a test blocked CI for ever, and tests depended on what else was installed

- `execute` had no time limit. It now fails its test after 30 minutes (`a_command_that_hangs_fails_its_test`), and `cargo xtask test` kills a
  test program after 60, which covers commands that tests start in other ways.
- `machines.rs` fetched a kernel with the machine's lists of packages, which may be stale. It is now fetched during set-up, with lists of its own.
- The patcher was compared with `objdump` on every n-th file of `/usr`, so any new package changed the sample. It now comes from named packages.
  `ALL_FILES=1` still takes all.

It cost nothing.

**Found by:** not recorded.
