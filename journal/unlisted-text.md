# Text in unlisted files

**The problem.** A service's last words were all text that it had written to any file, since many servers log to a file that the scenario doesn't list. But a data file is text too.
One row excused a defect, eight rows pushed out a true message, and one bug got about 14 signatures in 20 seeds. Neither a name nor bytes tell a log from a table.

| option | |
|---|---|
| Guess by the name, by `O_APPEND` or by timestamps | A journal of jobs is appended and stamped too. Each guess has a twin that it gets wrong |
| Ignore unlisted files | A panic in such a log would pass, and a server that names its error there would be blamed with no hint |
| Ask | Chosen |

**The rule.** The kernel records the path with each line that goes to a file that is neither in `logs` nor its writer's descriptor 2. The verdict judges without those lines.
If an end fails, it judges again with each such file in turn, as if `logs` listed it. If one excuses the end, the failure is undecided and names that file. So the advice is true by construction, and no second list of rules exists for files.

A file behind descriptor 2 counts as output, which keeps `server > log 2>&1`, `pg_ctl -l` and MariaDB's `log_error` as they were. Descriptor 1 alone doesn't: `echo row >> table` is how a script stores data.

A report in an unlisted file has one signature for each service, with no text of the file. If an end fails in the same second, the report is listed under it, so that it can't become the run's signature.

## Copies

`cp manual.md .` should pass. The first rule was that a line is no report if its writer's latest read of an input had it.
That let real defects pass: in `ends_runtimes.rs` a program reads its old log, and then panics with the very same line. So the input must still be open, as it is for `cp`, `cat`, `dd` and `tar`.
The price is a needless question for a program that closes its input before it flushes, as `sed` does.

The exception for `.py` files below `site-packages` was to go, and has stayed. pip unpacks compressed wheels, so it reads no such line, and each `python3 -m venv` would be undecided.

## Real servers

Each logged to a file of its own, under load, and met `disk_full`, `io_error` and `failed_sync` in turn. `own_logs.rs` keeps one fault for each.

| server | with no `logs` | with the line pasted |
|---|---|---|
| Redis, etcd | 6 of 6 undecided, naming the log | 6 pass |
| MariaDB | 3 pass: its log is its descriptor 2 | |
| PostgreSQL with `logging_collector` | 3 pass | |

PostgreSQL under `failed_sync` at first failed for sure. Its child aborts before the collector has written the panic, and what the child sends on its standard error has a header with NULs, so the line was dropped as binary.
The text behind such a header now counts.
