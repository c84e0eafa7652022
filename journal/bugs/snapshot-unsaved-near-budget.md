# A snapshot was sometimes not saved near the memory budget

**How it showed.** `restoring_does_not_outrun_the_guard_of_memory` failed in about a third of its runs, with some 465 MiB, which is what its programs take when no snapshot is restored.
Its first run, of eight `hoarder 25 fork 1` in 270 MiB, could say that it "needs about 273 MiB", begin again, and save nothing. The release of `2d8b375` did so in 3 runs of 14.

**Found by** a run of the tests.

**Cause.** Huge pages in the engine's own heap. mimalloc asks for them, and each worker touches a little of several. The guests' 205 MiB are shared by forks, so they can't be parked, and memory files take 16.
That leaves 49 MiB for the engine, which had 44 to 64 before it saved anything. So the run was at its budget with or without a snapshot, and passed if the guard didn't look at the wrong time.

| the engine's peak with eight workers, by `smaps` | as it was | with `PR_SET_THP_DISABLE` |
|---|---|---|
| the release of `2d8b375` | 52 MiB, 48 in huge pages | 22 MiB |
| a development build | 52 MiB | 22 MiB |

**Wrong guesses.** A worker's choice of processor, and the guard looking just after its leniency ended. The new figures of resident memory were blamed too, but the release fails alike. A development binary's relocations add only 1 or 2 MiB.

**Fix.** Huge pages were already turned off while pages are parked or saved, but by then they had been touched. Now a run does without them from its start if 8 MiB for each worker is more than the sixteenth of its budget
that lies between the start of parking and giving up. With a larger budget the waste can only make parking start sooner, or end a run that would just have fitted. Guests are launched before this, and keep their huge pages.

**Test.** The same one, unchanged. With budgets of 270, 262, 256 and 250 MiB its first run saved its snapshot 66 times of 66, at a load average of over 100.

**Cost.** Only such runs pay. These are CPU seconds with a budget just below and just above the threshold, in turn, in a development build:

| | small pages | huge pages |
|---|---|---|
| the small Driftnet, four workers | 0.94, 0.71, 0.84 | 0.85, 0.84, 0.76 |
| the iperf3 example, two workers | 4.85, 4.89, 4.68 | 4.86, 4.80, 4.46 |
