# `verify` of an older build's store hid real damage

**How it showed.** With a byte flipped in such a store, `verify` exited with 2 and said that the files matched their checksums, in 72 cases of 84.

**Cause.** The check ended at the first [trace that it couldn't read](older-trace-called-damaged.md), and dropped what it had found.

**Fix.** It checks the files of every run. Damage gives exit 1, and only a store with none gets 2.

**Test.** The sweep's `another_builds_traces_hide_no_damage_in_its_store`.

**Cost.** Such a store is read to its end.

**Found by:** not recorded.
