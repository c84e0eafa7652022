# A WireGuard mesh of three. A laptop moves from a café to a mobile carrier and on to the open network, and the
# home's router gets a new address. The TCP connections inside the tunnels must outlast all that.
general: { stop_time: 5min, stop_after: [office/listen, home/listen] }

host_option_defaults: { user: root, latency: 10ms, bandwidth: 50Mbit }

hosts:
  cafe: { nat: port_restricted_cone }
  carrier: { nat: { type: symmetric, udp_timeout: 30s } }
  router: { nat: { forward: [{ port: 51820, to: home, protocol: udp }] }, mtu: 1492 }

  office:
    processes:
      - &tunnel { path: sh, args: '/scenario/tunnel.sh {name}', ready: { prints: ^up$ }, expected_final_state: running }
      - &listener { path: ./listen, after: ./sh, ready: { port: 7000 } }
  home:
    behind: router
    processes: [*tunnel, *listener]
  laptop:
    behind: cafe
    processes:
      - *tunnel
      - { path: ./talk, args: 10.99.0.1, after: [./sh, office] }
      - { path: ./talk, args: 10.99.0.2, after: [./sh, home] }

faults:
  - { do: move, at: 15s, hosts: laptop, behind: carrier, gap: 2s }
  - { do: new_address, at: 30s, hosts: router }
  - { do: move, at: 45s, hosts: laptop, gap: 500ms }

checks:
  - { must_print: ^60 lines$, hosts: [office, home] }
