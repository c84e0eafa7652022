#!/bin/bash
# Executable commands called `final_check`, `parallel_put`, `serial_pay` or `singleton_all` never run, and the hunt passes, though each would fail.
# If the template is bound and not in the image, neither `import` nor the hunt says a word. `finaly_check` fails the run.
# Cause: `Entry::of` in crates/composer/src/names.rs allows one or two slips, so a prefix that lacks its `driver_` or its `ly` is `Entry::Other`,
# which `command_of` in guest/discovery.rs only logs on the composer's stdout.
# Fix: fail on every executable file in a template that is neither a command nor a `helper_`, or at least on the first word of a prefix.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/image.sh"
image "$W/root" app:1 app.tar
cat > start <<'END'
echo '{"antithesis_setup":{"status":"complete","details":null}}' >> "$ANTITHESIS_OUTPUT_DIR/sdk.jsonl"
exec sleep 99999
END
try() {
    mkdir -p "$1/main"
    printf '#!/bin/sh\ntrue\n' > "$1/main/parallel_driver_get"
    printf '#!/bin/sh\necho a write is lost; exit 1\n' > "$1/main/$1"
    chmod +x "$1"/main/*
    echo "services: { app: { image: 'app:1', command: sh /start, volumes: ['./start:/start:ro', './$1:/opt/antithesis/test/v1:ro'] } }" > "$1.yaml"
    t import "$1.yaml" --pull never --out "$1-scenario.yaml" || return
    t hunt "$1-scenario.yaml" --runs 10 --store "$W/$1.store"
}
try helper_check; [ $rc = 0 ] || unsure "with a helper it gives $rc: $(said)"
try finally_check; [ $rc = 1 ] || unsure "the right name gives $rc: $(said)"
passed=
for name in final_check parallel_put serial_pay singleton_all; do try $name && passed+="$name "; done
[ -z "$passed" ] || bug "hunts pass with ${passed}never run"
gone "each fails the hunt"
