#!/bin/bash
# Docker's name server knows a service only while its container runs. Here every service's name resolves from time zero, and after it has ended.
# So a proxy that looks its upstream up once at its start, as nginx does ("host not found in upstream"), passes although
# `depends_on` starts that upstream only after the proxy is healthy, and `docker compose up` could never succeed. The importer says nothing of it.
# Cause: `identity_on_network` in crates/compose/src/network.rs makes plain hosts' names and aliases. Only pods get records with a `while`.
# Fix: give services' names records that exist `while: present`, or stop the run at a look-up of a service that isn't running.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
try() {
    cat > "$1.yaml" <<END
services:
  proxy:
    image: app:1
    command: [sh, -ec, 'nslookup -type=a $2; sleep 5; touch /tmp/up; exec sleep 9999']
    healthcheck: { test: [CMD, test, -e, /tmp/up], interval: 2s, retries: 10 }
    $3
  web:
    image: app:1
    command: [sleep, '9999']
    $4
END
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" || return
    t run "$1-scenario.yaml" --out "$W/$1.run"
}
try right web 'depends_on: [web]' ''; [ $rc = 0 ] || unsure "the right order gives $rc: $(said)"
try unknown nobody 'depends_on: [web]' ''; [ $rc = 1 ] || unsure "an unknown name gives $rc: $(said)"
try wrong web '' 'depends_on: { proxy: { condition: service_healthy } }'
[ $rc = 0 ] && bug "the proxy has found a service that starts 5 s later, and the run passes"
[ $rc -le 3 ] || unsure "exit $rc: $(said)"
gone "$(said)"
