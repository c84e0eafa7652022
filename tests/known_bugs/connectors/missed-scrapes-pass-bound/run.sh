#!/bin/bash
# A server stops answering for its metrics just when its queue is long: it stalls, or gives 503. Of 29 scrapes only the first, idle one is answered,
# and `max: ..100` passes. The same server fails if it does answer. Missed spans leave a bound undecided in just this case.
# Cause: `take` in crates/runner/src/measures/mod.rs sets `Doubts::has_missed` only for spans, so `judge` never hears of a scrape's `tally.missed`.
# Fix: set it for scrapes too, so that the check asks for a bound on `reached` or `count`.
. "$(dirname "$0")/../../lib/common.sh"
cat > server.py <<'END'
import http.server, sys, time
began = time.time()
class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        queue = 5000 if time.time() - began > 15 and sys.argv[1] != "idle" else 0
        if queue and sys.argv[1] == "sheds":
            return self.send_error(503)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"queue_length %d\n" % queue)
http.server.HTTPServer(("", 9100), Page).serve_forever()
END
try() {
    cat > "$1.yaml" <<END
general: { stop_time: 5 min }
hosts: { db: { processes: [{ path: python3, args: /scenario/server.py $1, expected_final_state: running }] } }
measures: { queue: { scrape: 'http://localhost:9100/metrics', metric: queue_length } }
checks: [{ measure: queue, max: ..100 }]
END
    t run "$1.yaml" --out "$W/$1.run"
}
try idle || unsure "an idle server gives $rc: $(said)"
try answers; [ $rc = 1 ] || unsure "a long queue gives $rc: $(said)"
try sheds
[ $rc = 0 ] && bug "it passes, with $(grep '^queue:' "$W/out")"
[ $rc = 1 ] || unsure "exit $rc: $(said)"
gone "$(said)"
