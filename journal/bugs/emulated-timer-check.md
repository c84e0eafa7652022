# The emulated Linux didn't boot on a busy machine

**How it showed.** `machines::linux_6_1_on_an_emulated_processor_gives_the_same_digests` failed once, with "IO-APIC + timer doesn't work", before Tidelock had started.

**Cause.** Linux checks at boot that its timer ticks within some milliseconds, and the emulator got no processor for that long.

**Fix.** It boots with `no_timer_check`. The test runs and asserts what it did.

**Test.** That one. The failure can't be made to come at will.

**Cost.** None.

**Found by:** not recorded.
