gravity: 3
kind: false pass
summary: "An old line from a log that isn't listed, or that came with the host, satisfies a `must_print` that asks for one after a restart."
