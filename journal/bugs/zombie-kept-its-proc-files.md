# A zombie's files in `/proc` still belonged to its user

**How it showed.** On Linux 6.18, an ordinary user gets `EACCES` for the `environ`, `io` and `auxv` of their own zombie. Tidelock gave `ESRCH`, the text, and `ESRCH`.

**Cause.** We had followed Linux 7.3, the only kernel that this was compared with. On 6.1 and 6.18, the files of a thread that has no memory are root's.

**Fix.** The files of a thread that has ended are root's, as those of a process that is not dumpable are.

**Test.** `files_of_zombies`, which was a part of `files_facilities`. Its `.linux` file is from Debian's 6.1.0-61, and stands in on a kernel that answers as 7.3 does.

**Cost.** One more lookup of a thread for each entry of `/proc`; not measured.

**Found by:** CI on another kernel.
