# A look whose answer is ignored stops a run

**How it showed.** Two imported services that both run chown for a shared volume, or append to one log in it through stdio or Python, stop the run with SharedVolume.

**Found by:** the author of the fix for [stale sizes and modes](shared-size-and-mode-missed.md).

**Cause.** These ask for the status or the size first. Their calls are the same as those of a program that acts on the answer.

**Fix.** None yet. To excuse such looks was tried, and [passed wrong runs](shared-size-and-mode-missed.md). The second host must get the true answer, which takes notices between hosts.

**Test.** `tests/known_bugs/connectors/shared-idle-look-stops-run`, which is expected to fail.

**Cost.** None.
