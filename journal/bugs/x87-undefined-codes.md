# A counted program saw the real x87 unit's undefined condition codes

**How it showed.** By reading, and then by a trial of every x87 opcode on an Intel Xeon (family 6, model 207), with 100 pairs of operands, four depths of the stack, and the codes set and clear. [An earlier one](counted-undefined-results.md) had been made on an AMD.

| codes | Intel | AMD, by that entry |
|---|---|---|
| C0, C2 and C3, where undefined; all four after `fldcw`, `fnstsw`, `fnclex` and the like | kept | kept |
| C1 after `ffree` and `ffreep` | cleared | kept |
| C1 after `fcomi` and its kin, and `fcmov` | kept, though its manual has `fcomi` clear it | not recorded |
| C0 and C3 after an `fprem` that gives no number | kept in some cases | not recorded |

**Found by:** a reading of the translator.

**Cause.** The translator copied these instructions.

**Fix.** The first row is the model, since programs rely on it. For the others a counted translation clears the codes *before* the instruction, so that keeping and clearing come to the same, and a code that the instruction does define is still set.
`fincstp; fdecstp` clears C1, and `fprem` goes through `fnstenv` and `fldenv`. To emulate `fprem` in the kernel was rejected: `fmod` and the JVM's `%` use it.

The test also found that our own `f2xm1`, `fyl2x`, `fyl2xp1` and `fpatan` cleared C2, which the real ones keep. They now keep it.

**Test.** `the_x87_units_condition_codes_are_the_models_when_a_program_is_counted` in `processor.rs`. It holds each machine that runs it to the first row too. It has only been run on the Intel.

**Cost.** Two more instructions before a comparison of `long double`s, and nine before `fprem`. Not timed. The count of work is the same.
