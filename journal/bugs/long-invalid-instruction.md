# A long invalid instruction raised the wrong signal

**How it showed.** In generated or counted code, 14 prefixes and the invalid opcode `06` raised `SIGSEGV`, where Linux raises `SIGILL`. Nine prefixes and a direct far `call` went the other way.

**Cause.** A processor refuses an instruction of more than 15 bytes before it looks whether it is valid. The translator took an invalid one for too long if the decoder had read 15 bytes, and the decoder stops at other places than a processor.

**Fix.** It answers only where that is certain (`is_too_long` in `translate/src/decode.rs`): for an invalid opcode that has no operands, for a valid instruction with too many prefixes, and for an invalid one with at most three. The rest needs a length for each invalid opcode, on which vendors disagree, and stops the run with `UnsupportedInstruction`.

**Test.** `a_long_instruction_raises_what_every_processor_does_or_is_stopped_by_name` in `processor.rs`.

**Cost.** A program that runs such an instruction is stopped, where it got one of the two signals.

**Tried before.** Another threshold: of 12 invalid instructions after 6 to 15 prefixes, ten differed from an AMD processor at some length, in both directions.

**Found by:** not recorded.
