gravity: 2
kind: false pass
summary: "must_not_print passes when a running server's line is still in a log file's buffer, or in one for stdout that a terminal wouldn't flush, such as Go's bufio."
tried: "Only its runtime knows which of a process's bytes are waiting to be written. A search of memory finds the line in correct interpreted programs too."
