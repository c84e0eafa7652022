gravity: 3
kind: false failure
summary: "A checker that lacks a library before any seed has passed, or meets a disk that is only briefly full, is believed all the same."
