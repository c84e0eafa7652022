# A worker exited at a job that it couldn't read

**How it showed.** By reading: keepers of a later version may hand out a kind of job that a worker lacks.

**Cause.** A malformed answer counted as a refusal, which ends a worker.

**Fix.** The worker hands such a job back, says why, and leaves that sweep to others for 10 s. If none can read it, the submitter is told to upgrade them. An answer with no job's id counts as an outage (`Answer::read` in `dispatch/src/messages.rs`).

**Test.** `a_job_of_an_unknown_kind_is_declined` in `crates/sweep/src/tests/dispatch/recovery.rs`. No keeper exists yet that sends such a job.

**Cost.** Each answer is parsed in two steps. Not measured.

**Found by:** a reading of the code.
