# A private file became readable by all in a store or a bundle

**How it showed.** A key of mode 600 that a guest had read lay in the store's `inputs/` with mode 644, and so did a bundle that held it.

**Cause.** Only the umask decided those modes. The caches already wrote mode 600.

**Fix.** A bundle is created without the group's or the others' permissions if any file that it holds can't be read by them. A store's folder loses them before such a file is written, which also covers traces in which a guest prints it, and so do the files that this process then writes. A fetched bundle goes by the store's folder, and is private if the store takes credentials. To make every store private would have broken each CI that hunts as one user and uploads as another. A keeper's `etcd/key.pem` now has mode 600 too.

**Test.** `tests/tests/private_files.rs`.

**Cost.** One more `open` for each stored file; not measured. A run's own folder still goes by the umask, and files inside an image's archive count as public.

**Found by:** an independent test of the guards.
