gravity: 3
kind: false failure
summary: "A flushed history that `order run` prints leaves its check undecided, with the advice to flush, if the check also covers the host that gave the order."
