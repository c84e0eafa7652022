# Held packets that a power cut lost were shown as delivered

**How it showed.** A host held what came in, and lost its power before it let go. Its program got 10 of 20 datagrams, but `trace packets` showed all 20 as delivered.

**Cause.** The readers let a power cut lose only what was still on the downlink.

**Fix.** They know when the hold-up began, and a cut loses what has crossed since then.

**Test.** `network_faults::packets_that_a_host_holds_when_its_power_is_cut_are_shown_as_lost`.

**Cost.** None. A view whose `--from` lies inside the hold-up doesn't know of it.

**Found by** an independent tester of the clients. A second found that the first fix missed a hold-up that ends at the very instant of the cut.
