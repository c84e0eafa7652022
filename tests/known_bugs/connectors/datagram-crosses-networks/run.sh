#!/bin/bash
# A service that sends datagrams (statsd, syslog, a heartbeat) to one with no network in common resolves its name, is heard, and the run passes.
# Under Docker the name doesn't resolve and nothing arrives. The importer has said that "a run stops if two with no network in common talk".
# Cause: `crossed_networks` in crates/runner/src/checks/containers.rs wants each of the two to have sent to the other.
# Fix: stop the run as soon as a socket is given a packet from such a host.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
# $2 is the collector's network, and $3 the sender's command.
try() {
    cat > "$1.yaml" <<END
services:
  app: { image: 'app:1', networks: [front], depends_on: [logs], command: [sh, -c, 'sleep 1; $3'] }
  logs: { image: 'app:1', networks: [$2], volumes: ['./listen:/listen:ro'], command: [sh, -c, 'httpd -h /tmp; /listen'] }
networks: { front: , back: }
END
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" || unsure "import: $(said)"
    echo "checks: [{ must_print: 'heard .*hello', hosts: logs }]" >> "$1-scenario.yaml"
    t run "$1-scenario.yaml" --out "$W/$1.run"
}
gcc -static -x c -o listen - <<'END' || unsure "no compiler"
#include <arpa/inet.h>
#include <stdio.h>
int main(void) {
    struct sockaddr_in own = { AF_INET, htons(514) };
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    char text[200];
    bind(fd, (void *)&own, sizeof own);
    for (;;) { int length = recv(fd, text, sizeof text, 0); printf("heard %.*s\n", length, text); fflush(stdout); }
}
END
log='syslogd -R logs; sleep 1; logger hello; sleep 1'
try same front "$log"; [ $rc = 0 ] || unsure "on one network it gives $rc: $(said)"
try tcp back "$log; wget -q http://logs/; true"; [ $rc = 3 ] || [ $rc = 1 ] || unsure "TCP across networks gives $rc: $(said)"
try udp back "$log"
[ $rc = 0 ] && bug "the run passes: $(grep -h hello "$W"/udp.run/hosts/logs/*.stdout)"
[ $rc = 3 ] || [ $rc = 1 ] || unsure "exit $rc: $(said)"
gone "$(said)"
