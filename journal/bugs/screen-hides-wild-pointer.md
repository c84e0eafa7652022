# A screen packed even a few hosts, and so hid a wild pointer

**How it showed.** One of four hosts wrote far outside its memory. That reached a packed neighbour, and `--screen` passed it.

**Cause.** A screen always packed its hosts, and confirmed none.

**Fix.** With fewer than 100 processes a screen is packed only as an exact run would be: if it is asked for or needed, and then confirmed.

**What is left.** Larger screens still pack unconfirmed. That is a part of a screen's gain on the full Driftnet, 3,160 seeds an hour against 2,350.

**Test.** `packing::a_screen_of_few_hosts_hides_no_wild_pointer`.

**Cost.** A small screen takes a process id for each process.

**Found by** an independent review of the known issues.
