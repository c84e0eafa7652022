#!/bin/bash
# Promise: the cluster's DNS names. kubeadm's CoreDNS answers A-B-C-D.NAMESPACE.pod.cluster.local.
# Cause: kubernetes/mod.rs, import makes records only for Services. Fix: add one for each pod.
. "$(dirname "$0")/../lib/common.sh"
m() { echo "{apiVersion: v1, kind: Service, metadata: {name: s}, spec: {ports: [{port: 80}]}}
---
{apiVersion: v1, kind: Pod, metadata: {name: t}, spec: {restartPolicy: Never, containers: [{name: c, image: 'box:1', command: [nslookup, -type=a, $1.cluster.local]}]}}"; }
[ "$(m s.default.svc | verdict control)" = 0 ] || unclear "the control failed"
case $(m 10-244-0-2.default.pod | verdict it) in 0) gone "it resolves" ;; 1) present "no such name" ;; *) unclear "no verdict" ;; esac
