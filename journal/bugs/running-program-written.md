# A running program could be written once it was no longer executable

**How it showed.** `random_calls` with seed 9104 died of `SIGBUS`: a child had taken all permissions from the fuzzer's own file, and another truncated it. Linux gives `ETXTBSY`.

**Cause.** Only a file with an execute bit was looked for among the running programs.

**Fix.** Every regular file is.

**Test.** `running` in `tests/guests/files_holders.c`.

**Cost.** To open a file for writing looks through the host's processes.

**Found by** the fuzzer `random_calls`.
