# Any user could look inside process 1

**How it showed.** An ordinary user could read `/proc/1/environ`, `/proc/1/root` and `/proc/1/ns/pid`, where Linux says `EACCES`.

**Cause.** The check was for a process with the id 1, but the entries of the built-in init carry none, and most were not marked as private.

**Fix.** They are marked, as is every process's `mountstats`, and closed to all but root. In a container they stay open, since there process 1 stands for the command.

**Test.** `only_root_looks_inside_process_1` in `tests/tests/tools.rs`.

**Cost.** Digests of ordinary users' programs that look there change.

Closed entries at first lost their modes and owners, so `access` denied `maps`. Now they keep both, and refuse `open`, or for `fdinfo` any access.
84 looks at init, at another process and at oneself agree with Linux 7.3. See `another_users_process_has_linuxs_modes` in the same file.
A private entry has only one way to be closed, which is to lose all its bits for others. No fix has been tried yet.

**Found by:** not recorded.
