"""File systems in image files. Mounting one needs root."""

import fcntl
import os
import struct
from pathlib import Path

from .launch import call, system

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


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
