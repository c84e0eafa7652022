# A look whose answer is ignored stops a run

**How it showed.** Two imported services that both run chown for a shared volume, or append to one log in it through stdio or Python, stop the run with SharedVolume.

**Found by:** the author of the fix for [stale sizes and modes](shared-size-and-mode-missed.md).

**Cause.** These ask for the status or the size first. Their calls are the same as those of a program that acts on the answer.

**Fix.** The second host [gets the true answer](shared-mkdir-stops-run.md). To excuse such looks [passed wrong runs](shared-size-and-mode-missed.md).

**Test.** `containers.rs`: `a_service_sees_the_folders_owners_and_sizes_that_it_has_heard_of`.

**Cost.** Reading a common log still stops the run, since copies may order its lines differently.
