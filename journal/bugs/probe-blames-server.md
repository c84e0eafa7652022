# A server was blamed for the assertion of its probe

**How it showed.** Under a `restart` policy, a server that exited with 1 was said to report a defect, because its readiness probe used `assert`.

**Cause.** [Redirected reports are heard](hidden-defect-excused.md), and [a wrapper has the reason](child-defect-unseen.md) of any descendant that failed in the last second.

**Fix.** A probe's reason is its own. [An earlier command's](earlier-command-blamed.md) and [a handled exception's](handled-traceback-blamed.md) came later.

**Test.** `services::a_server_is_not_blamed_for_the_assertion_of_a_probe`.

**Cost.** Nothing.

**Found by:** not recorded.
