"""A disk whose power can be cut: ext4 in a file, on a loop device. Only root can have one."""

import fcntl
import os
import struct
import subprocess
import time

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
LOOP_MAJOR = 7


class Disk:
    def __init__(self, folder):
        """If it can't be mounted, `folder` is an ordinary one."""
        self.folder, self.image = folder, folder.with_suffix(".image")
        folder.mkdir()
        self.is_mounted = os.access("/dev/loop-control", os.W_OK) and self.format() and self.mount()

    def format(self):
        options = "lazy_itable_init=1,lazy_journal_init=1,nodiscard"
        return subprocess.run(["mkfs.ext4", "-q", "-E", options, self.image, "32G"], capture_output=True).returncode == 0

    def mount(self):
        return subprocess.run(["mount", "-o", "loop,noinit_itable,discard", self.image, self.folder]).returncode == 0

    def cut_power(self):
        """From now on nothing reaches the disk: neither the page cache, nor ext4's journal."""
        (self.folder / "unsynced").write_text("lost")
        handle = os.open(self.folder, os.O_RDONLY)
        try:
            assert os.path.ismount(self.folder) and os.major(os.fstat(handle).st_dev) == LOOP_MAJOR
            fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(handle)

    def restore_power(self):
        """Its users must be dead. Returns whether what was written just before the cut is gone."""
        give_up = time.time() + 60
        while subprocess.run(["umount", self.folder], capture_output=True, check=time.time() > give_up).returncode:
            time.sleep(0.1)
        if not self.mount():
            raise OSError(f"can't mount {self.image} again")
        witness = self.folder / "unsynced"
        is_lost = not witness.exists() or witness.read_text() != "lost"
        witness.unlink(missing_ok=True)
        return is_lost
