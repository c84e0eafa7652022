# An `fnstenv` whose displacement was a multiple of 65,536 ran natively

**How it showed.** `fnstenv -0x10000(%rax)` stored the real processor's pointers, which [an interrupt may clear](x87-pointers-vanish.md).

**Cause.** The patcher took any such opcode for a small number if its third and fourth bytes were zero.

**Fix.** It does so only if two zeros stand where the next instruction would. The first fix asked that only of long displacements, and so
missed `fnstenv 0(%rbp)` before an `add` of bytes, whose opcode is 0. Two zeros count as data everywhere, as [limits](../../docs/limits.md) says.

**Tests.** `the_x87_unit_stores_no_pointer_to_its_last_instruction` in `processor.rs`, and the patcher's `sites.s`.

**Cost.** The patcher decodes a few more places.

**Found by:** not recorded.
