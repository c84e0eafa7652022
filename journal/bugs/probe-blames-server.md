# A server was blamed for the assertion of its probe, or of an earlier command

**How it showed.** Under a `restart` policy, a server that exited with 1 was said to report a defect, because its readiness probe used `assert`. So was a script that tested for a feature with `assert` and `2> /dev/null`, and whose server then failed to connect.

**Cause.** [Redirected reports are heard](hidden-defect-excused.md), and [a wrapper has the reason](child-defect-unseen.md) of any descendant that failed in the last second.

**Fix.** A probe's reason is its own. A wrapper that passes on the status of a younger child, which gave an error of its own, doesn't get the older one's reason.

**Still open.** A Python traceback on the service's own stderr is taken for the reason of any later exit with 1, if it begins at the outermost frame. One that `traceback.print_exc()` prints there has the same bytes as one that was uncaught. Requiring it to be last, or recent, would excuse a real defect whose exit handlers print or whose threads linger. `tests/known_bugs/verdicts/handled-traceback-blamed` shows it.

**Test.** `services::a_server_is_not_blamed_for_the_assertion_of_a_probe_or_of_an_earlier_command`.

**Cost.** A redirected assertion is excused if the wrapper's cleanup then fails too, with a message and with the wrapper's status.
