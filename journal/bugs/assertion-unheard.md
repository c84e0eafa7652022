# A broken Antithesis assertion could pass unheard

**How it showed.** An image's stub of `libvoidstar.so` swallowed a server's assertions, and so did `/tmp/sdk.jsonl` those of a script. If any other process reported something true, the run passed. A set-up's test commands were never run, and it passed too.

**Cause.** Only `ANTITHESIS_SDK_LOCAL_OUTPUT` was set, and it is the SDKs' last choice.

**Fix.** Hosts with the check get our own library and both variables, and every file named `sdk.jsonl` is heard. The kernel writes the library as it does the vDSO, since one from a compiler would make digests depend on that compiler. It reports by an option of `prctl`, which works with no descriptor left. A host with test commands fails the run unless the scenario says `ignore_test_commands`, and `import` adds the check by itself.

**Test.** `antithesis.rs`. The real SDK for Python was tried by hand.

**Cost.** Hosts with the check have three more files.

**Found by** a trial of real set-ups before this fix was planned.
