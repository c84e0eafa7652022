# A probe was never tried after its launcher had finished

**How it showed.** With `runs: once`, or a short step, `ready: { run: … }` failed the run as never ready.

**Cause.** Probes ran only while the service was up.

**Fix.** A finished service that still owes its sign is probed too, while its host has power.

**Test.** `services::a_probe_is_tried_after_its_launcher_has_finished`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
