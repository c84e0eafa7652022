# A fault's `files` never matched through a symbolic link

**How it showed.** A fault on `data/wal`, which is a link to a directory elsewhere, struck nothing. Beside a pattern that did match, nothing said so.

**Cause.** Patterns were compared only with a file's real path.

**Fix.** A pattern also counts with the links and `..` before its first `*` followed. Only names that guests have looked up are walked, so a fault still adds nothing to a run's inputs.

**Test.** `disk_faults::a_faults_files_may_be_named_through_links`.

**Cost.** One short walk for each pattern and call, while such a fault is in force. Not measured.

**Found by:** an independent test of the kernel, by reading.
