"""File systems in image files. Mounting one needs root."""

import ctypes
import fcntl
import os
import struct
from pathlib import Path

from .launch import call, system

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
CLONE_NEWNS = 0x20000


def keep_mounts_apart() -> None:
    """Hides what this thread and its later threads and children mount from all other processes.

    Any process that copied the namespace would keep a file system alive after its unmount, and the
    next mount of that image would get the old one, even if it was shut down.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "could not make a mount namespace")
    system("mount", "--make-rprivate", "/")


def make_image(image: Path, kind: str, size: object, *flags: object) -> None:
    """It is sparse. The flags are those of `mkfs`."""
    system("truncate", "-s", size, image)
    system(f"mkfs.{kind}", "-q", *flags, image)


def unmount(place: Path) -> None:
    if place.is_mount():
        call(["umount", "--lazy", place])


def shut_down(place: Path) -> None:
    """Drops all that ext4 has not flushed. Every later call on it fails."""
    descriptor = os.open(place, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
