# A step was run again for a job that it had left to finish

**How it showed.** A step waited out a full disk and left a short job, or the `sleep` of a watchdog that it had killed. When that ended with 0, the step was run again.

**Cause.** The last process of a service to end within 10 s of a disk error was taken for a daemon that had given up, if it had outlived the step.

**Fix.** [The run without faults](late-quitter-stays-down.md) decides this too, unless the service has a sign of readiness. The kernel's last guess, that whatever has once left a process is a launcher, is gone.

**Test.** `endings::a_launcher_is_run_again_for_its_daemon_and_a_step_never_for_its_job`.

**Cost.** Two more runs of a seed in which a daemon with no `ready` ends with 0 after a disk error, or is lost in a later start.

**Found by:** not recorded.
