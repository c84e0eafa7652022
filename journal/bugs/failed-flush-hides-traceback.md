# Python's status 120 hid its traceback

**How it showed.** Under a `restart` policy, a program whose stdout could not be flushed passed, though it had failed an assertion.

**Cause.** Python then exits with 120, and a traceback was only the reason of an exit with 1.

**Fix.** It is the reason of either.

**Test.** The case with `/dev/full` in `endings::an_exception_that_was_handled_is_not_blamed_for_a_later_exit`.

**Cost.** The signature of such an exit now has its exception.

**Found by:** not recorded.
