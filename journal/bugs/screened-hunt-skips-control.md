# A screened hunt passed an exit that only looked like giving up

**How it showed.** In 4 of 150 seeds a server exited for a bug of its own, with the message of a full disk. A plain hunt failed them, and a screened one passed.

**Cause.** After three controls had cleared a program, status and fatal line, a hunt's screens skipped the control for ends that looked the same.

**Fix.** Every such end gets its control. The precedents are deleted.

**Test.** `screen::a_screened_hunt_makes_the_disks_control_for_each_end`, which used to expect the miss, and `planted.rs`.

**Cost.** The skipping had [saved a third](../screening.md) of a screened seed of etcd with disk errors. That is given back.

**Found by** an independent review of what the journal admits.
