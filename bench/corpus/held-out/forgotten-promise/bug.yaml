# Paxos acceptors don't sync their promises. The steps: the leader is silent for a second, and the standby takes over; an acceptor
# that promised restarts before the new leader's first operation; the old leader comes back, and gets a majority first.
# Control: promises are synced.
origin: planted
signature: 'the register is linearizable'
may_fail: [acceptor, proposer]
has_steps: true
