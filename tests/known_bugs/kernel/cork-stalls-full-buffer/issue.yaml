gravity: 3
kind: wrong answer
summary: "With TCP_CORK and an SO_SNDBUF of 8 KiB on loopback, 512 KiB take 6.4 s, against 0.23 s on Linux."
