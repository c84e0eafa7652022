# A proxy's 404 made `results` and `verify` leave out finished seeds

**How it showed.** One `404 page not found`, as an ingress gives while its backend is away, hit the read of a record. `results` called that failed seed pending, and `verify` passed with fewer runs.

**Cause.** Every 404 meant that the object was absent, and a listed record that is absent was taken to have been collected.

**Fix.** Only a 404 with S3's own error code means that. Any other is tried again. A HEAD's answer has no body, so a GET confirms it.

**Test.** `only_the_buckets_own_404_says_that_an_object_is_absent`, in `tidelock-sweep`.

**Cost.** One more request for each HEAD of an absent object. A server whose 404 has no `NoSuchKey` in its body can't be used.

**Found by** an independent tester of the clients.
