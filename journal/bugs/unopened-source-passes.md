# A defect that Python logged to a file passed if it had not opened the source of some frame

**How it showed.** A zipapp logged its failed assertion to an unlisted file, exited with 1 and was restarted. The run passed. So did a program with a module of only bytecode, and one whose pool's worker had imported the failing module.

**Cause.** A chain of tracebacks was [its writer's own](handler-logs-elsewhere.md) only if that had opened every script in it.

**Fix.** A script is also Python's own if its path leads through a file that the host has read, or if the process has opened a `.pyc` of its name outside `__pycache__`. A worker's traceback [no longer decides for its parent's](quote-in-chain-passes.md).

**Test.** `endings::a_stack_is_a_programs_own_though_it_has_not_opened_the_source`.

**Cost.** A Python program that copies a traceback of an archive that another process of its host runs, and then fails, [is blamed](unused-archive-blamed.md).

**Found by** an independent tester of earlier fixes.
