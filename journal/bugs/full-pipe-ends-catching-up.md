# A poller that fills a pipe while it catches up stops the run

**Open.** [Its script](../../tests/known_bugs/false-stop/full-pipe-ends-catching-up/run.sh) shows it. It passed before pollers [caught up](../catching-up.md).

**Cause.** A loop that ends while it catches up is taken for a job whose sequel had no time. A write that blocks ends the loop too. No fix has been tried.

**Found by** a second reader of `a_job_of_many_short_loops_is_in_time_too`, whose scenario this was until it was made to drain its pipe.
