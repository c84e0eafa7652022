#!/bin/bash
# What goes wrong: b drops a's only message and sends one of its own, and `trace follow` says that a's went on to c.
# The cause: bytes count as boilerplate only if another message between the same two hosts has them (`sift` in
#   crates/trace/src/follow/sightings.rs). With none, a shared header looks like a shared body behind a rewritten header.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > send.sh <<'END'
printf '{"type":"block","version":3,"origin":"%s","height":%d}' "$1" "$2" > "/dev/udp/$3/9"
END
cat > s.yaml <<'END'
general: { stop_time: 5s }
hosts:
  a: { processes: [{ path: bash, args: /scenario/send.sh a 1000 b, start_time: 1s }] }
  b:
    processes:
      - { path: python3, args: [-c, 'import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(("", 9)); s.recv(99)'] }
      - { path: bash, args: /scenario/send.sh b 7777 c, start_time: 2s }
  c: {}
END
"$TIDELOCK" run s.yaml --payloads --out ../run > ../run.log 2>&1 || unknown "the run fails"
"$TIDELOCK" trace follow ../run --host a --at 1s > ../trail || unknown "there is no trail"
grep -q ' a:.* > b:9' ../trail || unknown "the trail lacks its first hop"
grep ' > c:9' ../trail | grep -qv '(unsure: it has only' && broken "b's own message is taken for a's"
fixed "the trail ends at b, or is unsure"
