"""A block device whose reads can be held or failed, however they were asked for: strace cannot
reach those of io_uring. It is a loop device on a file that this process serves through FUSE.
"""

import errno
import os
import struct
from contextlib import suppress

from rig import TMP, cleanup, mount, need

from harness.disks import make_image
from harness.launch import call, system
from harness.proxy import background

GETATTR, OPEN, READ, WRITE, RELEASE = 3, 14, 15, 16, 18
FSYNC, FLUSH, INIT, INTERRUPT = 20, 25, 26, 36
ASYNC_READ, BIG_WRITES, ASYNC_DIO = 1, 1 << 5, 1 << 15
HEADER_BYTES, MOST_BYTES = 40, 1 << 17


class Device:
    """It has ext4, mounted at `place`. Set `reads` to "hang" or "fail". Writes go on either way."""

    def __init__(self, name: str, size: str) -> None:
        need(os.access("/dev/fuse", os.W_OK), "this needs /dev/fuse")
        self.reads, self.spoiled = "work", []
        make_image(image := TMP / f"{name}.img", "ext4", size, "-b", 4096)
        self.image, self.kernel = (os.open(it, os.O_RDWR) for it in (image, "/dev/fuse"))
        (served := TMP / f"{name}.fuse").touch()
        options = f"fd={self.kernel},rootmode=100000,user_id=0,group_id=0,allow_other"
        system("mount", "-inc", "-t", "fuse", "-o", options, name, served, pass_fds=[self.kernel])
        cleanup.callback(call, ["umount", "-lc", served])
        background(self.serve)
        # With direct I/O a read that is held does not hold the requests behind it.
        loop = system("losetup", "--find", "--show", "--direct-io=on", served).strip()
        cleanup.callback(call, ["losetup", "--detach", loop])
        self.place = mount(name, loop)

    def release(self) -> None:
        """Fails the reads that are held. Until then their processes cannot end."""
        was_hung, self.reads = self.reads == "hang", "work"
        for request in self.spoiled * was_hung:
            self.answer(request, error=errno.EIO)

    def answer(self, request: int, body: bytes = b"", error: int = 0) -> None:
        os.write(self.kernel, struct.pack("<IiQ", 16 + len(body), -error, request) + body)

    def serve(self) -> None:
        with suppress(OSError):  # It was unmounted.
            while message := os.read(self.kernel, 2 * MOST_BYTES):
                self.handle(*struct.unpack_from("<4xIQ", message), message[HEADER_BYTES:])

    def handle(self, kind: int, request: int, body: bytes) -> None:
        """The layouts are those of fuse(4)."""
        if kind == INIT:
            flags = ASYNC_READ | BIG_WRITES | ASYNC_DIO
            self.answer(request, struct.pack("<4I2HI40x", 7, 31, 0, flags, 999, 999, MOST_BYTES))
        elif kind == GETATTR:
            size = os.fstat(self.image).st_size
            self.answer(request, struct.pack("<Q8x2Q44x2I20x", 3600, 1, size, 0o100600, 1))
        elif kind == OPEN:
            self.answer(request, bytes(16))
        elif kind == READ and self.reads != "work":
            self.spoiled.append(request)
            if self.reads == "fail":
                self.answer(request, error=errno.EIO)
        elif kind == READ:
            at, size = struct.unpack_from("<8xQI", body)
            self.answer(request, os.pread(self.image, size, at))
        elif kind == WRITE:
            [at] = struct.unpack_from("<8xQ", body)
            self.answer(request, struct.pack("<I4x", os.pwrite(self.image, body[40:], at)))
        elif kind != INTERRUPT:
            self.answer(request, error=0 if kind in (RELEASE, FSYNC, FLUSH) else errno.ENOSYS)
