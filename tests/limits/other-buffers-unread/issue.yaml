gravity: 2
kind: false pass
summary: "must_not_print passes when a running server's line is still in a buffer other than the stdout of glibc or CPython, such as Perl's, Ruby's or a log file's."
no_fix: "Only its runtime knows which of a process's bytes are waiting to be written. A search of memory finds the line in correct interpreted programs too, and no signal makes Perl flush. Both were tried on Linux."
