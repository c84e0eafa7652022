gravity: 3
kind: wrong answer
summary: "link never gives EMLINK, and file times beyond 2446 are not clamped, unlike ext4."
