# ThreadSanitizer's reports and common Python tracebacks gave no reason

**How it showed.** Different bugs shared the signature `exited with 1` or `exited with 66`.

**Cause.** A sanitizer had to exit with 1, and Python's message had to be the last line of stderr.

**Fix.** The other sanitizers' statuses count. So does a traceback that other lines follow, and the last one of an exception group, if it begins at
the outermost frame: one that begins further in was caught.

**Test.** `each_runtimes_report_is_found_and_loses_its_numbers`.

**Cost.** Those signatures change.

**Found by** the review that began this round of fixes.

**It came back** for exception groups when the reports were rebuilt, since all their lines are indented, as frames are. A group is now named by its first member that is no error of the system,
whether it ends a process, a thread or a task. The test is `a_group_of_exceptions_has_its_member_in_the_signature_whatever_it_ends`.
