# A store's writer can test a guess at the submitter's file (K21, open)

**How it shows.** The writer adds a layer that lists a path with the hash of a guess. The sweep goes on if it is right, and ends if it is wrong.

**Cause.** The submitter compares each layer with its own files, since results that were made with other files are not those of its scenario.

**Considered.** To compare only what guests read in the submitter's own runs would miss a changed file that only finished seeds read, and so give a false pass.
To compare only the layers that this machine wrote would do the same when a sweep is resumed elsewhere. What is left is to run the seeds of every
foreign layer again before comparing it, which makes each resumed sweep wait for them. That has not been built.

**Test.** `tests/known_bugs/trust/store-tests-guess/run.sh`.
