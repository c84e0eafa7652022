# A new address lost synced lines of `/etc/hosts`

**How it showed.** Lines that a guest had appended and synced were gone after a crash with `new_address`.

**Cause.** The file was made anew if it was still the installed inode, whether or not it had been written.

**Fix.** In a written file only the host's own line is changed. To spare the file whole would have left the host's name at its old address.

**Test.** `power_cuts::a_new_address_changes_only_the_hosts_own_line_in_etc_hosts`.

**Cost.** None.

**Found by:** an independent test of the kernel.
