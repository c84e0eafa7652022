#!/bin/bash
# Compose 5.5.1 reads `SINCE: 2024-01-01` under `environment` as a time, and gives the container `2024-01-01 00:00:00 +0000 UTC`.
# The importer copies Compose's ways with numbers there, but not this one. So a program that parses the date passes here, and fails under Compose.
# Cause: `to_value` in crates/compose/src/tree.rs rewrites only `Node::Number` at a `Place::Variable`.
# Fix: rewrite an unquoted timestamp as Go prints it, or name it.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
value() {
    printf 'services:\n  app:\n    image: app:1\n    environment:\n      SINCE: %s\n    command: [sh, -c, "echo $$SINCE"]\n' "$2" > "$1.yaml"
    t import "$1.yaml" --pull never --out "$1-scenario.yaml"
    grep -q SINCE "$W/out" && { echo named; return; }
    t run "$1-scenario.yaml" --out "$W/$1.run" && cat "$W/$1.run"/hosts/app/*.stdout
}
[ "$(value quoted '"2024-01-01"')" = 2024-01-01 ] || unsure "the control: $(said)"
case $(value bare 2024-01-01) in
    2024-01-01) bug "the service gets 2024-01-01" ;;
    named | '2024-01-01 00:00:00 +0000 UTC') gone "as in Compose, or named" ;;
    *) unsure "$(said)" ;;
esac
