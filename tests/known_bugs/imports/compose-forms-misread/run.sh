#!/bin/bash
# Promise: variables, merges and secrets mean what they do in Compose (compared with `docker compose config`).
# Causes: variables.rs definitions (strip CR); mounts.rs octal (a quoted mode is octal); project.rs project_name (the last file's wins);
# network.rs identity_on_network (empty is none); tree.rs NodeVisitor (add visit_u128).
# Seen too, not checked here: `~:/h`, `./d:app`, a decimal tmpfs mode, --profile adding to COMPOSE_PROFILES, `1d`, `"a"#c`, `${X:-{}`.
. "$(dirname "$0")/../lib/common.sh"
s() { echo "services: {a: {image: 'box:1', $1}}"; }; bad=
s 'hostname: h' | import_as control || unclear "the control failed"
s 'hostname: ""' | import_as host || bad+=" empty-hostname"
s 'environment: {A: 12345678901234567890123}' | import_as long || bad+=" long-number"
printf 'A=1\r\n' > e; [ "$(s 'env_file: [{path: ../e, format: raw}], command: [sh, -c, "test $$A = 1"]' | verdict raw)" = 0 ] || bad+=" raw-crlf"
{ s 'secrets: [{source: s, mode: "440"}]'; echo 'secrets: {s: {environment: TIDELOCK_PULL}}'; } | import_as mode; grep -q 'mode: .\?670' mode/scenario.yaml && bad+=" mode"
echo 'name: other' > o.yaml; "$TIDELOCK" import control/input.yaml o.yaml --image box.tar --out n.yaml &> /dev/null; grep -q other-a- n.yaml || bad+=" name"
[ -n "$bad" ] && present "$bad"; gone "all agree"
