# An instruction beyond the model gave a second digest

This is still open for the condition codes that x87 instructions leave undefined.

**How it showed.** It was read, and not seen. A program that used AVX-512 or SHA without asking `cpuid` ran where the processor had them, and got `SIGILL` elsewhere. A read of the vsyscall page likewise depended on how Linux was booted.

**Found by:** a reading of the manual's admissions.

**Fix.** The machine that can't do it gives no result, and names what it lacks. The shim decodes the instruction at a real `#UD`, so this covers every extension, in files and in generated code, and costs nothing until then.
To trap these instructions and record their use as an input would need a sweep of all code, and would miss what the sweep leaves in doubt. To give `SIGILL` everywhere would break the `-march=native` programs that work today.
A program that probes by catching `SIGILL` has no result where its probe fails. That is meant: it would run other code there.

**What stays.** The translator could clear C0, C2 and C3 after each x87 instruction, but only `fldenv` writes them, and hand-written code may read a comparison's codes after an `fstp`, which works on real processors.
To keep them in a shadow would change nothing on AMD's, which leave them as they were, so no test at hand could tell whether it worked. Neither was built.

**Test.** `what_only_some_machines_can_do_works_or_gives_no_result` in `processor.rs`.
