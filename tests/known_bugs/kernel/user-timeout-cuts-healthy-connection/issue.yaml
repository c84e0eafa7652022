gravity: 2
kind: false failure
summary: "A TCP_USER_TIMEOUT of 500 ms gives ETIMEDOUT for connect and for data on a lossless path of 300 ms each way, where Linux 6.1 succeeds."
