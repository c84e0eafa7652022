# A lone spinner never got its signal

**How it showed.** `while (!stop) n++` waited for a signal from a `kill` fault, or from a process with a later `start_time`. It ended with exit status 4, and passed with `execution: counted`.

**Cause.** It was alone on its host and expected to exit, so it was taken for a plain computation, which stays native.

**Fix.** It has somebody to wait for if a process of its host starts later, or if it catches the signal of a fault with a time. A handler alone says too little, since Python always has one.
Faults that something sets off don't count. Those that never struck are dropped when a run's strikes are written out, and the choice must be the same there.

**Test.** `a_loop_that_is_alone_sees_a_signal_that_the_scenario_sends_later` in `automatic.rs`.

**Found by:** an independent test of `execution: auto`, which compared it with `execution: counted`.
