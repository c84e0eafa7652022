#!/bin/bash
# A misspelt claimName imports in silence and passes. Promise: import names or refuses what would make it another system.
# Cause: kubernetes/volumes.rs, Layout::mount never looks the claim up. Fix: refuse it, as a missing Secret is.
. "$(dirname "$0")/../lib/common.sh"
m() { echo "{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data}}
---
{apiVersion: v1, kind: Pod, metadata: {name: t}, spec: {restartPolicy: Never, volumes: [{name: d, persistentVolumeClaim: {claimName: $1}}], containers: [{name: c, image: 'box:1', command: [touch, /d/x], volumeMounts: [{name: d, mountPath: /d}]}]}}"; }
[ "$(m data | verdict control)" = 0 ] || unclear "the control failed"
[ "$(m dtaa | verdict it)" = 0 ] && ! grep -q dtaa it/import.log && present "it passed in silence"; gone "it is named"
