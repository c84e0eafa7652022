# A wrapper's second start shared the excuse of its first

**How it showed.** A wrapper ignored an assertion in its first start, and failed for it in its second. The run passed.

**Cause.** Starts of one command with the same failures shared the answer of the first one's controls.

**Fix.** At first an excuse was shared only once eight starts had earned it. [Now there is none to share](defect-shares-excuse.md).

**Test.** `endings::a_wrapper_is_not_excused_for_what_its_earlier_starts_ignored`.

**Found by:** not recorded.
