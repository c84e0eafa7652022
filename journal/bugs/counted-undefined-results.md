# A counted program saw the real processor's undefined results

**How it showed.** `shld` and `shrd` of 16 bits by 17 to 31 give what the vendor likes, and so may `bswap` of 16 bits. No compiler writes them.

**Cause.** The translator copied them.

**Fix.** Such a shift stops the run with `UnsupportedWhenCounted`, and `bswap` becomes a move of 0, which is what the processor gave.

**Tried.** The x87 unit's condition codes C0, C2 and C3 are undefined after most of its instructions. They can't be cleared there, since programs pop an operand between a comparison and `fnstsw`. So the one safe value is the old one. We ran every x87 opcode on 49 pairs of operands, with the codes set and clear: AMD's processor changed them only where the manuals define them. An Intel [was tried later](x87-undefined-codes.md).

**Test.** `what_cannot_be_translated_stops_the_run_by_name` in `counted.rs`. The translator's random programs leave such shifts out, and compare the rest with the processor.

**Cost.** Seven more instructions before a double shift of 16 bits.

**Found by:** not recorded.
