# A wrapper's second start shared the excuse of its first

**How it showed.** A wrapper ignored an assertion in its first start, and failed for it in its second. The run passed.

**Cause.** Starts of one command with the same failures shared the answer of the first one's controls.

**Fix.** An excuse is shared only once eight starts have earned it. [Later ones still share it](defect-shares-excuse.md).

**Test.** `endings::a_wrapper_is_not_excused_for_what_only_its_first_start_ignored`.

**Cost.** A wrapper that keeps failing after a harmless assertion takes about 24 controls, where it took 3.
