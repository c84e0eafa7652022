# A server was blamed for the assertion of its probe

**How it showed.** Under a `restart` policy, a server that exited with 1 was said to report a defect, because its readiness probe used `assert`.

**Cause.** [Redirected reports are heard](hidden-defect-excused.md), and [a wrapper has the reason](child-defect-unseen.md) of any descendant that failed in the last second.

**Fix.** A probe's reason is its own. [An earlier command's](earlier-command-blamed.md) is still taken for its script's.

**Still open.** A Python traceback on the service's own stderr is taken for the reason of any later exit with 1, if it begins at the outermost frame. One that `traceback.print_exc()` prints there has the same bytes as one that was uncaught. Requiring it to be last, or recent, would excuse a real defect whose exit handlers print or whose threads linger. `tests/known_bugs/verdicts/handled-traceback-blamed` shows it.

**Test.** `services::a_server_is_not_blamed_for_the_assertion_of_a_probe`.

**Cost.** Nothing.
