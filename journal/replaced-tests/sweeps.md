# Tests of sweeps that were replaced

Checked by an independent test of fleets and sweeps, which read each change.

| commit | test | change | verdict |
|---|---|---|---|
| `a3f26138` | `whoever_calls_a_seed_finished_reads_its_trace…` | `results`, `report` and a resumed sweep must read blobs, where they had to read none, and `results` must find rot | as strict, for the new P140. A key that can only read is still enough |
| `a3f26138`, `019c88ee` | `results_are_kept_when_the_journal_is_mended…`, `a_seed_that_gets_no_trace_or_no_rerun…`, `a_file_that_is_back_when_the_seed_that_missed_it_ends…` | `--rerun-percent 0` | as strict: their assertions are unchanged, and the default gave those seeds no rerun before |
| `a3f26138` | `a_hunt_that_ends_leaves_the_jobs_of_a_detached_sweep` | The hook holds seed 1's second run | as strict: the hunt still ends while the sweep's seeds are held |
| `a3f26138` | the dispatcher's model worker | It records that its control has begun | the same expectations |
| `ad005144` | the known bug `renamed-closed-run-shown` | The closed copy is called `backup` | it is what is left of the bug, and `hidden_files.rs` has the rest |
| `a3f26138` | the known bug `healthy-seed-set-aside` | Only its words | the script is the same |
