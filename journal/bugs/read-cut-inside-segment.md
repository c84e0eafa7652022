# Chaos cut a read inside a segment

**How it showed.** Six bytes that were written at once over loopback came in two reads, and RabbitMQ failed to boot with `garbage_from_epmd`.

**Cause.** A short read could have any length. A short write could stop after 1,500 bytes on loopback too, whose segments hold 64 KiB.

**Fix.** Under chaos a connection remembers where its unread segments end, and a read is cut only there. A write keeps a whole segment of its own path. A listed `short_read` still cuts where it says.

**Test.** `fair_faults::on_loopback_chaos_cuts_a_read_between_segments_and_never_inside_one`.

**Cost.** That alone lost the corpus's `split-header`, a parser that needs a header in one piece: no run of 1,252 found it. But between hosts a router or a peer may lower the MSS as far as `tcp_min_snd_mss`, which is 48, and Linux then cuts a backlog with no regard to writes. So there a read may also end anywhere after 48 bytes, and soon after the start of a segment most often. Now 11 seeds of 600 find that bug, where 60 of 200 did with cuts of any length. On loopback, and in the first 48 bytes, a segment stays whole.

**Found by** a trial of real set-ups before this fix was planned.
