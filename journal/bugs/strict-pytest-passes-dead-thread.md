# A project whose warnings are errors passes a dead thread

**How it shows.** With `filterwarnings = error`, a marked test passes though its thread dies of a refused connection, or it never awaits its check. No release had this.

**Cause.** To let the verdict [hear dead threads](pytest-hides-dead-thread.md), the driver turned off the two plugins of pytest that make warnings of those.

**Fix.** They stay on. Python's own hooks print each such exception as well.

**Test.** `test_a_project_whose_warnings_are_errors_fails_for_a_dead_thread_or_a_forgotten_await` in `python/tests/test_plugin.py`.

**Found by:** an independent test of that fix.
