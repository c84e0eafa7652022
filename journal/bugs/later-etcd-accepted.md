# A keeper took an etcd that it wasn't made for

**Found by** a review of the code.

**How it showed.** It didn't yet. Keepers pass `--experimental-peer-skip-client-san-verification`, which etcd 3.6 renames, and nothing refused a version after 3.5. An etcd that rejects a flag ends at once, and its keeper starts it again for ever.

**Fix.** A keeper whose etcd is later than 3.5 exits with 2 before it starts one, and names the versions that it takes. To pass the new name to 3.6 is one line, but neither Debian nor conda-forge had a 3.6 to test with, and a keeper also relies on etcd's JSON gateway, its learners and six other flags.

**Test.** `a_keeper_whose_etcd_cannot_join_says_why` in `tests/tests/keepers/starts.rs`.

**Cost.** A fleet that ran on 3.6, against the manual, must go back to 3.5. etcd's folder is made anew at each start, so nothing is lost by that.
