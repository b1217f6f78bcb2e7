"""The fsspec file system `bkv://REV:KEY`. As in git, `:KEY` is the staged state, and only that can be written."""

import errno
import functools
import io
import os
import re
import sys
import threading
import traceback
import warnings
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime, timezone
from pathlib import Path
from typing import IO, Any

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.compression import compr
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem, trailing_sep
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem
from fsspec.utils import isfilelike, tokenize

from . import copies
from .errors import DiscardedWriteError, Error, InvalidError, NotFoundError
from .repository import STAGED, Entry, FilePath, Repository
from .transactions import PendingFiles, StagingTransaction, discard_on_failure, find_own_transaction, find_transaction
from .writer import ValueWriter, find_failure_of_cached_write

Info = dict[str, Any]

# A date in braces may contain a colon. fsspec joins the root "REV:" and a name with "/", which is no part of the key.
_PATH_PATTERN = re.compile(r"((?:[^:{]|\{[^}]*\})*):/?(.*)", re.DOTALL)
# One chunk on average. A reader of a Parquet footer thus downloads little else.
_INITIAL_READ_SIZE = 64 << 10
_MAX_READ_SIZE = 32 << 20
_MAX_PREFETCHED_VALUE_SIZE = 4 << 20
_INITIAL_PREFETCH_SIZE = 1 << 20
_MAX_PREFETCH_SIZE = 64 << 20
_GROWTH_FACTOR = 8
# The hash of a file is not known before its transaction ends.
_PENDING_HASH = "pending"


@functools.lru_cache(maxsize=16)
def _open_shared_repository(path: str) -> Repository:
    """pandas creates a file system for each file, and all of them share one child process and its logins."""
    return Repository(path)


def _split_path(path: str) -> tuple[str, str]:
    if not (parts := _PATH_PATTERN.fullmatch(path)):
        raise InvalidError(f"the path {path!r} needs the form REV:KEY, such as main:calibration/gains.csv")
    return parts[1], parts[2]


def _join_path(revision: str, key: str, has_slash: bool = False) -> str:
    return f"{revision}:/{key}" if key.startswith("/") or key and has_slash else f"{revision}:{key}"


def _is_in_pyarrow_deletion() -> bool:
    return any(
        frame.f_code.co_name == "_delete_dir_contents" and frame.f_globals.get("__name__") == "pyarrow.fs"
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def _describe_entry(argument: str, entry: Entry) -> Info:
    """Spell the name as REV:KEY or REV:/KEY like `argument`, because fsspec and pyarrow expect a name to start with its directory."""
    revision, _ = _split_path(argument := os.fspath(argument).removeprefix("bkv://"))
    has_slash = argument.startswith(revision + ":/")
    if entry.hash:
        return {"name": _join_path(revision, entry.key, has_slash), "size": entry.size, "type": "file", "hash": entry.hash}
    return {"name": _join_path(revision, entry.key.removesuffix("/"), has_slash), "size": 0, "type": "directory"}


def _convert_local_paths(paths: Any) -> copies.Paths:
    """Return the absolute form of a local path or of a list of them. A trailing separator stays."""

    def convert_path(path: str) -> str:
        return str(LocalFileSystem._strip_protocol(path)).rstrip("/") + ("/" if trailing_sep(path) else "")

    paths = copies.convert_paths(paths)
    return convert_path(paths) if isinstance(paths, str) else list(map(convert_path, paths))


def _create_absence_error(path: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, "No such key", path)


def _get_range(entry: Entry, start: int | None, end: int | None) -> tuple[Entry, int, int]:
    start, end, _ = slice(start, end).indices(entry.size)
    return entry, start, max(end - start, 0)


class _Prefetcher:
    """Downloads the values that follow the one being read in the latest listing, in batches of growing size.

    It holds the last batch if that has only small values, for which a request costs more than the bytes.
    """

    def __init__(self, repository: Repository, entries: Iterable[Entry]) -> None:
        self._repository = repository
        self._entries = [entry for entry in entries if entry.hash and entry.size <= _MAX_PREFETCHED_VALUE_SIZE]
        self._pending_indexes = {entry.hash: index for index, entry in reversed(list(enumerate(self._entries)))}
        self._batch_size = _INITIAL_PREFETCH_SIZE
        self._values_by_hash: dict[str, bytes] = {}
        self._lock = threading.Lock()

    def prefetch_from(self, first: Entry) -> bytes | None:
        """Return the value of `first`, if it is held."""
        with self._lock:
            batch, size = [], 0
            for index in range(self._pending_indexes.get(first.hash, len(self._entries)), len(self._entries)):
                if size >= self._batch_size:
                    break
                if self._pending_indexes.pop(self._entries[index].hash, None) is not None:
                    batch.append(self._entries[index])
                    size += self._entries[index].size
            if batch:
                self._batch_size = min(self._batch_size * _GROWTH_FACTOR, _MAX_PREFETCH_SIZE)
                self._values_by_hash = {}
                try:
                    if all(entry.size <= _INITIAL_READ_SIZE for entry in batch):
                        values = self._repository.read_ranges((entry, 0, entry.size) for entry in batch)
                        self._values_by_hash = {entry.hash: value for entry, value in zip(batch, values, strict=True)}
                    else:
                        self._repository.prefetch_values(batch)
                except DiscardedWriteError:
                    raise
                except Error:
                    # The cause may be another value. The read of `first` reports its own failure.
                    self._pending_indexes.clear()
            return self._values_by_hash.pop(first.hash, None)


# By the path of the repository, since pandas reads a listed file through another file system object.
_prefetchers: dict[str, _Prefetcher] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_prefetchers.clear)  # A fork can copy a lock while another thread holds it.


class _ValueReader(io.RawIOBase):
    """Reads one value, which later commits do not change. Sequential reads download growing ranges."""

    def __init__(self, repository: Repository, entry: Entry, value: bytes | None) -> None:
        self.size = entry.size
        self._repository, self._entry = repository, entry
        self._position = self._cache_offset = 0
        self._cache = value or b""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        position = offset + (0, self._position, self.size)[whence]
        if position < 0:
            raise OSError(errno.EINVAL, f"negative position {position}")
        self._position = position
        return position

    def readall(self) -> bytes:
        return self._read_bytes(self.size)

    def readinto(self, buffer: Any) -> int:
        data = self._read_bytes(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def _read_bytes(self, length: int) -> bytes:
        length = max(min(length, self.size - self._position), 0)
        start = self._position - self._cache_offset
        if length > 0 and not 0 <= start <= len(self._cache) - length:
            is_sequential = 0 <= start <= len(self._cache)
            read_size = min(len(self._cache) * 2, _MAX_READ_SIZE) if is_sequential else 0
            (self._cache,) = self._repository.read_ranges([(self._entry, self._position, max(length, read_size, _INITIAL_READ_SIZE))])
            self._cache_offset, start = self._position, 0
        self._position += length
        return self._cache[start : start + length]


class _ValueFile(io.BufferedReader):
    """A buffered _ValueReader with the attribute `size`, which users of fsspec expect. A pickled file keeps its version."""

    def __init__(self, repository: Repository, entry: Entry, value: bytes | None) -> None:
        super().__init__(_ValueReader(repository, entry, value))
        self.size = entry.size
        self._repository, self._entry = repository, entry

    def __reduce_ex__(self, protocol: Any) -> tuple[Any, ...]:
        return _reopen_value, (self._repository.path, self._entry, self.tell())


class _UncachedValueFile(AbstractBufferedFile):
    """Reads one value without a cache of its own, so that `blockcache::` can install one."""

    def __init__(self, filesystem: "BkvFileSystem", path: str, entry: Entry, block_size: int | None) -> None:
        self._entry = entry
        super().__init__(filesystem, path, block_size=block_size, cache_type="none", size=entry.size)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return bytes(self.fs.repository.read_ranges([_get_range(self._entry, start, end)])[0])

    def __reduce__(self) -> tuple[Any, ...]:
        return _reopen_value, (self.fs.repository.path, self._entry, self.tell())


def _reopen_value(repository_path: str, entry: Entry, position: int) -> _ValueFile:
    file = _ValueFile(_open_shared_repository(repository_path), entry, None)
    file.seek(position)
    return file


class _FileSystemType(type(AbstractFileSystem)):  # type: ignore[misc]
    """fsspec pickles and compares a file system by its arguments, in which the repository must thus be an absolute path."""

    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        filesystem = super().__call__(*arguments, **options)
        filesystem.storage_args = ()
        filesystem.storage_options = {**filesystem.storage_options, "repository": filesystem.repository.path}
        filesystem._fs_token_ = tokenize(cls, filesystem.storage_options)
        return filesystem


class BkvFileSystem(AbstractFileSystem, metaclass=_FileSystemType):
    """The keys of the repository that contains the directory `repository`, with "/" separating directories."""

    protocol = "bkv"
    root_marker = ""
    # A cached instance would keep the working directory of its first use.
    cachable = False
    transaction_type = StagingTransaction

    def __init__(self, repository: FilePath = ".", **options: Any) -> None:
        super().__init__(**options)
        self.repository = _open_shared_repository(os.path.abspath(repository))
        self._writers: weakref.WeakValueDictionary[tuple[str, str], ValueWriter] = weakref.WeakValueDictionary()
        # pandas opens a URL through a new object, and pyarrow's threads write through that.
        self.shared_transactions: weakref.WeakSet[PendingFiles] = weakref.WeakSet(
            filter(None, [find_own_transaction(self.repository.path)])
        )

    @property
    def _intrans(self) -> bool:
        return find_transaction(self) is not None

    @_intrans.setter
    def _intrans(self, value: bool) -> None:
        """Only StagingTransaction starts and ends one."""

    def start_transaction(self) -> StagingTransaction:
        (transaction := StagingTransaction(self)).start()
        return transaction

    def end_transaction(self) -> None:
        self.transaction.complete()

    @classmethod
    def _parent(cls, path: str) -> str:
        revision, key = _split_path(cls._strip_protocol(path))
        return _join_path(revision, key.rpartition("/")[0])

    def _parse_path(self, path: str) -> tuple[str, str]:
        return _split_path(self._strip_protocol(path))

    def _find_entries(self, paths: Iterable[str]) -> dict[str, Entry]:
        """Return the entries of those of `paths` that are keys, with one request for each revision."""
        paths_by_revision: defaultdict[str, dict[str, str]] = defaultdict(dict)
        for path in paths:
            revision, key = self._parse_path(path)
            paths_by_revision[revision][path] = key
        found = {}
        for revision, keys_by_path in paths_by_revision.items():
            entries = self.repository.find_entries(filter(None, keys_by_path.values()), at=revision)
            found.update({path: entries[key] for path, key in keys_by_path.items() if key in entries})
        return found

    def _get_entry(self, path: str) -> tuple[Entry, bytes | None]:
        """Return the current entry of `path`, with its value if that has been prefetched."""
        if (entry := self._find_entries([path]).get(path)) is None:
            raise _create_absence_error(path)
        prefetcher = _prefetchers.get(self.repository.path)
        return entry, prefetcher.prefetch_from(entry) if prefetcher else None

    def _announce_entries(self, entries: list[Entry]) -> None:
        if len(entries) > 1:
            _prefetchers[self.repository.path] = _Prefetcher(self.repository, entries)

    def info(self, path: str, **options: Any) -> Info:
        revision, key = self._parse_path(path)
        if entry := self._find_entries([path]).get(path):
            return _describe_entry(path, entry)
        if key and not self.repository.list_entries(key + "/", at=revision, limit=1):
            raise _create_absence_error(path)
        return _describe_entry(path, Entry(key, 0, ""))

    def _resolve_joined_path(self, path: str) -> str:
        """Return NAME for an absent DIRECTORY/NAME, if `ls` of DIRECTORY returns NAME. DuckDB's OVERWRITE joins the two."""
        directory, separator, key = str(self._strip_protocol(path)).rpartition("/:")
        if not separator or not directory.startswith(":"):
            return path
        is_child = self._parse_path(self._resolve_joined_path(directory)) == self._parse_path(self._parent(":" + key))
        return ":" + key if is_child and not self.exists(path) else path

    def exists(self, path: str, **options: Any) -> bool:
        # The inherited method would also take an unreachable server for an absent key.
        return self._get_type(path) is not None

    def has_name(self, path: str) -> bool:
        """Return whether `path` exists, or the current transaction has written it or below it. Such a name is no glob."""
        if (pending := find_transaction(self)) is not None and (parts := self._parse_path(path))[0] == STAGED:
            if any(f"{self._parse_path(writer.path)[1]}/".startswith(parts[1] + "/") for writer in pending.list_writers()):
                return True
        return self.exists(path)

    def isfile(self, path: str) -> bool:
        # After a failed COPY, DuckDB removes its open file if this is true.
        if self._find_open_writer(path) is not None:
            return True
        resolved = self._resolve_joined_path(path)
        is_deletion = resolved != path or _is_in_pyarrow_deletion()
        return is_deletion and bool(self._list_pending_writers([resolved])) or self._get_type(resolved) == "file"

    def _find_open_writer(self, path: str) -> ValueWriter | None:
        writer = self._writers.get(self._parse_path(path))
        return None if writer is None or writer.closed else writer

    def isdir(self, path: str) -> bool:
        return self._get_type(self._resolve_joined_path(path)) == "directory" or bool(self._list_pending_children(path))

    def _list_pending_children(self, path: str) -> list[Entry]:
        """Return the level below `path` of the transaction's files, if the caller may be overwriting that directory.

        DuckDB, which passes a URL, and pyarrow delete what they list. Other callers do not see those files.
        """
        if not (str(path).startswith("bkv://") or _is_in_pyarrow_deletion()):
            return []
        directory = self._parse_path(path := self._resolve_joined_path(path))[1]
        prefix, children = directory + "/" if directory else "", {}
        for writer in self._list_pending_writers([path], recursive=True):
            if (key := self._parse_path(writer.path)[1]) != directory:
                name, slash, _ = key[len(prefix) :].partition("/")
                children[name + slash] = Entry(prefix + name + slash, 0 if slash else writer.loc, "" if slash else _PENDING_HASH)
        return list(children.values())

    def _get_type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except (FileNotFoundError, NotFoundError):
            return None

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Info] | list[str]:
        pending_entries = self._list_pending_children(path)
        revision, key = self._parse_path(path := self._resolve_joined_path(path))
        entries = self.repository.list_level(key + "/" if key else "", at=revision)
        self._announce_entries(entries)
        if pending_entries:
            entries = list({entry.key: entry for entry in pending_entries + entries}.values())
        infos = [_describe_entry(path, entry) for entry in entries] if entries or not key else [self.info(path)]
        return infos if detail else [info["name"] for info in infos]

    def _list_tree(self, revision: str, prefix: str, patterns: list[str]) -> tuple[list[Entry], list[Entry]]:
        """Return the selected keys, and all their directories."""
        entries = self.repository.list_entries(prefix, at=revision, match=patterns)
        directories: set[str] = set()
        for entry in entries:
            directory = entry.key.rpartition("/")[0]
            while directory and directory not in directories:
                directories.add(directory)
                directory = directory.rpartition("/")[0]
        return entries, [Entry(directory, 0, "") for directory in directories]

    def _format_listing(self, path: str, entries: list[Entry], detail: bool) -> dict[str, Info] | list[str]:
        entries.sort(key=lambda entry: (entry.key, entry.hash))  # A key replaces the directory of the same name.
        self._announce_entries(entries)
        infos = {info["name"]: info for info in (_describe_entry(path, entry) for entry in entries)}
        return infos if detail else list(infos)

    def find(
        self, path: str, maxdepth: int | None = None, withdirs: bool = False, detail: bool = False, **options: Any
    ) -> dict[str, Info] | list[str]:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        revision, key = self._parse_path(path)
        prefix = key + "/" if key else ""
        files, directories = self._list_tree(revision, prefix, [])
        entries = [
            entry
            for entry in files + (directories if withdirs else [])
            if entry.key == key or entry.key.startswith(prefix) and (maxdepth is None or entry.key.count("/", len(prefix)) < maxdepth)
        ]
        return self._format_listing(path, entries + list(self._find_entries([path]).values()), detail)

    def walk(
        self, path: str, maxdepth: int | None = None, topdown: bool = True, on_error: Any = "omit", detail: bool = False, **options: Any
    ) -> Iterator[tuple[str, Any, Any]]:
        """The inherited method takes REV for a part of a name, and an unreachable server for an empty directory."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        revision, key = self._parse_path(path)

        def walk_level(prefix: str, depth: int) -> Iterator[tuple[str, Any, Any]]:
            entries = self.repository.list_level(prefix, at=revision)
            self._announce_entries(entries)
            files = {entry.key[len(prefix) :]: _describe_entry(path, entry) for entry in entries if entry.hash}
            directories = {entry.key[len(prefix) : -1]: _describe_entry(path, entry) for entry in entries if not entry.hash}
            if key and not entries and depth == 1:
                files[""] = self.info(path)
            level = (
                _describe_entry(path, Entry(prefix, 0, ""))["name"],
                *(infos if detail else list(infos) for infos in (directories, files)),
            )
            if topdown:
                yield level
            for name in level[1] if depth != maxdepth else []:  # The caller may have removed some.
                yield from walk_level(f"{prefix}{name}/", depth + 1)
            if not topdown:
                yield level

        try:
            yield from walk_level(key + "/" if key else "", 1)
        except FileNotFoundError as error:
            if on_error == "raise":
                raise
            if callable(on_error):
                on_error(error)

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        arguments = copies.convert_paths(path)
        paths: set[str] = set()
        for argument in [arguments] if isinstance(arguments, str) else arguments:
            paths |= copies.expand_argument(self, argument, recursive, maxdepth)
        if not paths:
            raise FileNotFoundError(path)
        return sorted(paths)

    def glob(self, path: str, maxdepth: int | None = None, detail: bool = False, **options: Any) -> dict[str, Info] | list[str]:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        revision, pattern = self._parse_path(path)
        if not copies.is_pattern(self, os.fspath(path)):
            infos = [self.info(path)] if self.exists(path) else []
            return {info["name"]: info for info in infos} if detail else [info["name"] for info in infos]
        # The program's globs differ from those of fsspec, so it gets one that selects a superset.
        prefix = re.split(r"[*?\[]", pattern, maxsplit=1)[0]
        superset = re.sub(r"\[.*", "*", re.sub(r"/?\*\*/?|[{}\\,]", "*", pattern), flags=re.DOTALL) + "*"
        files, directories = self._list_tree(revision, prefix, [superset])
        is_match = copies.compile_glob(pattern, str(path).endswith("/"), maxdepth)
        entries = [entry for entry in files + directories if is_match(entry.key, not entry.hash)]
        return self._format_listing(path, entries, detail)

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **options: Any) -> bytes:
        entry, value = self._get_entry(path)
        return self.repository.read_ranges([_get_range(entry, start, end)])[0] if value is None else value[start:end]

    def cat_ranges(
        self, paths: list[str], starts: Any, ends: Any, max_gap: int | None = None, on_error: str = "return", **options: Any
    ) -> list[bytes | Exception]:
        starts, ends = (bounds if isinstance(bounds, list) else [bounds] * len(paths) for bounds in (starts, ends))
        requests, entries = list(zip(paths, starts, ends, strict=True)), self._find_entries(paths)
        if on_error == "raise" and (missing_paths := [path for path in paths if path not in entries]):
            raise _create_absence_error(missing_paths[0])
        values = iter(
            self.repository.read_ranges(_get_range(entries[path], start, end) for path, start, end in requests if path in entries)
        )
        return [next(values) if path in entries else _create_absence_error(path) for path in paths]

    def cat(self, path: str | list[str], recursive: bool = False, on_error: str = "raise", **options: Any) -> Any:
        paths = self.expand_path(path, recursive=recursive)
        if not isinstance(path, list) and paths == [self._strip_protocol(path)]:
            return self.cat_file(paths[0], **options)
        results = dict(zip(paths, self.cat_ranges(paths, options.get("start"), options.get("end")), strict=True))
        for name, result in list(results.items()):
            if isinstance(result, Exception):
                if on_error == "omit" or self.isdir(name):
                    del results[name]
                elif on_error == "raise":
                    raise result
        return results

    def modified(self, path: str) -> datetime:
        """Return the current time. A key has no time, and a constant one would let DuckDB serve an old value from its cache."""
        return datetime.now(timezone.utc)

    def open(
        self, path: str, mode: str = "rb", block_size: int | None = None, cache_options: Any = None, compression: Any = None, **options: Any
    ) -> Any:
        if "b" not in mode and "r" not in mode:
            # An invalid option fails here, where it leaves no file unclosed.
            io.TextIOWrapper(io.BytesIO(), options.get("encoding"), options.get("errors"), options.get("newline"))
        if compression is not None and "b" in mode and "r" not in mode:
            # The inherited method returns a compressor whose `close` leaves the file to the garbage collector.
            name = get_compression(os.fspath(path), compression)
            compression, options["compressor"] = None, compr[name] if name else None
        file = super().open(path, mode, block_size=block_size, cache_options=cache_options, compression=compression, **options)
        if isinstance(file, ValueWriter) and not file.autocommit and "autocommit" not in options:
            # Another thread may have ended its transaction before the inherited method has added the file.
            file.autocommit = not any(other is file for other in reversed(self.transaction.files))
        return file

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, autocommit: bool = True, **options: Any) -> Any:
        if mode == "rb":
            entry, value = self._get_entry(path)
            if options.get("cache_type") == "none":
                return _UncachedValueFile(self, path, entry, block_size)
            return _ValueFile(self.repository, entry, value)
        self._get_staged_key(path)
        if mode not in ("wb", "xb"):
            raise NotImplementedError(f"mode {mode!r} is not supported")
        if mode == "xb" and (self._has_pending_writer(path) or self.exists(path)):
            raise FileExistsError(errno.EEXIST, "Key exists", path)
        writer = self._writers[self._parse_path(path)] = ValueWriter(self, path, autocommit, options.get("compressor"))
        return writer

    def _get_staged_key(self, path: str) -> str:
        revision, key = self._parse_path(path)
        if revision != STAGED:
            raise PermissionError(errno.EROFS, f"a revision cannot be changed; write bkv://:{key}, and commit", path)
        return key

    def stage_changes(self, changes: Iterable[tuple[str, bytes | IO[bytes] | None]]) -> None:
        """Stage the value of each path, all together. None stages a deletion."""
        with self.repository.transaction(None) as transaction:
            for path, value in changes:
                if value is None:
                    transaction.delete(self._get_staged_key(path))
                else:
                    transaction.put(self._get_staged_key(path), value)

    def _list_pending_writers(self, paths: Iterable[str], recursive: bool = False) -> list[ValueWriter]:
        """Return the files of the current transaction that are at one of `paths`, or if `recursive` is set below one."""
        pending = find_transaction(self)
        if not (writers := [writer for writer in (pending.list_writers() if pending else []) if not writer.is_discarded]):
            return []
        keys = {key for revision, key in map(self._parse_path, paths) if revision == STAGED}
        prefixes = tuple(key + "/" if key else "" for key in keys if recursive)
        return [writer for writer in writers if (key := self._parse_path(writer.path)[1]) in keys or key.startswith(prefixes)]

    def _has_pending_writer(self, path: str) -> bool:
        """Parse only the paths that contain the key of `path`, since a transaction may call this for each of its files."""
        pending, parts = find_transaction(self), self._parse_path(path)
        key = parts[1]
        candidates = [writer for writer in (pending.list_writers() if pending else []) if key in writer.path]
        return any(not writer.is_discarded and self._parse_path(writer.path) == parts for writer in candidates)

    def _select_pending_writers(self, paths: Any, recursive: bool, maxdepth: int | None) -> list[ValueWriter]:
        """Return the files of the current transaction that `expand_path` would select if they were staged."""
        writers = self._list_pending_writers([_join_path(STAGED, "")], recursive=True)
        if not (keys := [self._parse_path(writer.path)[1] for writer in writers]):
            return []
        arguments, selected_keys = copies.convert_paths(paths), set[str]()
        for argument in [arguments] if isinstance(arguments, str) else arguments:
            revision, name = self._parse_path(argument)
            if revision == STAGED:
                selected_keys |= copies.select_keys(keys, name, copies.is_pattern(self, argument), recursive, maxdepth)
        return [writer for writer, key in zip(writers, keys, strict=True) if key in selected_keys]

    def _refuse_pending_sources(self, paths: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        if pending := self._select_pending_writers(paths, recursive, maxdepth):
            raise InvalidError(f"{pending[0].path} cannot be copied or moved before the end of the transaction that has written it")

    def _discard_pending_writers(self, paths: Iterable[str]) -> None:
        """Follow a change of `paths`, which the earlier files of the transaction must not override."""
        for writer in self._list_pending_writers(paths):
            writer.is_discarded = True  # An open one still accepts writes.

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        if not isinstance(path, dict) or self._intrans:
            with discard_on_failure(self, path if isinstance(path, dict) else []):
                super().pipe(path, value, **options)
        elif options:
            if options.get("mode") == "create" and len(set(map(self._parse_path, path))) < len(path):
                raise FileExistsError(errno.EEXIST, "Two paths name the same key")
            sources = ((self._strip_protocol(name), content) for name, content in path.items())
            self._stage_written_files(sources, lambda files, name, content: files.pipe_file(name, content, **options))
        else:
            self.stage_changes((name, memoryview(content).tobytes()) for name, content in path.items())

    def pipe_file(self, path: str, value: Any, *arguments: Any, **options: Any) -> None:
        # Older versions of fsspec have no parameter `mode`.
        if "create" in (*arguments, options.get("mode")) and self._has_pending_writer(path):
            raise FileExistsError(errno.EEXIST, "The transaction has written this key", path)
        super().pipe_file(path, value, *arguments, **options)

    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        if not truncate and self._has_pending_writer(path):
            raise NotImplementedError("a key has no time")  # The inherited method raises this for a staged key.
        super().touch(path, truncate, **options)

    def _stage_written_files(self, sources: Iterable[tuple[str, Any]], write_file: Callable[["BkvFileSystem", str, Any], None]) -> None:
        """Stage all or none of the files that `write_file` writes, one for each path and source of `sources`."""
        # A transaction of this object would also take the files of other threads, and keep a descriptor for each file.
        files = type(self)(**self.storage_options)
        with files.transaction, self.repository.transaction(None) as transaction:
            for target, source in sources:
                write_file(files, target, source)
                if files.transaction.files:  # It is empty with the option autocommit=True.
                    with files.transaction.files.pop().content as content:
                        transaction.put(self._get_staged_key(target), content)

    def _plan_copies(
        self, source: Any, destination: copies.Paths, recursive: bool, maxdepth: int | None, is_directory: Callable[[str], bool]
    ) -> list[tuple[str, str]]:
        def get_name(path: str) -> str:
            key = self._parse_path(path)[1]
            return "/" + key if key else ""

        plan = copies.plan_copies(self, copies.convert_paths(source), destination, recursive, maxdepth, is_directory, get_name)
        return [(path, target) for _, path, target in plan]

    def get(
        self, rpath: Any, lpath: Any, recursive: bool = False, callback: Any = DEFAULT_CALLBACK, maxdepth: int | None = None, **options: Any
    ) -> None:
        """Like `bkv export`, write the keys whose paths are safe, and then fail if there are others."""
        destination = _convert_local_paths(lpath)
        copies.check_destinations(self.repository, [destination] if isinstance(destination, str) else destination)
        plan = self._plan_copies(rpath, destination, recursive, maxdepth, os.path.isdir)
        refusals = {}
        if isinstance(destination, str):
            refusals = copies.find_refusals(self.repository, {target: destination.rstrip("/") for _, target in plan})
        plan = [(source, target) for source, target in plan if target not in refusals]
        self._announce_entries(list(self._find_entries(source for source, _ in plan).values()))
        callback.set_size(len(plan))
        for source, target in callback.wrap(plan):
            with callback.branched(source, target) as file_callback:
                super().get_file(source, target, callback=file_callback, **options)
        if refusals:
            raise Error(copies.describe_refusals(refusals))

    def get_file(self, rpath: str, lpath: Any = None, *arguments: Any, **options: Any) -> None:
        if lpath is not None and not isfilelike(lpath):
            copies.check_destinations(self.repository, [os.fspath(lpath)])
        super().get_file(rpath, lpath, *arguments, **options)

    def put(
        self, lpath: Any, rpath: Any, recursive: bool = False, callback: Any = DEFAULT_CALLBACK, maxdepth: int | None = None, **options: Any
    ) -> None:
        """Like `bkv import`, skip metadata, symbolic links and special files below `lpath`, and stage all other files or none."""
        if (exception := find_failure_of_cached_write()) is not None:
            for path in [lpath] if isinstance(lpath, str) else lpath:
                Path(path).unlink(missing_ok=True)  # The cache would serve it.
            message = f"bkv: {rpath} is not staged, because its file was closed during the exception {type(exception).__name__}"
            warnings.showwarning(RuntimeWarning(message), RuntimeWarning, "bkv", 0)
            return
        local = copies.SourceFileSystem()
        plan = copies.plan_copies(local, _convert_local_paths(lpath), copies.convert_paths(rpath), recursive, maxdepth, self.isdir)
        roots_by_argument = {
            argument: argument.rstrip("/") if os.path.lexists(argument) else copies.get_literal_directory(argument)
            for argument in {argument for argument, _, _ in plan}
        }
        refusals = copies.find_refusals(self.repository, {source: roots_by_argument[argument] for argument, source, _ in plan})
        sources_by_target = {target: source for _, source, target in plan if source not in refusals and not os.path.isdir(source)}
        callback.set_size(len(sources_by_target))
        if refusals:
            warnings.warn(f"bkv: {copies.describe_refusals(refusals)}", stacklevel=2)
        if self._intrans:
            with discard_on_failure(self, sources_by_target):
                for target, source in callback.wrap(sources_by_target.items()):
                    self.put_file(source, target, **options)
        elif options:
            sources = callback.wrap(sources_by_target.items())
            self._stage_written_files(sources, lambda files, target, source: files.put_file(source, target, **options))
        else:
            paths_by_key = {self._get_staged_key(target): source for target, source in sources_by_target.items()}
            self.repository._stage_files(paths_by_key, callback.relative_update)

    def put_file(self, lpath: Any, rpath: str, callback: Any = DEFAULT_CALLBACK, mode: str = "overwrite", **options: Any) -> None:
        """The inherited method never returns if the file shrinks."""
        if not os.path.isdir(lpath):
            with open(lpath, "rb") as source, self.open(rpath, "xb" if mode == "create" else "wb", **options) as target:
                callback.set_size(os.path.getsize(lpath))
                while data := source.read(self.blocksize):
                    callback.relative_update(target.write(data))

    def _stage_copies(self, plan: list[tuple[str, str]], deletes_sources: bool, ignores_missing: bool = False) -> int:
        """Stage all of the copies or none, and return their number."""
        entries = self._find_entries(source for source, _ in plan)
        for source, _ in plan:
            if source not in entries and not ignores_missing and not self.isdir(source):
                raise _create_absence_error(source)
        sources_by_key: dict[str, str] = {}
        with self.repository.transaction(None) as transaction:
            for source, destination in plan:
                if source not in entries:
                    continue
                key = self._get_staged_key(destination)
                if deletes_sources:
                    if sources_by_key.get(key, source) != source:
                        raise FileExistsError(errno.EEXIST, "Two keys have the same destination", destination)
                    transaction.delete(self._get_staged_key(source))
                sources_by_key[key] = source
            prefetcher = _Prefetcher(self.repository, (entries[source] for source in sources_by_key.values()))
            for key, source in sources_by_key.items():
                with _ValueFile(self.repository, entries[source], prefetcher.prefetch_from(entries[source])) as content:
                    transaction.put(key, content)
        self._discard_pending_writers(_join_path(STAGED, key) for key in sources_by_key)
        return len(sources_by_key)

    def cp_file(self, source: str, destination: str, **options: Any) -> None:
        self._refuse_pending_sources(source)
        self._stage_copies([(source, destination)], deletes_sources=False)

    def copy(
        self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, on_error: str | None = None, **options: Any
    ) -> None:
        self._refuse_pending_sources(path1, recursive, maxdepth)
        plan = self._plan_copies(path1, copies.convert_paths(path2), recursive, maxdepth, self.isdir)
        self._stage_copies(plan, deletes_sources=False, ignores_missing=on_error != "raise" if on_error else recursive)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        """Move all of the keys or none. The inherited method expands `path1` again after the copy, and so can delete the copies."""
        self._refuse_pending_sources(path1, recursive, maxdepth)
        plan = self._plan_copies(path1, copies.convert_paths(path2), recursive, maxdepth, self.isdir)
        if not self._stage_copies(plan, deletes_sources=True):
            raise IsADirectoryError(errno.EISDIR, "Only directories are selected; pass recursive=True", path1)

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        if isinstance(path, str) and self._find_open_writer(path := self._resolve_joined_path(path)) is not None:
            self.rm_file(path)
            return
        open_writers = list(filter(None, map(self._find_open_writer, path))) if isinstance(path, list) else []
        writers = self._select_pending_writers(path, recursive, maxdepth) + open_writers
        try:
            paths = self.expand_path(path, recursive=recursive, maxdepth=maxdepth)
        except FileNotFoundError:
            if not writers:
                raise
            paths = []
        entries, pending_paths = self._find_entries(paths), {self._parse_path(writer.path) for writer in writers}
        if not recursive and (
            other_paths := [name for name in paths if name not in entries and self._parse_path(name) not in pending_paths]
        ):
            raise IsADirectoryError(other_paths[0]) if self.isdir(other_paths[0]) else _create_absence_error(other_paths[0])
        self.stage_changes((name, None) for name in entries)
        self._discard_pending_writers([*entries, *(writer.path for writer in writers)])
        for writer in open_writers:
            writer.is_discarded = True

    def rm_file(self, path: str) -> None:
        if not self.isfile(path := self._resolve_joined_path(path)) and not self._list_pending_writers([path]):
            raise _create_absence_error(path)
        if (writer := self._find_open_writer(path)) is not None and not writer.is_discarded:
            writer.is_discarded = True  # As on a disk, it still accepts writes.
            if self._list_pending_writers([path]) or self._get_type(path) == "file":
                # A failed COPY of DuckDB makes this call to remove its output, which has not replaced the value. It ignores the error.
                raise OSError(errno.EBUSY, "The open file is discarded, but the key keeps its earlier value; call rm again", path)
        self.stage_changes([(path, None)])
        self._discard_pending_writers([path])
