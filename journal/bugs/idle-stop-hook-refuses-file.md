# A hook that never ran got its file refused

**How it showed.** `import` refused a `pre_stop` with its own user, and a `preStop` with a `host`, HTTPS or an unknown port.

**Found by:** an independent test of import.

**Cause.** They were translated as strictly as hooks that always run.

**Fix.** Such a hook is named, and stops a run with `UnsupportedHook` only when it is due.

**Test.** `containers.rs`: `a_stop_hook_that_cant_be_simulated_stops_only_a_run_in_which_it_is_due`.

**Cost.** None.
