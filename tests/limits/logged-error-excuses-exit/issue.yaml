gravity: 2
kind: false pass
summary: "An error of the disk that a script ignores excuses its silent exit within a second, also if descriptor 2 led to a file that `logs` doesn't list."
no_fix: "A correct script that gives up with `|| exit 1` makes the same calls. So do nginx and MariaDB, which open their logs as descriptor 2."
