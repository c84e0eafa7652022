gravity: 2
kind: false pass
summary: "Timers and limits on CPU time don't fire while a process computes under execution: native, nor by default if they are over 10 s away and nothing else has the host counted. So a job that overruns one passes."
