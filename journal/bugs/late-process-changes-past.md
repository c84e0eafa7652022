# A late process changed when an earlier job ended

**How it showed.** A process that started at 50 s moved a job's end from 0.0001 s to 1.14 s.

**Cause.** A job's work was left out unless a later process could signal it, so the future decided.

**Fix.** [Only past work decides](../past-work.md) that a host is counted, with no exemption.

**Test.** `a_random_job_is_counted_by_its_work_whatever_comes_later` in `past_work.rs`.

**Cost.** A long plain job is now counted, and takes up to three times as long.

**Found by:** an independent review of the stated limits.
