"""One exception class for each exit code of the program."""

from typing import Any


class Error(Exception):
    """Any failure of the program."""


class InvalidError(Error, ValueError):
    """Wrong usage or bad input. Nothing was changed."""


class ConflictError(Error):
    """A merge has conflicts, and has changed nothing. `conflicts` has the JSON objects of `bkv merge --json`."""

    conflicts: list[dict[str, Any]]


class PartialError(Error):
    """Only one server of a pair has answered. BKV_ALLOW_PARTIAL=1 accepts such reads."""


class UnreachableError(Error, ConnectionError):
    """No server has answered."""


class NotFoundError(Error, LookupError):
    """A key or a revision does not exist."""


class CorruptError(Error):
    """Data is corrupt, or a server has lost saved data."""


class DiscardedWriteError(Error):
    """A file is not staged, because the package cannot tell whether its content is complete. It has no exit code."""


_CLASSES_BY_EXIT_CODE: dict[int, type[Error]] = {
    2: InvalidError,
    4: ConflictError,
    5: PartialError,
    6: UnreachableError,
    7: NotFoundError,
    8: CorruptError,
}


def create_error(exit_code: int, message: str) -> Error:
    """Return the exception for `exit_code`."""
    return _CLASSES_BY_EXIT_CODE.get(exit_code, Error)(message)
