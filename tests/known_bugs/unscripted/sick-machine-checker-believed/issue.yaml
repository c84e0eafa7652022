gravity: 3
kind: false failure
summary: "A checker that lacks a library before any seed has passed, or meets a disk that is briefly full, still fails its seed."
