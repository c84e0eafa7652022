#!/bin/bash
# A measure with `scrape` and `rate: true` adds a metric's series up first, and takes any fall of that sum for a counter that has
# begun again at zero. Exporters drop the series of a peer or a connection that has gone. All that the remaining series have ever
# counted is then given as one period's growth. So a node that sends nothing, and only loses its peers, passes a bound on its least
# rate. Prometheus takes the rate of each series and adds those up, which gives 0 here.
# Cause: crates/runner/src/measures/host.rs, Gathered::read_pages, applies the rule for resets to Metric::sum_in's sum.
# Fix: keep each series' last value by its labels, apply the rule to each, and add the growths up.
. "$(dirname "$0")/../../lib/common.sh"
cat > node.py <<'P'
import http.server, sys, time
began, mode = time.time(), sys.argv[1]
class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        seconds = round(time.time() - began)
        gone = seconds // 10 if mode == "stalled-and-losing-peers" else 0
        sent = 1000 + (50 * seconds if mode == "working" else 0)
        page = "".join('sent_total{peer="p%d"} %d\n' % (peer, sent) for peer in range(gone, 10)).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(page)))
        self.end_headers()
        self.wfile.write(page)
    def log_message(self, *_):
        pass
http.server.HTTPServer(("", 9000), Page).serve_forever()
P
cat > s.yaml <<'P'
parameters: { mode: working }
general: { stop_time: 65s }
hosts:
  node: { processes: [{ path: python3, args: '/scenario/node.py {mode}', expected_final_state: running }] }
measures:
  sent: { scrape: 'http://localhost:9000/metrics', metric: sent_total, rate: true }
checks:
  - { measure: sent, min: 100.. }
P
t run s.yaml --out "$W/a" || unsure "a working node fails: $(said 3)"
t run s.yaml --set mode=stalled --out "$W/b"
[ $rc = 1 ] || unsure "a stalled node that keeps its peers gives $rc"
t run s.yaml --set mode=stalled-and-losing-peers --out "$W/c"
[ $rc = 0 ] && bug "no counter ever grew, and the run passes 'min: 100..' with: $(grep '^sent' "$W/out" | tr -s ' ')"
[ $rc = 1 ] && gone "the stalled node fails, or is undecided"
unsure "$(said 2)"
