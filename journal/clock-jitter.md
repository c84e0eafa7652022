# Jitter in the clock

**Problem.** rustls with its default features aborted at its first random byte, and `rand_jitter` took 14 simulated seconds for one number.
Both measure how the time of a short computation varies, and test that it does. Ours came in equal steps: 50 ns, and later 25 µs.

**Choices.**

- *From the seed, and not from the time.* A hash of the virtual time would pass the tests too, and give equal "entropy" to hosts that start together.
- *Only in a long run of reads.* Jitter in every read would put noise in the times of most records of a trace. We didn't measure that
  cost. It begins after 16 reads with no work between, since jitterentropy allows 30 equal samples.
- *A stock of cheap reads.* With jitter alone rustls started, but after 1.64 simulated seconds, against 57 ms on Linux, and was named as a
  spinner: it reads the clock some 67,000 times, and we can't tell that from waiting. Each thread now has 131,072 such reads that
  aren't slowed, once in its life. rustls starts in 4.5 ms, and `rand_jitter` in 0.1 ms.

**A mistake.** At first the stock served everything that costs as much as a clock read, and so counted fences too. Each of those stands for
1,024 turns of a loop, and the tests of spins took 90 s in place of 17.
