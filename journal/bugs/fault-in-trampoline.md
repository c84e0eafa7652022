# A fault just before a call had another address under gdb

**How it showed.** `mov (%rdi), %rsi; syscall` with a null pointer crashed at an address in the trampolines, which the backtrace could not name. Under `tidelock debug` it crashed in the function itself, and the host "didn't do what it did in the stored run".

**Cause.** A trampoline runs copies of the instructions before a call, and a debugger's replay runs the originals.

**Fix.** The shim gives a fault in a copy the address of its original (`shim/src/displaced.rs`), where the thread also goes on. So the jump to a trampoline may cover no further instruction that can fault.

**Test.** `a_fault_just_before_a_call_is_where_linux_and_a_debugger_find_it` in `processor.rs`.

**Cost.** The one call after such a fault traps.

**Found by:** not recorded.
