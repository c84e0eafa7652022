# One broken link between two store nodes stopped all writes

**How it showed.** Two of three nodes couldn't reach each other, while both reached the third and clients reached all. Next to nothing was stored for as long
as that lasted, and `store status` often said that all was well.

**Cause.** Ceph marks an OSD down only on the word of two others, and monitors that can't all meet elect again and again.

**Fix.** Each node publishes which others it reaches. If a link has been broken for 4 s, one end pauses its daemons with `SIGSTOP`: one that is still returning,
or else that with more broken links, or else the later in the plan. It resumes them when the link works or the other end is gone. `store status` names the link.

The gate is untouched, since to it this is a pause like any other. To end the daemons would send them through the gate, where they would wait for the very node
that they can't reach. We didn't try Ceph's `connectivity` elections, which do nothing for the OSDs.

**Tests.** `one_link_between_two_machines_breaks` in `tests/tests/fleet/`, and those of `cluster/src/store/links.rs`.

**Cost.** Writes stall for some 15 s, and then have two copies until the link is mended. A firewall that shuts only port 7481 between
two nodes makes one stand aside needlessly. One that shuts only Ceph's ports was [at first not noticed](firewall-stalls-store.md).

**Found by** the review that began this round of fixes.
