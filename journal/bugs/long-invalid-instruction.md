# Open: a long invalid instruction raises the wrong signal

**How it shows.** In generated or counted code, 14 prefixes and the invalid opcode `06` raise `SIGSEGV`, where Linux raises `SIGILL`. Nine prefixes and a direct far `call` go the other way. The result is the same on every machine.

**Cause.** A processor refuses an instruction of more than 15 bytes before it looks whether it is valid. The translator takes an invalid one for too long if the decoder has read 15 bytes, and the decoder stops at other places than a processor.

**Tried.** We compared 12 invalid instructions, after 6 to 15 prefixes, with an AMD processor. Ten differed at some length, in both directions, so no other threshold mends it. It takes a length for every invalid opcode, which the decoder lacks and on which vendors disagree, as they do for `ud0`. To let the real processor run the instruction would give one seed two digests, which is worse.

**Script.** `tests/known_bugs/linux/long-invalid-instruction`.
