gravity: 2
kind: false pass
summary: "Profiling timers and RLIMIT_CPU don't fire while a process computes, under execution: native, or by default until its host is counted. So a job that overruns such a limit passes."
