# Installed hard links were separate files

**How it showed.** A guest wrote to one of two hard links in a bound folder, and the other kept its old bytes.

**Cause.** An input is a path with its bytes, and each name got an inode of its own.

**Fix.** Just before an installed file is first changed, renamed, opened for writing, locked or watched, the kernel asks for its other names in the mount or image. That answer is an input like any other.
Those names then take the file's inode, even if they are open or mapped, so nothing has to stop. A folder that is bound twice keeps two sets of files.

**Not built.** To give the links with each `stat` would have been simpler, and right for `st_ino` and `st_nlink` from the start. But `git clone` and `cp -r` lose links, and Cargo and uv add their own, so equal projects would have had different digests.

**Test.** `hard_links.rs`, which compares eleven first changes with Linux, and a test of images in the crate `inputs`.

**Cost.** One more question for each installed file that is changed, and for each file that a sweep includes. If the real file has several links, the folders around it are walked until all are found, and at worst the whole mount, once.
Each use of a dentry has one more branch.

**Found by:** not known.
