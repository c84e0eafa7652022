#!/bin/bash
# Where an override file or an extending service leaves a value empty (`user:`, `restart:`, `working_dir:`), Compose 5.5.1 keeps the earlier one.
# The importer drops it, with no word. So a service that Compose runs as `nobody` runs as root here.
# Cause: `merge` in crates/compose/src/project.rs lets null replace anything but a mapping.
# Fix: let null replace only `command`, `entrypoint` and variables.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
printf 'services:\n  app:\n    image: app:1\n    user: nobody\n    command: [id, -u]\n' > compose.yaml
user() {
    printf 'services:\n  app:\n    hostname: app\n    %s\n' "$2" > "$1.yaml"
    t import compose.yaml "$1.yaml" --pull never --out "$1-scenario.yaml" && t run "$1-scenario.yaml" --out "$W/$1.run" && cat "$W/$1.run"/hosts/app/*.stdout
}
[ "$(user control '')" = 65534 ] || unsure "the control: $(said)"
case $(user empty 'user:') in
    0) bug "it runs as root" ;;
    65534) gone "it runs as nobody" ;;
    *) grep -q '^error.*user' "$W/out" && gone "refused"; unsure "$(said)" ;;
esac
