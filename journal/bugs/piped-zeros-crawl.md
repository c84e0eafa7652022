# Zeros through a pipe crawl on a host that watches its lines

**Found by** a profile of the four slowest tests, which took 400 to 530 s each.

With a `ready: { prints: … }`, a service's `head -c 500M /dev/zero | md5sum` had no result after 20 s, where it takes 2 without. Each long line of NULs was decoded in twelve
ways, and each reading went through the pattern's automaton a byte at a time.

A line of NULs is now decoded by its length, and the automaton skips NULs that leave its state as it is. Both give the same results as before. That run takes 4.9 s.
