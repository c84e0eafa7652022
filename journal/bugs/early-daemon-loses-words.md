# A daemon that fails long before its launcher exits loses its last words in files

**Open.** [Its script](../../tests/known_bugs/verdicts/early-daemon-loses-words/run.sh) shows it.

**How it shows.** A child writes why it fails to a file, and its parent exits 3 s later without waiting. An entry whose `says` quotes that line doesn't allow the end. Lines of the output are kept.

**Cause.** That a child [was a daemon](daemon-fails-before-launcher.md) is known only when its parent exits. The kernel keeps the text of files for one second.

**Considered, and not built.** Recording the last words at each failed exit of a child would put files' text in the trace for every `grep` that finds nothing. They should be copied then, and recorded only if needed.

**Found by** the test of that fix.
