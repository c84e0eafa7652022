# A program's trap flag was lost if its next instruction entered the kernel

**How it showed.** Generated code that set the flag and then ran `rdtsc` or `syscall` went on with no `SIGTRAP`. After a fault the flag was missing from the signal's frame.

**Cause.** The shim drops the flag on the way in, and the kernel learns of it only from the trap that it raises.

**Fix.** The run stops with `UnsupportedInstruction`, as it already stops by name for a program that goes on stepping itself.

**Test.** `a_trap_flag_is_not_lost_on_the_way_into_the_kernel` in `processor.rs`.

**Cost.** A program that sets the flag just before a fault, and doesn't miss it, no longer runs.

**Found by:** not recorded.
