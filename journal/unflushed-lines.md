# One rule for lines that are never flushed

`must_not_print` [reads the stdout buffers of glibc and CPython](bugs/buffered-line-passes.md), and misses all others. Two rules that know no runtime were tried as replacements,
on Linux itself, with Perl 5.36, Ruby 3.1 and Python 3.11. Neither was built into the kernel. Each wrong program prints `corrupt` and sleeps, and its right twin has the same statement under a false condition.

## Seeking the pattern in written memory

These are the matches in a process's private pages that it has written:

| program | wrong | right | wrong, with a newline | right, with a newline |
|---|---|---|---|---|
| Perl, to stdout | 4 | 3 | 2 | 1 |
| Ruby, to stdout | 7 | 4 | 1 | 0 |
| Python, to a log | 7 | 7 | 1 | 1 |

An interpreter has its source and its constants on its heap, so all three right twins would be asked about, and two of them even for a whole line. Python's twins have the same counts, since its buffer only points to the constant.

Idle programs that had printed nothing of the kind were searched too, for `ERROR`, `fatal` in any case, `corrupt` and `panic`. Redis, Node.js, Ruby and Python's `http.server` each had some, and the JVM and bash had none.
As the end of a line only `http.server` had any, 21 times. No entry of `allow` answers such a question, and no flush would either.

## Letting a copy end

| program | `SIGTERM` | `SIGINT` |
|---|---|---|
| Perl, to stdout | lost | lost |
| Ruby, to stdout | written | written |
| Python, to a log | lost | written |

Perl flushes only when its own interpreter ends. A server with a handler runs its shutdown too, whose lines were never a part of the run. And a power cut or a `SIGKILL` would need a copy of the host each time.

## Also weighed

| rule | why not |
|---|---|
| a second run in which stdout and the logs are terminals | it makes other calls, so it soon is another run, and a rare line needn't come in it |
| watch the memory from which the last `write` came | a program that has never flushed has made none, and that is the usual case |

The two special cases stay, and so does `tests/limits/other-buffers-unread`.
