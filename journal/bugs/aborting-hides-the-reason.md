# MariaDB's `Aborting` hid the reason

**How it showed.** Every refusal to start was `[ERROR] Aborting`, and the entry for one permitted all.

**Cause.** The latest line with an alarming word was the whole of an exit's identity.

**Fix.** All alarms of the last second are evidence. In the title, a line that only announces the end gives way to the alarm before it. See [evidence](../title-and-evidence.md).

**Test.** `last_words_of_c` in `different_bugs.rs`.

**Found by** an independent test with real servers.
