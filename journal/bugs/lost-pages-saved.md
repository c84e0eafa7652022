# A large mapped file lost nothing in a failed sync

**How it showed.** A program that trusted a second sync passed (K18).

**Cause.** All of the file's pages were watched for stores, and beyond 1,024 runs the watch was given up in silence.

**Fix.** Only the lost pages are watched, and never given up. Each run takes real mappings, so over 16,384 of them stop the run by name.

**Test.** `scattered_stores_save_no_other_lost_pages_or_stop_the_run` in `disk_faults.rs`.

**Cost.** The new stop `TooManyLostPages`.
