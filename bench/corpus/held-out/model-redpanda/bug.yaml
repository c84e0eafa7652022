# A model of the flaw in Kafka's transactions that redpanda-data/redpanda#1384 describes and mends. The steps: a commit or abort is
# delayed until the producer sends it again on a new connection; the first copy arrives within a later transaction that ends otherwise.
# Control: the request names its transaction.
origin: planted
signature: 'transactions are atomic'
may_fail: [broker]
has_steps: true
