# C built with AddressSanitizer. A sound server and its client run clean, leak check included; a
# server with an overflow is caught, with its line. Run ./build first.
general: { stop_time: 1 min }

hosts:
  server:
    processes:
      - { path: target/shout, args: serve, expected_final_state: running }
  buggy:
    processes:
      - { path: target/greeter, expected_final_state: { exited: 1 } }
  client:
    processes:
      - { path: target/shout, args: ask server, start_time: 1s }
  victim:
    processes:
      - { path: target/shout, args: ask buggy, start_time: 1s, expected_final_state: { exited: 1 } }

checks:
  - { must_print: 20 lines came back in capitals, hosts: client }
  - { must_not_print: Sanitizer, hosts: [server, client] }
  - { must_print: heap-buffer-overflow, hosts: buggy }
  - { must_print: 'in greet .*greeter\.c:10', hosts: buggy }
