# OpenDHT's peers come and go, all over the world and most behind a home's router, and values must still be found.
# `--set peers=500` gives it its full size.
parameters: { peers: 16, stay: 2min }
general: { stop_time: 5 min }
network: { graph: { type: world } }
host_option_defaults: { lan: none }
hosts:
  boot:
    count: 3
    region: [europe, north_america]
    processes:
      - { path: dhtnode, args: --service --port 4222 --bootstrap boot0:4222, expected_final_state: running }
  peer:
    count: {peers}
    region: { europe: 45%, north_america: 35%, asia: 20% }
    latency: { median: 8ms, p90: 30ms, min: 1ms, max: 200ms }
    bandwidth: { 10Mbit..50Mbit: 80%, 1Gbit: 20% }
    own_nat: { none: 60%, port_restricted_cone: 30%, symmetric: 10% }
    processes:
      - path: dhtnode
        args: --service --port 4222 --bootstrap {pick:boot:1:,:{address}}:4222
        start_time: 1s..30s
        expected_final_state: running
  writer:
    processes: [{ path: ./client.sh, args: put, start_time: 60s, expected_final_state: running }]
  reader:
    count: 3
    processes: [{ path: ./client.sh, args: get, start_time: 180s..200s, expected_final_state: running }]
faults:
  - do: churn
    hosts: peer
    between: 30s..5min
    online: { median: {stay}, p90: 30min }
    offline: 20s..3min
    leave: { crash: 70%, stop: 30% }
    new_identity: 20%
measures:
  lookup: { value: 'Get: found 1 value\(s\) after ([\d.]+ \w+) \(total 1\)', unit: ms, hosts: reader }
checks:
  - { measure: lookup, count: 54.., name: nine in ten of the 60 look-ups find their value }
