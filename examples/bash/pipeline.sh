#!/bin/bash
set -euo pipefail

read -r count digit < <(seq 2 1000 | factor | awk 'NF == 2 { print $2 % 10 }' | sort | uniq -c | sort -rn)
echo "commonest last digit of a prime: $digit, $count times"

mkdir -p original/deep copy
head -c 1M /dev/urandom > original/deep/noise
ln -s deep/noise original/link
tar -C original -cz . | tee archive.tgz | tar -C copy -xz
diff -r original copy && echo "archive: intact"

for job in 3 1 2; do
    (sleep $((job * 20))m && echo $job >> order) &
done
wait
echo "woke in the order $(xargs < order), after $SECONDS s"

mkfifo numbers
seq 100 > numbers &
echo "through a FIFO: $(($(paste -sd+ numbers)))"

timeout 5 sleep infinity || echo "timeout gave $?"
