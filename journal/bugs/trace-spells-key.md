# A trace spelled out a key that was read byte by byte

**How it showed.** `read -r key < file` left a 16-bit hash of each byte, which a table of 256 entries undoes.

**Cause.** Every call and packet had a hash of its data, however short.

**Fix.** A transfer or a payload of up to 4 bytes has no hash of its own, whether it is of a file, a pipe or a socket. It
still goes into its chunk's hash, and so into the digest. Leaving out only the reads of inputs would not do: `cat key | read`
spells it too. Nor would a key for the hash, since a replay must find the same one.

**Test.** `confinement.rs`: `a_trace_does_not_spell_out_what_was_passed_on_bytewise`.

**Cost.** Digests change. If two runs differ only in the data of such a transfer, `diff` names its chunk and not the record.

**Found by** the review that began this round of fixes.
