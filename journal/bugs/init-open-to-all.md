# Any user could look inside process 1

**How it showed.** An ordinary user could read `/proc/1/environ`, `/proc/1/root` and `/proc/1/ns/pid`, where Linux says `EACCES`.

**Cause.** The check was for a process with the id 1, but the entries of the built-in init carry none, and most were not marked as private.

**Fix.** They are marked, as is every process's `mountstats`, and closed to all but root. In a container they stay open, since there process 1 stands for the command.

**Test.** `only_root_looks_inside_process_1` in `tests/tests/tools.rs`.

**Cost.** Digests of ordinary users' programs that look there change.
