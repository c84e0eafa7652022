# A bash script of pipelines, jobs and everyday tools.
# The check on the time of waking is exact, so it may fail under --chaos.
general: { stop_time: 2 h }
hosts:
  shell:
    processes:
      - path: ./pipeline.sh
checks:
  - must_print: '^commonest last digit of a prime: 7, 46 times$'
  - must_print: '^archive: intact$'
  - must_print: '^woke in the order 1 2 3, after 3600 s$'
  - must_print: '^through a FIFO: 5050$'
  - must_print: '^timeout gave 124$'
