# A command that a signal had ended excused no wrapper

**How it showed.** Under a `restart` policy, `test-for-feature; server; exit` could not be decided if the test failed an assertion and `SIGTERM` ended the server. It passed if the server exited with 1.

**Cause.** The pass was the mistake. `server; kill $helper; wait $helper` is the same program as the first form, and `server; cleanup` as the second. Excusing the first as well would have added a false pass.

**Fix.** [No later command excuses a defect](wrapper-goes-past-defect.md). Both forms are undecided, with a message that names the test and `may_crash`, and both pass with that setting.

**Test.** `endings::a_harmless_assertion_is_not_blamed_however_its_wrapper_ends`.
