# Open: a service's secret misses what it writes through a bind

**How it shows.** A service appends to its secret's file below `/app`, and `/run/secrets` keeps the old text. Nothing stops.

**Found by:** the author of a fix.

**Cause.** Each mount is a copy, and these two are not marked as shared.

**What was tried.** Marking them [hid missing syncs, and stopped ordinary entry scripts](own-secret-makes-bind-shared.md). A plan can't mark one file of a bind.

**Script.** `tests/known_bugs/kernel/own-secret-misses-write`.
