# A rotten trace counts as finished until something reads it

**How it showed.** A few bytes of a trace changed. `results` and a resumed sweep called the seed passed, even after `fetch` had failed on it.

**Cause.** Those commands list traces and read none. `fetch` and `collect` read them, and kept what they found to themselves.

**Fix.** In part. `fetch`, `collect` and a sweep that meets rot now record the loss, as `verify` does, so every later command knows it.

The rest stays open. Rot changes no size or time, so only a read shows it. A command that read every byte would speak only of the moment of each read, since a byte can rot before the command exits. So no design keeps "finished" true without a window, and reading only narrows it. That would make `results` cost as much as `verify`, and each resumed sweep a download of its whole bucket. What does hold is that no rotten byte is given out, and that the verdict and the digest, which have their own checksum, stay right.

**Test.** `rot_that_a_fetch_meets_is_recorded` in `tests/tests/damage.rs`.

**Cost.** After a failed read the whole copy is read, to tell rot from a wrong fact. `fetch` may now write to the ledger.

**Found by:** a review of the known limits.
