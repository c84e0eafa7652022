gravity: 2
kind: false pass
summary: "must_not_print passes when a running server's line is still in a buffer other than the stdout of glibc or CPython, such as Perl's, Ruby's or a log file's."
