# Replaced tests of files and mappings

Each was checked by an independent test of files and processors.

| test | before | now | verdict |
|---|---|---|---|
| `room`: scattered stores beyond `disk_size`, five rows | exit 3, `DiskFull` | exit 1, `SIGBUS` | As strict: the same rows fail, with ext4's answer |
| the guest `memory_sparse_loop` | three lines | two more | Stricter |
| `memory`: two tests of lent pages, and the promise P108 | exit 3, `LentPageChanged` | exit 0 | Stricter: the program exits with 0 only for Linux's byte |
| `memory`: spare blocks | over 4 GiB for 20,000 pages | exactly 20,000 pages | Stricter |
| two known bugs of quadratic time | timed scripts | `crowds`, within a `cpu_budget` | As strict: the release before uses up the budget in all three |
| the fuzzers' allowances | any signal, and `LentPageChanged` | the signals of crashes | Restored, but see the next row |
| `random_calls` and `call_mutator` | orphans went to the host's reaper | each is a subreaper | An orphan's death by a signal is still not judged, since it is collected, as a round's own always was. The fuzzers no longer reach the host's reaper. Six runs of 150,000 calls without the subreaper showed only such deaths |

The independent test replaced one itself: [the fuzzers now name a port in `ready`](../bugs/fuzzers-rounds-pass-for-servers.md).
