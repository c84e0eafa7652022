# `vm.memfd_noexec=1` stopped every run

**How it showed.** Each run ended with exit 4, and advice about `ulimit -u`.

**Cause.** The shim is started from a file in memory, which that setting makes not executable unless its maker asks.

**Fix.** It is made with `MFD_EXEC`. Linux before 6.3 refuses that flag, so there it is made without. A setting of 2 forbids such files outright, and the message now names it.

**Test.** `a_run_starts_where_memory_files_are_not_executable_by_default` in `tests/tests/views.rs`.

**Cost.** Nothing.

**Found by** an independent test of assumptions about the machine, by reading.
