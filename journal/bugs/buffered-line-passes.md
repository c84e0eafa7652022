# A forbidden line passes in its program's buffer

**How it showed.** A Python server printed a forbidden line with a plain `print`, and was still running at the end.

**Cause.** The line never left its process, as on Linux.

**No fix.** These were tried or weighed:

| | |
|---|---|
| Set `PYTHONUNBUFFERED` | `print` then writes its newline apart. Four threads that flush gave 1,177 whole lines of 1,200, against all without it, so correct histories would break, and `^ERROR` would miss lines |
| Signal each process after the end | `SIGTERM` flushed nothing. `SIGINT` did, but it runs the program's shutdown too, whose lines can't be told from those that were waiting |
| A terminal as stdout | Programs then choose colours, pagers and other formats |
| Undecided if a running process has printed nothing | That is every quiet server |
| Search the memory for the pattern | Each program that can print the line has it as a constant |
| Read the buffers themselves | Exact, but it needs the layout of each version of each runtime, and a look into processes that aren't running. Not tried |

**Test.** The script in `tests/known_bugs`.

**Cost.** None.

**Found by:** an independent test of verdicts.
