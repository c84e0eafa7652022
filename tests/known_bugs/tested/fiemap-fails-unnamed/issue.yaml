gravity: 3
kind: wrong answer
summary: "FS_IOC_FIEMAP, which ext4 has and the manual never mentions, gets EOPNOTSUPP with no named stop, so a program silently takes another path than on Linux."
