# Holes take hours to check (K21, open)

**How it shows.** `verify` and `replay` hash every byte of a run's files, and holes cost their maker nothing. A run's folder of a few KB
with a file of some TB of holes keeps them busy for hours. They take no memory or disk for it, and Ctrl-C ends them.

**Cause.** A file's checksum is BLAKE3 of all its bytes, in which no two chunks of zeros hash alike.

**Tried.** To refuse what no honest run has: each host may leave 4 GiB of holes, and a host costs a forger 100 bytes, so that bounds
nothing. To compare sizes first stops only a forger who leaves the manifest alone, as the script does for brevity. A limit for the whole run would cut
the files of large honest ones. The fix is a checksum that counts zeros instead of hashing them, which is a new format of manifests and stores.

**Test.** `tests/known_bugs/trust/holes-take-hours/run.sh`.
