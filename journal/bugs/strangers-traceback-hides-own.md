# Another script's traceback hid a program's own in the same write

**How it showed.** A Python program wrote an old traceback of another script to its log, and in the same call that of its own failed assertion. It exited with 1, was restarted, and the run passed.

**Cause.** A text was [its writer's own](handler-logs-elsewhere.md) only if that had opened every script in it.

**Fix.** Each traceback that begins a line is judged alone, with those that are chained to it. [Others are not](batched-traceback-passes.md).

**Test.** `endings::a_new_traceback_is_found_behind_a_strangers_in_the_same_write`.

**Cost.** A write with a harmless traceback of the program's own and a stranger's defect [can leave a run undecided](quoted-traceback-blamed.md). The fix stays, since a false pass is worse.
