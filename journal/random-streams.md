# Keys of random streams

**Problem.** Eight hosts `db0` to `db7` swapped their streams between neighbouring seeds, so eight seeds tried one set of hosts in eight
orders. Every run was repeatable, and no test compared one seed's hosts with another's.

**Cause.** The key was `xxh3(purpose, seed = xxh3(name, seed = seed))`. For an input of one to three bytes, XXH3 XORs its seed into the
input and then mixes, so a change in the seed's low bits undoes one in the name's last byte. We had taken a hash's seed for a key.
`/etc/machine-id` was made the same way.

**Now** the seed is data: it is hashed together with the 128-bit hashes of name and purpose, twice, to fill all 256 bits of the
generator's state. `protocol/tests/random.rs` checks that 120,000 keys give as many streams, and that neighbouring keys are uncorrelated.
A cryptographic hash would also do, but nobody attacks these keys, and the shim has XXH3 already.
