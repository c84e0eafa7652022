# A hot page of generated code was stepped for ever

**How it showed.** Since [pages in doubt are stepped](unswept-code.md), a loop of a tenth of a second would take half an hour if its page also held a small function with `rdrand` that had not run yet. The same went for a page with no `rdrand` at all: a JVM ends each method with `hlt` and a jump to its handler of exceptions, and from 3.7 MB away that jump is `e9 .. 0f c7 ff`. And an `xgetbv` that used to get a trap was missed once its page had run 4,096 instructions.

**Cause.** The sweep no longer knew the usual setting of those instructions. And it believed that bytes lie inside another instruction only after four usual ones, which padding rules out.

**Fix.** `rdrand`, `rdseed`, `rdpid` and `xgetbv` get their trap at once if a test of the carry or a return follows. The bytes of the first three are only a slight doubt if one instruction holds them all.

**Test.** `a_hot_loop_is_not_stepped_for_ever_because_of_what_shares_its_page` in `processor.rs`. We made the JVM's bytes by hand, and have not seen a JVM meet them. LuaJIT, PyPy, Erlang, SBCL, Guile, PHP, PCRE2, QEMU and `javac` print what they did before there was stepping, and replay.

**Cost.** None measured. Any other idle `rdrand` that couldn't be proved still had its page stepped without end.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped. That ends this hang for every idle `rdrand`. The test has one whose result is not used at once, and `a_spin_in_generated_code_is_parked_in_the_same_place_on_every_machine` has a spin beside one.

**Found by:** not recorded.
