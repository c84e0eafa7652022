# A stop blames the filter whose reader it has ended

**How it shows.** A fault's `SIGTERM` ends a script during `$(… | cut)`. `cut` then dies of `SIGPIPE`, and fails the run as a daemon. No release had this.

**Cause.** Since [services have one life cycle](../one-life-cycle.md), a dying script's children are told to end too, and so must end properly.

**Fix.** During a stop, `SIGPIPE` is no failure of an orphan whose stdout is a pipe.

**Test.** `a_pipeline_whose_reader_a_stop_has_ended_is_not_blamed` in `starts.rs`.

**Found by:** CI, in a test of `shrink`.
