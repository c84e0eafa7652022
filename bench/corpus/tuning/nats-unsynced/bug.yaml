# NATS JetStream 2.15.1 acknowledges messages that it syncs only every two minutes, so power cuts lose them from a stream with
# three replicas (nats-io/nats-server#7564 and #7567, from Jepsen's analysis).
# Control: `sync_interval: always`.
origin: real
signature: 'is lost|acknowledged once|stream survives'
may_fail: [node]
has_other_bugs: true
