# One exception that ended many threads had four signatures

**How it showed.** Twenty handlers of a threaded Python server died of one `JSONDecodeError`, two seconds apart. The run failed with four signatures, of which the first was undecided.
So `--known` could call a known bug new.

**Cause.** A thread's heading takes the next 24 lines that aren't indented, and these tracebacks have four, so all twenty made one passage. Beyond 16 KiB a passage leaves out frames,
which gave two more places in the source. And since several threads had written it, its first report counted as mixed.

**Fix.** A passage that is half full ends before the next heading, if its last cue is 100 ms old and no other thread is in the middle of a stack. Threads count as mixed only where they
overlap: one's text comes within 100 ms of another's cue, or the other goes on afterwards.

To end every passage at such a heading would be simpler. But behind a relay all lines have one writer, so a traceback whose thread is stalled would be cut from its exception, and a correct program
would be undecided. That can now happen only in a passage of 8 KiB, where it could in one of 32.

**Test.** `ends_threads::an_exception_that_ends_one_thread_after_another_has_one_signature`.

**Found by** an independent test of the manual.
