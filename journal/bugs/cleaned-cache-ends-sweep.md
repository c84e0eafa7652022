# One cleaning of a worker's cache ended the sweep

**Found by:** an independent test of the fleet.

**How it showed.** The only worker's cache was deleted while a finished run lay there, and the submitter gave up with 4.

**Cause.** The worker called its first error lasting, and rested for longer than a submitter waits.

**Fix.** An error lasts only if it also ends a job that began a second after the first error. Until then the worker rests for half a second. A count of two would not do, since one cleaning ends several jobs.

**Test.** `a_workers_first_error_is_not_taken_to_last` in `tests/tests/workers/blame.rs`.

**Cost.** A lasting error is reported about a second later.
