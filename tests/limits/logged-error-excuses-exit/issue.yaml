gravity: 2
kind: false pass
summary: "An error of the disk that a script ignores excuses its silent exit within a second, if the shell has named that error on its standard error."
tried: "A correct script that gives up with `|| exit 1` makes the same calls."
