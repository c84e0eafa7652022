gravity: 3
kind: false pass
summary: "Timers and limits on CPU time don't fire while a process computes under execution: native, so a job that overruns one passes, with a warning."
