# Running a watched program gave no inotify event

**How it showed.** Linux gives `IN_OPEN`, `IN_ACCESS` and `IN_CLOSE_NOWRITE`.

**Cause.** `execve` read its files with no open file description.

**Fix.** It opens programs, scripts and linkers as a mapping does. A script is closed at once, and the others with their last mapping.

**Test.** The guest `files_executed`.

**Cost.** On a host with a watch, each running program keeps two descriptions open. Not measured.

**Found by:** an independent test of real programs.
