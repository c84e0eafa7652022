# Four events in a row, each within 300 ms of the one before, overflow a member's stack of repairs. It prints a line at each
# level.
# Control: a full stack is cleared.
origin: planted
signature: 'repairs fit'
may_fail: [node]
has_steps: true
