# Proc 1 fd denied to user

**How it showed.** A container that doesn't run as root can't write to /proc/1/fd/1.

**Fix.** None has been tried yet, so it is open.

**Test.** `tests/known_bugs/imports/proc-1-fd-denied-to-user/run.sh` is expected to fail, and its first comment has the likely cause.

**Found by** an independent test of import and the pytest plugin.
