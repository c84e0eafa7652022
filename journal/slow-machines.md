# Idle workers at a hunt's start, and slow ones at a sweep's end

**The problem.** A study of the fleet timed both with checkers that sleep. On 40 idle workers a hunt finished 12 runs while a sweep finished 151.
With 6 of 24 machines 2.7 times slower, 12 seeds took 2.8 runs' time, sweep after sweep. [On real machines](real-machines.md), too, the last seed came four minutes after the rest.
