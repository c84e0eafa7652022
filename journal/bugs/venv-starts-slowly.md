# A virtual environment started slowly unless its times were kept

**How it showed.** Python compiled every module of a virtual environment again on each host. The manual advised `keep_times`, which makes the digest depend on when the environment was made.

**Cause.** Only modules under `/usr` showed the time that their `.pyc` file records.

**Fix.** So does any module below a folder such as `site-packages`, if the installed Python finds that its `.pyc` file holds its code. The real time plays no part there: under `/usr` an equal time is believed, but an edit that kept the size and the second would then
give two digests for the same bytes. One Python process compares all of a run's modules, and its answers are cached by the files' hashes. It reads files that may be a stranger's, so a seccomp filter leaves it no way to change anything.

**Not built.** pip's `RECORD` has each source's hash, and would need no Python. But it says nothing of the `.pyc` file, so a module that was edited, run and changed back would run the edit.
To run the environment's own interpreter would cover versions that `/usr` lacks, but would run a scenario's program outside the simulation.

**Test.** `python_environments.rs`.

**Cost.** With an empty cache each imported module is compiled once, where it was once for each process.

**Found by** a review of the manual.
