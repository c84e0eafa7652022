# Seeds differed before their fork

**How it showed.** Under `--fork-at 10s`, a job ended at 0.0001 s or at 1.14 s, by which host a fault was to pick at 20 s.

**Cause.** A job's work was left out unless a later fault could signal it, and those faults are drawn from the seed.

**Fix.** [Only past work decides](../past-work.md) that a host is counted, with no exemption.

**Test.** `a_random_job_is_counted_by_its_work_whatever_comes_later` in `past_work.rs`.

**Cost.** A long plain job is now counted, and takes up to three times as long.

**Found by:** an independent test of forks.
