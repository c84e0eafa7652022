# An unsupported program that the scenario started gave a verdict, and no named error

**How it showed.** A 32-bit program as a process's `path` "exited with 127", and as a probe it left its process "never ready". Through `sh -c` it stopped the run by name.

**Cause.** The start of a process has no syscall to refuse, and took every error alike.

**Fix.** It stops the run as a syscall would, unless the feature is `absent`.

**Test.** `tracing::an_unsupported_program_stops_the_run_also_if_the_scenario_itself_starts_it`.

**Cost.** Such a run exits with 3, and not 1.

**Found by** an independent tester of the core.
