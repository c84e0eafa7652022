# `explain` points at a harmless strike beside the packet that matters

**How it shows.** For one stall of Driftnet, the place for gdb was a client, though the race is in the relay that its packet reaches.

**Cause.** Chaos had starved the client's thread at the very call that sent that packet. Bisection can't part events of one instant, and a strike always gave the place.

**Fix.** One more future leaves out the strikes of that instant, and holds no packet. If it still fails, only the packets remain suspects. The likeliest suspect gives the place.

**A wrong guess.** The first fix took the suspects' weights for the whole cause, and changed nothing.

**Test.** `of_four_races_among_many_hosts_one_is_found_in_an_excerpt` in `explain.rs`, unchanged.

**Cost.** One more run, only for such an instant.

**Found by:** CI.
