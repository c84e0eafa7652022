# A script was blamed for the assertion of an earlier command

**How it showed.** A script tested for a feature with `assert` and `2> /dev/null`. Within a second its server failed for a good reason, and the run failed for "a defect".

**Cause.** [A wrapper had the reason](child-defect-unseen.md) of any descendant that failed in the last second.

**Fix.** [Controls show whose status it heeds](cleanup-replaces-assertion.md). An earlier attempt gave a wrapper that ended with a younger child's status only that child's reason. It [passed a real assertion](cleanup-hides-assertion.md).

**Test.** `endings::a_wrapper_that_fails_for_a_later_command_is_not_blamed_for_an_earlier_one`.

**Cost.** A seed in which such a script fails is run three times, or up to six.

**Since then** [one rule has replaced this](wrapper-goes-past-defect.md): nothing that a wrapper does excuses a defect.

**Found by:** not recorded.
