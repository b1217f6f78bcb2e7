"""The repository, and the plain data types of its results."""

import io
import os
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import IO, Any

from .connection import Connection
from .errors import ConflictError, Error, InvalidError, NotFoundError

STAGED = ""
"""The revision that selects the current branch with its staged changes."""

_COPY_SIZE = 1 << 20
_MAX_TRANSACTION_MEMORY = 64 << 20
# Keeps a request below the program's size limit.
_MAX_RANGES_PER_REQUEST = 100_000

FilePath = str | os.PathLike[str]


@dataclass(frozen=True, slots=True)
class Entry:
    """A key and its value. `hash` is equal for two values exactly if their bytes are, and empty for a directory."""

    key: str
    size: int
    hash: str
    segment_tree: str = field(default="", compare=False, repr=False)


@dataclass(frozen=True, slots=True)
class Version:
    """A commit that has changed a key. `value` is None if it deleted the key. A merge has no author and no time."""

    commit: str
    parents: list[str]
    author: str | None
    time: datetime | None
    message: str
    value: bytes | None


@dataclass(frozen=True, slots=True)
class Change:
    """A key that differs between two revisions. `change` is "added", "modified" or "deleted"."""

    key: str
    change: str
    old_size: int
    new_size: int


@dataclass(frozen=True, slots=True)
class MergeResult:
    """`status` is "merged", "fast-forward" or "up-to-date". A dry run lists the first of its `change_count` changes."""

    status: str
    commit: str | None
    changes: list[Change]
    change_count: int


def _decode_entry(item: dict[str, Any]) -> Entry:
    return Entry(item["key"], item["size"], item["hash"] if item["hash"].strip("0") else "", item.get("segment_tree", ""))


def _decode_change(item: dict[str, Any]) -> Change:
    return Change(item["key"], item["change"], item["old_size"], item["new_size"])


def _list_strings(name: str, values: Iterable[str]) -> list[str]:
    # A string is an iterable of its characters, each of which is a valid key.
    strings = list(values)
    if isinstance(values, str | bytes) or not all(isinstance(value, str) for value in strings):
        raise TypeError(f"{name} must be a collection of strings")
    return strings


class _FileChangedError(Exception):
    """A file has grown or was replaced since the request has announced its size."""


class Transaction:
    """Collects changes that take effect together. `commit` is set once they are committed. It is safe for threads."""

    def __init__(self, values: IO[bytes]) -> None:
        self.commit: str | None = None
        self._values = values
        self._edits: list[dict[str, Any]] = []
        self._lock = threading.Lock()  # An edit has only the size of its value, so both must have the same order.
        self._buffer_error: BaseException | None = None

    def _change_buffer(self, change: Callable[[Any], int], argument: object) -> int:
        """A failed write can also lose earlier values, which were buffered or were being moved to a file."""
        try:
            return change(argument)
        except TypeError:
            raise
        except BaseException as error:
            self._buffer_error = error
            raise

    def put(self, key: str, value: bytes | str | IO[bytes]) -> None:
        """Set `key` to bytes, to text in UTF-8, or to the rest of a binary file."""
        _list_strings("the keys", [key])
        with self._lock:
            start = self._values.tell()
            try:
                if isinstance(value, str | bytes | bytearray | memoryview):
                    self._change_buffer(self._values.write, value.encode() if isinstance(value, str) else value)
                else:
                    while data := value.read(_COPY_SIZE):
                        self._change_buffer(self._values.write, data)
            except BaseException:
                self._change_buffer(self._values.truncate, self._change_buffer(self._values.seek, start))
                raise
            self._edits.append({"key": key, "size": self._values.tell() - start})

    def delete(self, key: str) -> None:
        """Delete `key`, if it exists."""
        _list_strings("the keys", [key])
        with self._lock:
            if self._values.closed:
                raise ValueError("the transaction has ended")
            self._edits.append({"key": key})

    def _apply_edits(self, connection: Connection, message: str | None) -> None:
        with self._lock, self._values:  # A waiting thread finds the transaction ended.
            if self._buffer_error:
                raise OSError("nothing is changed, because a write to the transaction's temporary file has failed") from self._buffer_error
            payload_size = self._values.tell()
            self._values.seek(0)
            payload = iter(lambda: self._values.read(_COPY_SIZE), b"")
            reply = connection.send_request("update", payload, payload_size=payload_size, edits=self._edits, message=message)
        self.commit = reply.items[0] if reply.items else None


class Repository:
    """The repository that contains the directory `path`. It is safe for threads, forks and pickling.

    Each method costs a lazy clone a few round trips, whatever the number of keys. So pass many keys to one call.
    """

    def __init__(self, path: FilePath = ".") -> None:
        self.path = os.path.abspath(path)
        self._connection = Connection(self.path)
        self._connection.send_request("read")  # A wrong path fails here.

    def __reduce__(self) -> tuple[type["Repository"], tuple[str]]:
        return Repository, (self.path,)

    def __enter__(self) -> "Repository":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """End the child process. A later call starts it again."""
        self._connection.close()

    def list_entries(self, prefix: str = "", *, at: str = STAGED, match: Iterable[str] = (), limit: int = 0) -> list[Entry]:
        """Return the keys that start with `prefix`, and match one of the globs in `match` if there are any, in byte order."""
        reply = self._connection.send_request("list", revision=at, prefix=prefix, patterns=_list_strings("match", match), limit=limit)
        return [_decode_entry(item) for item in reply.items]

    def list_level(self, prefix: str = "", *, at: str = STAGED) -> list[Entry]:
        """Return the keys directly under `prefix`, and the directories there, whose keys end with "/"."""
        return [_decode_entry(item) for item in self._connection.send_request("list_level", revision=at, prefix=prefix).items]

    def find_entries(self, keys: Iterable[str], *, at: str = STAGED) -> dict[str, Entry]:
        """Return the entries of those of `keys` that exist, without reading their values."""
        reply = self._connection.send_request("stat", revision=at, keys=_list_strings("keys", keys))
        return {entry.key: entry for entry in map(_decode_entry, reply.items) if entry.hash}

    def _request_ranges(self, operation: str, ranges: Iterable[tuple[Entry, int, int]]) -> list[bytes]:
        encoded = [
            {"key": entry.key, "size": entry.size, "hash": entry.hash, "offset": offset, "length": length}
            | ({"segment_tree": entry.segment_tree} if entry.segment_tree else {})
            for entry, offset, length in ranges
        ]
        values: list[bytes] = []
        for start in range(0, len(encoded), _MAX_RANGES_PER_REQUEST):
            batch = encoded[start : start + _MAX_RANGES_PER_REQUEST]
            pieces = self._connection.send_request(operation, ranges=batch).pieces
            values += (b"".join(pieces.pop(index, ())) for index in range(len(batch)))
        return values

    def _check_paths(self, relative_paths: list[str]) -> list[str]:
        """Return for each path why `export` would not write it, or an empty string."""
        return self._connection.send_request("check_paths", keys=relative_paths).items if relative_paths else []

    def _stage_files(self, paths_by_key: dict[str, str], report_file: Callable[[], object]) -> None:
        """Stage all of the files or none, without a temporary copy unless one changes. `report_file` is called after each one."""
        sizes, inodes = {}, {}
        for key, path in paths_by_key.items():
            status = os.stat(path)
            sizes[key], inodes[key] = status.st_size, status.st_ino
        # A pipe or a file under /proc has the size 0, whatever its content.
        contents = {key: Path(path).read_bytes() for key, path in paths_by_key.items() if sizes[key] == 0}
        sizes.update({key: len(content) for key, content in contents.items()})
        reported_keys: set[str] = set()

        def open_file(key: str) -> IO[bytes]:
            return io.BytesIO(contents[key]) if key in contents else open(paths_by_key[key], "rb")

        def read_files() -> Iterator[bytes]:
            for key, path in paths_by_key.items():
                with open_file(key) as file:
                    if key not in contents and ((status := os.fstat(file.fileno())).st_size > sizes[key] or status.st_ino != inodes[key]):
                        raise _FileChangedError
                    while (remaining_size := sizes[key] - file.tell()) > 0:
                        if not (data := file.read(min(remaining_size, _COPY_SIZE))):
                            raise Error(f"the file {path} was truncated while it was read")
                        yield data
                reported_keys.add(key)
                report_file()
            yield b"\0"  # The program stages nothing before this last byte, which belongs to no value.

        edits = [{"key": key, "size": size} for key, size in sizes.items()]
        try:
            self._connection.send_request("update", read_files(), payload_size=sum(sizes.values()) + 1, edits=edits)
            return
        except _FileChangedError:
            pass
        with self.transaction(None) as transaction:
            for key in paths_by_key:
                with open_file(key) as file:
                    transaction.put(key, file)
                if key not in reported_keys:
                    report_file()

    def read_ranges(self, ranges: Iterable[tuple[Entry, int, int]]) -> list[bytes]:
        """Return the bytes of each (entry, offset, length). A lazy clone downloads only the chunks that they overlap."""
        return self._request_ranges("read", ranges)

    def prefetch_values(self, entries: Iterable[Entry]) -> None:
        """Make a lazy clone download the values of `entries`, so that later reads need no server."""
        self._request_ranges("prefetch", ((entry, 0, entry.size) for entry in entries))

    def read_many(self, keys: Iterable[str], at: str = STAGED) -> dict[str, bytes]:
        """Return the value of each of `keys` in one revision. Raises NotFoundError if a key does not exist."""
        keys = _list_strings("keys", keys)
        entries = self.find_entries(keys, at=at)
        if missing_keys := [key for key in keys if key not in entries]:
            raise NotFoundError(
                f"{len(missing_keys)} of {len(keys)} keys not found at {at or 'the staged state'}, first {missing_keys[0]!r}"
            )
        return dict(zip(entries, self.read_ranges((entry, 0, entry.size) for entry in entries.values()), strict=True))

    def read(self, key: str, at: str = STAGED) -> bytes:
        """Return the value of `key`. Raises NotFoundError if it does not exist."""
        return self.read_many([key], at)[key]

    def read_history(self, key: str, at: str = "HEAD", *, limit: int = 0) -> list[Version]:
        """Return the commits of `bkv log --key`, newest first, each with its value. Parallel branches interleave."""
        items = self._connection.send_request("history", revisions=[at], key=key, limit=limit).items
        entries = [_decode_entry(item["entry"]) for item in items]
        values = iter(self.read_ranges((entry, 0, entry.size) for entry in entries if entry.hash))
        return [
            Version(
                commit=item["commit"],
                parents=item["parents"] or [],
                author=item.get("author"),
                time=datetime.fromisoformat(item["time"].replace("Z", "+00:00")) if "time" in item else None,
                message=item["message"],
                value=next(values) if entry.hash else None,
            )
            for item, entry in zip(items, entries, strict=True)
        ]

    def diff(self, old_revision: str, new_revision: str, *, prefix: str = "") -> list[Change]:
        """Return the keys under `prefix` that differ, in byte order."""
        reply = self._connection.send_request("diff", revisions=[old_revision, new_revision], prefix=prefix)
        return [_decode_change(item) for item in reply.items]

    def merge(
        self,
        *revisions: str,
        exclude: Iterable[str] = (),
        rules: FilePath | None = None,
        resolve: FilePath | Sequence[FilePath] = (),
        dry_run: bool = False,
    ) -> MergeResult:
        """Run `bkv merge`, whose flags the arguments are. A conflict raises ConflictError, and changes nothing."""
        reply = self._connection.send_request(
            "merge",
            raises_error=False,
            revisions=_list_strings("revisions", revisions),
            exclude=_list_strings("exclude", exclude),
            rules_path=os.path.abspath(rules) if rules else "",
            resolve_paths=[os.path.abspath(path) for path in ([resolve] if isinstance(resolve, str | os.PathLike) else resolve)],
            dry_run=dry_run,
        )
        if isinstance(reply.error, ConflictError):
            reply.error.conflicts = reply.items[0].get("conflicts", [])
        if reply.error:
            raise reply.error
        result = reply.items[0]
        changes = [_decode_change(item) for item in result.get("changes", [])]
        return MergeResult(result["status"], result.get("commit"), changes, result.get("change_count", 0))

    @contextmanager
    def transaction(self, message: str | None) -> Iterator[Transaction]:
        """Apply the block's changes together when it ends without an exception, and otherwise none of them.

        They are committed with `message`, together with anything that was staged before, as by `bkv commit`. With None
        they are only staged.
        """
        if message is not None and not message.strip():
            raise InvalidError("the commit message is empty")
        with tempfile.SpooledTemporaryFile(_MAX_TRANSACTION_MEMORY) as values:
            transaction = Transaction(values)
            yield transaction
            transaction._apply_edits(self._connection, message)
