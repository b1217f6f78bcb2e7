"""Read, write and merge a bkv repository. The program `bkv` must be on the PATH.

The fsspec protocol `bkv://REV:KEY` is in `bkv.filesystem`, and is registered when the package is installed.
"""

from .errors import ConflictError, CorruptError, DiscardedWriteError, Error, InvalidError, NotFoundError, PartialError, UnreachableError
from .repository import STAGED, Change, Entry, MergeResult, Repository, Transaction, Version

__all__ = [
    "STAGED",
    "Change",
    "ConflictError",
    "CorruptError",
    "DiscardedWriteError",
    "Entry",
    "Error",
    "InvalidError",
    "MergeResult",
    "NotFoundError",
    "PartialError",
    "Repository",
    "Transaction",
    "UnreachableError",
    "Version",
]
