# A model of KAFKA-6361 (apache/kafka#4882, KIP-279). The steps: the lead goes back to the preferred broker while the other has a record
# that it hasn't replicated; the preferred one writes, and fails before the other has cut its log; the other leads again.
# Control: the leader names the epoch that its answer is about, and the follower cuts until they have one in common.
origin: planted
signature: 'the replicas agree'
may_fail: [broker]
has_steps: true
