# `--seeds 1..2,000` swept three seeds

**How it showed.** The sweep ran the seeds 0, 1 and 2, and exited with 0.

**Cause.** `000` was read as a seed.

**Fix.** Three digits with a leading zero are refused after a comma. So, since then, is [`1..2,500`](thousands-read-as-list.md).

**Test.** `misspelt_checks::seeds_with_a_comma_for_thousands_are_refused`.

**Cost.** None.

**Found by:** an independent test of the clients.
