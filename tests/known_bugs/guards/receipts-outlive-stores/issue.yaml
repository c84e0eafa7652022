gravity: 3
kind: waste
summary: "A fleet client keeps about 600 bytes of receipts for each run in its home for good, also for deleted stores."
