#!/bin/bash
# Commits one fact after another, each to the first keeper that takes it. After each, another keeper
# must give every fact so far. The messages are in postcard: see crates/fleet/src/wire.rs.
keepers=3 facts=25
ask() {
  printf "$3" | curl --silent --fail --max-time 8 --cacert /scenario/authority.pem --cert /scenario/owner.pem \
    --data-binary @- "https://keeper$(($1 % keepers)):7400/ledger/$2"
}
for ((number = 1; number <= facts; number++)); do
  # One fact of 20 bytes: in format 1 and of no sweep, it withdraws one order, whose id is readable.
  fact="\x01\x14\x01\x00\x02\x01$(printf 'fact-%011d' "$number")"
  turn=$number
  until ask $((turn++)) append "$fact" > /dev/null; do sleep 0.3; done
  until ask $((turn++)) read '\0\0\0\0\0\0\0' > page; do sleep 0.3; done
  found=$(grep -ao 'fact-[0-9]\{11\}' page | sort -u | wc -l)
  ((found == number)) || { echo "$found facts of $number are there"; exit 1; }
  sleep 0.8
done
echo "all $facts facts are there"
