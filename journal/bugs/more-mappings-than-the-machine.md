# Guests may have more mappings than the machine allows

**The doubt (K79).** Guests read 1,048,576 in `vm.max_map_count`, but on a machine with 65,530, a process with more ends the attempt with exit 4.

**Settled; no change.** It is a failure of the machine, like a lack of memory: no guest sees it, there is no verdict, and the message names the setting
to raise. To show guests the real value would make runs depend on the machine. A fixed 65,530 would turn away Elasticsearch and others, which demand more
and use far fewer. docs/limits.md now says so.

**Found by** the review that began this round of fixes (K79).
