#!/bin/bash
# A client prints `send N` and `done N`, and the measure has `hosts: client` and a `within`, but no `same_host`. Its answered requests are
# samples, and its late ones are missed, but those that are never answered are counted nowhere. So a client that loses 8 of 10 requests
# has `reached` 100%, and passes `reached: 99%..`, while one that gets those 8 late fails.
# Cause: `pair` in crates/runner/src/measures/spans.rs drops a host's own open spans unless `same_host` is set (`open.into_iter().filter(..)`),
# and `read_host` has put their ids into `seen`. Yet `read_host` takes samples from own spans in either case.
# Fix: excuse a publisher only if no host ended a span of its own. Otherwise count its open spans, or be undecided and ask for `same_host`.
. "$(dirname "$0")/../../lib/common.sh"
scenario() {
    cat > "$1.yaml" <<END
general: { stop_time: 100s }
hosts:
  client: { processes: [{ path: sh, args: [-c, 'for i in 1 2 3 4 5 6 7 8 9 10; do echo send \$i; sleep 0.1; if [ \$i -le 2 ]; then echo done \$i; else $2; fi; done'] }] }
measures:
  request: { from: 'send (\d+)', to: 'done (\d+)', hosts: client, within: 1s }
checks:
  - { measure: request, p99: ..1s, reached: 99%.. }
END
    t run "$1.yaml" --out "$W/$1.run"
}
scenario good 'echo done $i'; [ $rc = 0 ] || unsure "a client with all its answers gives $rc: $(said)"
scenario late 'sleep 2; echo done $i'; [ $rc = 1 ] || unsure "a client with late answers gives $rc: $(said)"
scenario lost 'true'
[ $rc = 0 ] && bug "8 of 10 requests were never answered, and the run passes: $(grep '^request' "$W/out")"
[ $rc = 1 ] || [ $rc = 2 ] || unsure "exit $rc: $(said)"
gone "$(said)"
