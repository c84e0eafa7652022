#!/bin/bash
# A jar of about 1 kB in /opt/antithesis/catalog, whose class has a deeply nested annotation, overflows Tidelock's stack, and it aborts
# (SIGABRT) before any guest runs. `import` and `doctor` scan an image's catalog by the same call. A switch that claims 2^31 cases
# likewise asks for 16 GiB at once, and aborts a machine that won't promise so much.
# Cause: Scanner::read_class in crates/runner/src/checks/catalog/java.rs hands the bytes to cafebabe, which recurses without a limit
# and believes lengths. catch_unwind catches neither an overflow nor a failed allocation.
# Fix: read only the constant pool and the Code attributes, and skip all others by their lengths; or scan in a child process.
. "$(dirname "$0")/../../lib/common.sh"
jar() { python3 - "$1" <<'END'
import struct, sys, zipfile
text = lambda it: b"\1" + struct.pack(">H", len(it)) + it
pool = [text(b"App"), b"\7\0\1", text(b"java/lang/Object"), b"\7\0\3",
        text(b"Lcom/antithesis/sdk/Assert;"), text(b"RuntimeVisibleAnnotations"), text(b"value")]
annotation = b"\0\1\0\5\0\1\0\7" + b"[\0\1" * int(sys.argv[1]) + b"[\0\0"
head = b"\xca\xfe\xba\xbe\0\0\0\x3d" + struct.pack(">H", len(pool) + 1) + b"".join(pool)
with zipfile.ZipFile("app.jar", "w", zipfile.ZIP_DEFLATED) as jar:
    jar.writestr("App.class", head + struct.pack(">8HI", 0x21, 2, 4, 0, 0, 0, 1, 6, len(annotation)) + annotation)
END
}
cat > s.yaml <<'END'
general: { stop_time: 5s }
hosts: { a: { files: { /opt/antithesis/catalog/app.jar: { bind: app.jar } }, processes: [{ path: echo }] } }
checks: [{ assertions: antithesis }]
END
jar 3; t run s.yaml -o control.run
[ $rc -le 1 ] || unsure "the control: $(said)"
jar 300000; { t run s.yaml -o deep.run; } 2>/dev/null
[ $rc -le 2 ] && gone "it exits with $rc: $(said)"
grep -q 'overflowed its stack' "$W/out" || unsure "exit $rc: $(said)"
bug "a jar of $(stat -c %s app.jar) bytes ends Tidelock with $rc: $(grep overflow "$W/out" | tr '\n' ' ')"
