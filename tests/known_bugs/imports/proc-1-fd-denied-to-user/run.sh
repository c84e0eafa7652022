#!/bin/bash
# Promise (compose.md): /proc/1/fd shows the command's descriptors. A container that isn't root gets EACCES.
# Likely cause (code not read): /proc/1 is checked as the host's init, which is root. Fix: check against the command's user.
. "$(dirname "$0")/../lib/common.sh"
m() { echo "{apiVersion: v1, kind: Pod, metadata: {name: t}, spec: {restartPolicy: Never, containers: [{name: c, image: 'box:1', securityContext: {runAsUser: $1}, command: [sh, -c, 'echo x > /proc/1/fd/1']}]}}"; }
[ "$(m 0 | verdict control)" = 0 ] || unclear "the control failed"
case $(m 1000 | verdict it) in 0) gone "it passed" ;; 1) present "$(printed it t)" ;; *) unclear "no verdict" ;; esac
