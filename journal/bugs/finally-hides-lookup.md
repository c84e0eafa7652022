# A cleanup that failed hid the failed lookup beside it

**How it showed.** Under a `restart` policy, `try: table[key]` with `finally: connect()` passed, though the `KeyError` was a defect. So did `except Exception: cleanup(); raise`, and a `KeyError` from any depth that `except Exception` wrapped in another exception.

**Cause.** Their tracebacks are those of `except KeyError: connect()`, which is correct, and which `multiprocessing` does too.

**Fix.** The source tells them apart. When a frame is first printed, the kernel reads that file, and records what the `except` clauses around the line name (`kernel/src/filesystem/sources.rs`).
A link of a chain is harmless only if one names its kind. Otherwise the run is undecided.

**Test.** `endings::a_link_of_a_chain_is_harmless_only_if_the_program_was_ready_for_it`.

**Cost.** One more search of all output, and a new event. A correct chain is undecided if a bare `except` has caught its link, or if its source can't be found: with `-c`, in a zip file, in coloured output, over 1 MiB, or after 8,192 different frames on one host.

**Found by:** not recorded.
