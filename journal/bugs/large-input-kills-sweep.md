# A large input got a sweep killed where a plain run fitted

**Found by:** an independent test of hunts.

**How it showed.** With an input of 200 MB in a container of 512 MiB, the kernel killed the sweep before it had stored a seed.

**Cause.** Each input was read whole and copied once more, while an idle child still held its own copy.

**Fix.** An input of over 8 MiB goes to the store by way of a file in the cache. When memory is short, idle children are ended before a new one starts.

**Test.** `a_large_input_that_fits_a_plain_run_fits_a_sweep` in `tests/tests/machines_trouble.rs`.

**Cost.** A large input is written to the disk once more. Not measured.
