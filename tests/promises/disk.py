"""A disk that can lose its power, hang or fill up: ext4 in a file, on a loop device. Only root can have one."""

import contextlib
import fcntl
import os
import struct
import subprocess
import time

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
LOOP_MAJOR = 7
# Nothing can end a process that waits for one of these, so they are thawed even if the check fails.
HUNG = set()


class Disk:
    def __init__(self, folder, images):
        """If it can't be mounted, `folder` is an ordinary one."""
        self.folder, self.image = folder, images / f"{folder.stem}.image"
        folder.mkdir()
        self.is_mounted = os.access("/dev/loop-control", os.W_OK) and self.format() and self.mount()

    def format(self):
        options = "lazy_itable_init=1,lazy_journal_init=1,nodiscard"
        return subprocess.run(["mkfs.ext4", "-q", "-J", "size=16", "-E", options, self.image, "32G"], capture_output=True).returncode == 0

    def mount(self):
        return subprocess.run(["mount", "-o", "loop,noinit_itable,discard", self.image, self.folder]).returncode == 0

    def control(self, request, argument=0):
        handle = os.open(self.folder, os.O_RDONLY)
        try:
            assert os.path.ismount(self.folder) and os.major(os.fstat(handle).st_dev) == LOOP_MAJOR
            fcntl.ioctl(handle, request, struct.pack("I", argument))
        finally:
            os.close(handle)

    @contextlib.contextmanager
    def hung(self):
        """Meanwhile, every write waits."""
        self.control(FIFREEZE)
        HUNG.add(self)
        try:
            yield
        finally:
            self.thaw()

    def thaw(self):
        HUNG.discard(self)
        self.control(FITHAW)

    @contextlib.contextmanager
    def full(self):
        """The filler's blocks are never written, so they take no real room."""
        assert os.path.ismount(self.folder)
        with open(self.folder / "filler", "wb") as filler:
            for size in 1 << 30, 1 << 20, 1 << 12:
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)
        try:
            yield
        finally:
            (self.folder / "filler").unlink()

    def cut_power(self):
        """From now on nothing reaches the disk: neither the page cache, nor ext4's journal."""
        (self.folder / "unsynced").write_text("lost")
        self.control(EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)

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
