# The stall of examples/driftnet, in its small network but with a window of 500 µs where small.yaml has 10 ms.
# Control: `--fix-stall`.
origin: planted
signature: 'no circuit stalls'
may_fail: []
