# About the least that a seed can be, so that what is left is the cost of sweeping.
general: { stop_time: 1 s }
hosts:
  host:
    processes:
      - { path: /usr/bin/od, args: -N16 -tx1 /dev/urandom }
