# Generated code reached the real processor by a second entry to its page

**How it showed.** One seed gave a new digest in each run if generated code had a `rdrand` that no direct branch reached from where its page was entered. `rsqrtps` and the rest of the table were missed in the same way. OpenJDK 17 is affected: its code cache holds 7 `vrcpps`, whose last bits each vendor computes in its own way, and 337 `fxsave`.

**Cause.** The processor tells us of a page's first entry, and of no other.

**Fix.** The sweep now judges every place where the bytes match. It plants a trap where the entry leads, where decoding in a line finds the instruction deep among 48 usual ones, and on [a `rdrand` whose result is used at once](stepped-for-ever.md). Other bytes that could run are a doubt. Their page stays unexecutable, and the kernel looks at each instruction before it lets it run alone (`kernel/src/memory/generated.rs`). That lasts until the bytes have run, and so got their trap, or for 4,096 instructions. For what looks like `rdrand` it has no end. The sweep no longer goes on past a call, which may have a table after it.

**Test.** `so_do_those_that_the_first_entry_to_their_page_does_not_lead_to` and `generated_code_cannot_tell_that_it_is_translated` in `processor.rs`.

**Cost.** Of the 2,306 pages that a JVM had filled after running `javac` nine times, 76 are in doubt, and of Node.js's 289, two. That JVM took 49 s of CPU time for 39 s, and Node.js 7.9 s for 5.1 s, on a busy machine. The short Node.js example took 10 s for 3.4 s. 100 MiB of random bytes got no trap. Java's digests change. A hot loop in a page with an idle `rdrand` that can't be proved is thousands of times slower, and a spin there is not parked, so the attempt can end with exit 4.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped.

**Found by:** not recorded.
