general: { stop_time: 2s, root: ./root }
hosts:
  files:
    user: root
    logs: [half.log, never.log]
    keep: [/etc/notes]
    processes:
      - { path: /bin/guest, args: die log }
      - { path: /bin/guest, args: files, start_time: 10ms }
  dying:
    processes:
      - { path: /bin/guest, args: die panic }
      - { path: /bin/guest, args: die traceback, restart: on_failure, restart_delay: 900ms }
      - { path: /bin/guest, args: die stack }
  history:
    processes: [{ path: /bin/guest, args: history }]
  spinner:
    processes: [{ path: /bin/guest, args: spin }]
  counted:
    execution: counted
    cpu_speed: 10 MHz
    processes: [{ path: /bin/guest, args: spin }]
checks:
  - { history: linearizable, hosts: history }
  - { must_print: never printed, hosts: files }
