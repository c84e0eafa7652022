# Further checks, to append to scenario.yaml. They measure the queue, which the delays of chaos would lengthen too.
  - { hosts: client, must_print: '^step 2: 100 requests a second, at most \d waiting' }
  - { hosts: client, must_print: '^step 4: 100 requests a second, at most \d waiting' }
  - { hosts: client, must_print: '^step 5: 100 requests a second, at most \d{2} waiting' }
