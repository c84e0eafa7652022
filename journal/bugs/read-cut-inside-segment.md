# Chaos cut a read inside a segment

**How it showed.** Six bytes that were written at once over loopback came in two reads, and RabbitMQ failed to boot with `garbage_from_epmd`.

**Cause.** A short read could have any length. A short write could stop after 1,500 bytes on loopback too, whose segments hold 64 KiB.

**Fix.** Under chaos a connection remembers where its unread segments end, and a read is cut only there. A write keeps a whole segment of its own path. A listed `short_read` still cuts where it says.

**Test.** `fair_faults::chaos_cuts_a_read_between_segments_and_never_inside_one`.

**Cost.** Chaos no longer finds a parser that needs a small message in one piece. The corpus's `split-header` is one: it took 0.18 core-seconds, and is now not found in 1,252 runs. Linux shows it only when a backlog moves the ends of segments or fills the reader's buffer, which needs more traffic than that program has. Cutting anywhere in a backlog would find it, but is the very guess that blamed Erlang.

**Found by** a trial of real set-ups before this fix was planned.
