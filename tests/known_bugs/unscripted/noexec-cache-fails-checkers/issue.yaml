gravity: 3
kind: false failure
summary: "A worker whose cache was mounted `noexec` by hand can't run checkers."
