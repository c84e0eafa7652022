#!/bin/sh
set -e
curl -fsS --socks5-hostname localhost:9050 -O http://web:8080/numbers
seq 50000 | cmp - numbers
rm numbers
echo "the file came through intact"
