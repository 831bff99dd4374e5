"""The changes of the commons load: how each is made on a mount, and how files are read back.

Run as a program, this is the command of a job. Its argument is a file with its order."""

import ctypes
import errno
import hashlib
import json
import os
import struct
import sys
import zlib
from collections.abc import Callable
from typing import Any

Change = list[Any]
# Inode number, link count, size, checksum, mode, and the user that the ACL names, or 0.
Sight = list[int]

LIBC = ctypes.CDLL(None, use_errno=True)
ACL = "system.posix_acl_access"
RENAME_EXCHANGE = 2
PUNCH_HOLE_AND_KEEP_SIZE = 3
NO_ID = 0xFFFFFFFF


def bytes_of(source: str, size: int) -> bytes:
    return hashlib.shake_128(source.encode()).digest(size)


def acl_for(user: int) -> bytes:
    """The owner may read and write, and of the others only `user` may read. That makes the mode 640."""
    entries = [(0x01, 6, NO_ID), (0x02, 4, user), (0x04, 0, NO_ID), (0x10, 4, NO_ID), (0x20, 0, NO_ID)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def user_in_acl(file: int | str) -> int:
    try:
        return int(struct.unpack_from("<I", os.getxattr(file, ACL), 16)[0])
    except OSError as error:
        if error.errno != errno.ENODATA:
            raise
        return 0


def checked(status: int) -> None:
    if status:
        raise OSError(ctypes.get_errno(), "a call has failed")


def name_of(error: OSError) -> str:
    return errno.errorcode.get(error.errno or 0, str(error))


def using(top: int, path: str, flags: int, work: Callable[[int], Any]) -> Any:
    file = os.open(path, flags, 0o644, dir_fd=top)
    try:
        return work(file)
    finally:
        os.close(file)


def write_all(file: int, data: bytes, offset: int) -> None:
    while data:
        done = os.pwrite(file, data, offset)
        data, offset = data[done:], offset + done


def copy_all(source: int, target: int) -> None:
    while os.copy_file_range(source, target, 1 << 30):
        pass


def create(top: int, path: str, fill: Callable[[int], None]) -> int:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644, dir_fd=top), "wb", buffering=0) as file:
        fill(file.fileno())
        return os.fstat(file.fileno()).st_ino


def make(top: int, change: Change) -> int:
    """Returns the inode number of a new file, and otherwise 0."""
    match change:
        case ["put", path, source, size]:
            return create(top, path, lambda file: write_all(file, bytes_of(source, size), 0))
        case ["copy", path, other]:
            return int(using(top, path, os.O_RDONLY, lambda source: create(top, other, lambda file: copy_all(source, file))))
        case ["append", path, source, size]:
            using(top, path, os.O_WRONLY | os.O_APPEND, lambda file: write_all(file, bytes_of(source, size), 0))
        case ["overwrite", path, source, size, offset]:
            using(top, path, os.O_WRONLY, lambda file: write_all(file, bytes_of(source, size), offset))
        case ["punch", path, size, offset]:
            using(top, path, os.O_WRONLY, lambda file: checked(LIBC.fallocate(file, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(offset), ctypes.c_long(size))))
        case ["truncate", path, size]:
            using(top, path, os.O_WRONLY, lambda file: os.ftruncate(file, size))
        case ["chmod", path, mode]:
            os.chmod(path, mode, dir_fd=top)
        case ["acl", path, user]:
            using(top, path, os.O_RDONLY, lambda file: os.setxattr(file, ACL, acl_for(user)))
        case ["fsync", path]:
            using(top, path, os.O_RDONLY, os.fsync)
        case ["rename", path, other]:
            os.rename(path, other, src_dir_fd=top, dst_dir_fd=top)
        case ["exchange", path, other]:
            checked(LIBC.renameat2(top, path.encode(), top, other.encode(), RENAME_EXCHANGE))
        case ["link", path, other]:
            os.link(path, other, src_dir_fd=top, dst_dir_fd=top)
        case ["unlink", path]:
            os.unlink(path, dir_fd=top)
        case _:
            raise ValueError(change)
    return 0


def sight_of(file: int) -> Sight:
    size = checksum = 0
    while data := os.read(file, 1 << 20):
        size, checksum = size + len(data), zlib.crc32(data, checksum)
    found = os.fstat(file)
    return [found.st_ino, found.st_nlink, size if size == found.st_size else -1, checksum, found.st_mode & 0o7777, user_in_acl(file)]


def look(top: int, paths: list[str]) -> dict[str, Sight | None]:
    seen: dict[str, Sight | None] = {}
    for path in paths:
        try:
            seen[path] = using(top, path, os.O_RDONLY, sight_of)
        except FileNotFoundError:
            seen[path] = None
    return seen


def obey(order: dict[str, Any], answer: Callable[[object], object]) -> int:
    try:
        top = os.open(order["top"], os.O_RDONLY)
        for change in order["changes"]:
            answer(make(top, change))
        if order["paths"]:
            answer(look(top, order["paths"]))
    except OSError as error:
        answer(name_of(error))
        return 9
    return 0


if __name__ == "__main__":
    with open(sys.argv[1]) as given, open(f"{sys.argv[1]}.answers", "w", buffering=1) as answers:
        sys.exit(obey(json.load(given), lambda value: answers.write(json.dumps(value) + "\n")))
