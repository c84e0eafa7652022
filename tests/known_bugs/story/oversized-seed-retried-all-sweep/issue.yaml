gravity: 2
kind: waste
summary: "Where two workers share a host, a seed that fits in no memory is retried without a record for as long as other seeds are left: 88 times in 130 s, against 4 on separate hosts."
