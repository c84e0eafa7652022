# A checker's copy silently lacked links and data behind large holes

**How it showed.** Replicas that differed only there passed.

**Cause.** The copy was made from `hosts/`, which holds only links that lead downwards and 4 GiB of holes, and nothing noted what was passed over.

**Fix.** `LeftOut` keeps the rest, and puts it into the checker's copy: holes as holes, and links so that none leads out. If anything is still
lacking, the checker can't pass. The run warns that `hosts/` is not whole.

**Test.** `a_checker_sees_all_that_the_hosts_left_or_can_not_pass`, `no_link_leads_out_of_the_folder`.

**Cost.** A checker is undecided on a host that leaves a path of over 2,048 bytes, a file named like an output, or a link with `..` after a name.

**Found by** the review that began this round of fixes.
