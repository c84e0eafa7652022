# A forbidden line passed in its program's buffer

**How it showed.** A Python server printed a forbidden line with a plain `print`, and was still running at the end.

**Cause.** The line never left its process, as on Linux.

**Fix.** On a host with a `must_not_print`, the kernel reads the stdout buffers of glibc and CPython at each call, and records what is left in them when the process or the run ends. A match is undecided.
These were tried or weighed:

| | |
|---|---|
| Set `PYTHONUNBUFFERED` | `print` then writes its newline apart. Four threads that flush gave 1,177 whole lines of 1,200, against all without it, so correct histories would break, and `^ERROR` would miss lines |
| Signal each process after the end | `SIGTERM` flushed nothing. `SIGINT` did, but it runs the program's shutdown too, whose lines can't be told from those that were waiting |
| A terminal as stdout | Programs then choose colours, pagers and other formats |
| Undecided if a running process has printed nothing | That is every quiet server |
| Search the memory for the pattern | Each program that can print the line has it as a constant |
| Read the buffers at the end | Only a running process's memory can be read, and a power cut leaves none |
| Read the buffers at each call | Chosen. A buffer only grows between two writes, so a call costs a few loads, and new text is read once. It changes nothing that a guest can see |

The buffers are found by their shapes, once for each program: a `FILE` with descriptor 1 when it first asks what stdout is, and a `TextIOWrapper` when Python makes its stderr. So a stripped static program works too.
Clock reads are left out, since the horizon decides whether one takes the fast path.

**Test.** `unflushed.rs`. CPython 3.7 to 3.13 were tried by hand.

**Cost.** A million `getppid` calls of Python took 2.30, 2.04 and 1.87 s of CPU with the check, and 1.64, 1.50 and 1.68 s without, in a development build on a busy machine. Other hosts pay one branch for each call. The kernel knows two libraries' layouts, though it only records. Perl, Ruby, musl and the buffers of log files are not read: `tests/limits/other-buffers-unread`.

**Found by:** an independent test of verdicts.
