"""The fsspec file system `bkv://REV:KEY`. As in git, `:KEY` is the staged state, and only that can be written."""

import errno
import functools
import io
import os
import re
import tempfile
import threading
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime, timezone
from glob import has_magic
from typing import IO, Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem
from fsspec.utils import glob_translate

from .errors import Error, InvalidError, NotFoundError
from .repository import STAGED, Entry, FilePath, Repository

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


@functools.lru_cache(maxsize=16)
def _open_shared_repository(path: str) -> Repository:
    """pandas creates a file system for each file, and all of them share one child process and its logins."""
    return Repository(path)


def _split_path(path: str) -> tuple[str, str]:
    if not (parts := _PATH_PATTERN.fullmatch(path)):
        raise InvalidError(f"the path {path!r} needs the form REV:KEY, such as main:calibration/gains.csv")
    return parts[1], parts[2]


def _join_path(revision: str, key: str) -> str:
    return f"{revision}:/{key}" if key.startswith("/") else f"{revision}:{key}"


def _describe_entry(revision: str, entry: Entry) -> Info:
    if entry.hash:
        return {"name": _join_path(revision, entry.key), "size": entry.size, "type": "file", "hash": entry.hash}
    return {"name": _join_path(revision, entry.key.removesuffix("/")), "size": 0, "type": "directory"}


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
                except Error:
                    # The cause may be another value. The read of `first` reports its own failure.
                    self._pending_indexes.clear()
            return self._values_by_hash.pop(first.hash, None)


# By the path of the repository, since pandas reads a listed file through another file system object.
_prefetchers: dict[str, _Prefetcher] = {}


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
    """A buffered _ValueReader with the attribute `size`, which users of fsspec expect."""

    def __init__(self, repository: Repository, entry: Entry, value: bytes | None) -> None:
        super().__init__(_ValueReader(repository, entry, value))
        self.size = entry.size


class _ValueWriter(AbstractBufferedFile):
    """Stages its value when it is closed, or when the fsspec transaction ends. An exception in a `with` block stages nothing."""

    def _initiate_upload(self) -> None:
        self._content = tempfile.TemporaryFile()

    def _upload_chunk(self, final: bool = False) -> bool:
        self._content.write(self.buffer.getbuffer())
        if final and self.autocommit:
            self.commit()
        return True

    def commit(self) -> None:
        with self._content:
            self._content.seek(0)
            self.fs.stage_changes({self.path: self._content})

    def discard(self) -> None:
        self.closed = True

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if exception_type:
            self.discard()
        self.close()


class BkvFileSystem(AbstractFileSystem):
    """The keys of the repository that contains the directory `repository`, with "/" separating directories."""

    protocol = "bkv"
    root_marker = ""
    # A cached instance would keep the working directory of its first use.
    cachable = False

    def __init__(self, repository: FilePath = ".", **options: Any) -> None:
        super().__init__(**options)
        self.repository = _open_shared_repository(os.path.abspath(repository))
        self.storage_args, self.storage_options = (), {**options, "repository": self.repository.path}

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
            return _describe_entry(revision, entry)
        if key and not self.repository.list_entries(key + "/", at=revision, limit=1):
            raise _create_absence_error(path)
        return _describe_entry(revision, Entry(key, 0, ""))

    def exists(self, path: str, **options: Any) -> bool:
        # The inherited method would also take an unreachable server for an absent key.
        return self._get_type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def _get_type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except (FileNotFoundError, NotFoundError):
            return None

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[Info] | list[str]:
        revision, key = self._parse_path(path)
        entries = self.repository.list_level(key + "/" if key else "", at=revision)
        self._announce_entries(entries)
        infos = [_describe_entry(revision, entry) for entry in entries] if entries or not key else [self.info(path)]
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

    def _format_listing(self, revision: str, entries: list[Entry], detail: bool) -> dict[str, Info] | list[str]:
        entries.sort(key=lambda entry: (entry.key, entry.hash))  # A key replaces the directory of the same name.
        self._announce_entries(entries)
        infos = {info["name"]: info for info in (_describe_entry(revision, entry) for entry in entries)}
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
        return self._format_listing(revision, entries + list(self._find_entries([path]).values()), detail)

    def _is_name_with_brackets(self, path: str) -> bool:
        """Return whether `path` exists, and would otherwise be a glob only by its brackets, like "run[1].csv"."""
        key = self._parse_path(path)[1]
        return "[" in key and "*" not in key and "?" not in key and self.exists(path)

    def expand_path(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        """Return paths of the form REV:/KEY. fsspec names a copy by the last components of its source, which must not include REV."""
        paths: list[str] = []
        other_paths = []
        for name in path if isinstance(path, list | tuple | set) else [path]:
            if self._is_name_with_brackets(name):
                paths += self.find(name, maxdepth, withdirs=True) if recursive else [name]
            else:
                other_paths.append(name)
        if other_paths or not paths:
            paths += super().expand_path(other_paths, recursive, maxdepth, **options)
        return sorted({f"{revision}:/{key}" if key else f"{revision}:" for revision, key in map(self._parse_path, paths)})

    def glob(self, path: str, maxdepth: int | None = None, detail: bool = False, **options: Any) -> dict[str, Info] | list[str]:
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        revision, pattern = self._parse_path(path)
        if not has_magic(pattern) or self._is_name_with_brackets(path):
            infos = [self.info(path)] if self.exists(path) else []
            return {info["name"]: info for info in infos} if detail else [info["name"] for info in infos]
        # The program's globs differ from those of fsspec, so it gets one that selects a superset.
        prefix = re.split(r"[*?\[]", pattern, maxsplit=1)[0]
        superset = re.sub(r"\[.*", "*", re.sub(r"/?\*\*/?|[{}\\,]", "*", pattern), flags=re.DOTALL) + "*"
        files, directories = self._list_tree(revision, prefix, [superset])
        is_match = re.compile(glob_translate(pattern + ("/" if str(path).endswith("/") else ""))).match
        max_slash_count = pattern.partition("**")[0].count("/") + maxdepth - 1 if maxdepth and "**" in pattern else float("inf")
        directory_suffix = "/" if str(path).endswith(("/", "/**")) else ""
        entries = [
            entry
            for entry in files + directories
            if is_match(entry.key + ("" if entry.hash else directory_suffix)) and entry.key.count("/") <= max_slash_count
        ]
        return self._format_listing(revision, entries, detail)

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
        paths = [_join_path(*_split_path(name)) for name in self.expand_path(path, recursive=recursive)]
        if not isinstance(path, list) and paths == [_join_path(*self._parse_path(path))]:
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

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, autocommit: bool = True, **options: Any) -> Any:
        if mode == "rb":
            return _ValueFile(self.repository, *self._get_entry(path))
        self._get_staged_key(path)
        if mode not in ("wb", "xb"):
            raise NotImplementedError(f"mode {mode!r} is not supported")
        if mode == "xb" and self.exists(path):
            raise FileExistsError(errno.EEXIST, "Key exists", path)
        return _ValueWriter(self, path, "wb", autocommit=autocommit)

    def _get_staged_key(self, path: str) -> str:
        revision, key = self._parse_path(path)
        if revision != STAGED:
            raise PermissionError(errno.EROFS, f"a revision cannot be changed; write bkv://:{key}, and commit", path)
        return key

    def stage_changes(self, values_by_path: dict[str, bytes | IO[bytes] | None]) -> None:
        """Stage all of the values together. None stages a deletion."""
        with self.repository.transaction(None) as transaction:
            for path, value in values_by_path.items():
                if value is None:
                    transaction.delete(self._get_staged_key(path))
                else:
                    transaction.put(self._get_staged_key(path), value)

    def cp_file(self, source: str, destination: str, planned_copies: list[tuple[str, str]] | None = None, **options: Any) -> None:
        if self.isdir(source):
            return
        if planned_copies is not None:
            planned_copies.append((source, destination))
            return
        with self.open(source) as content:
            self.stage_changes({destination: content})

    def mv(
        self, path1: str | list[str], path2: str | list[str], recursive: bool = False, maxdepth: int | None = None, **options: Any
    ) -> None:
        """Move all of the keys or none. The inherited method expands `path1` again after the copy, and so can delete the copies."""
        planned_copies: list[tuple[str, str]] = []
        self.copy(path1, path2, recursive=recursive, maxdepth=maxdepth, on_error="raise", planned_copies=planned_copies)
        if not planned_copies:
            raise IsADirectoryError(errno.EISDIR, "Only directories are selected; pass recursive=True", path1)
        sources_by_key: dict[str, str] = {}
        with self.repository.transaction(None) as transaction:
            for source, destination in planned_copies:
                if sources_by_key.setdefault(self._get_staged_key(destination), source) != source:
                    raise FileExistsError(errno.EEXIST, "Two keys have the same destination", destination)
                transaction.delete(self._get_staged_key(source))
            for key, source in sources_by_key.items():
                with self.open(source) as content:
                    transaction.put(key, content)

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        paths = self.expand_path(path, recursive=recursive, maxdepth=maxdepth)
        entries = self._find_entries(paths)
        if not recursive and (other_paths := [name for name in paths if name not in entries]):
            raise IsADirectoryError(other_paths[0]) if self.isdir(other_paths[0]) else _create_absence_error(other_paths[0])
        self.stage_changes(dict.fromkeys(entries))

    def rm_file(self, path: str) -> None:
        if not self.isfile(path):
            raise _create_absence_error(path)
        self.stage_changes({path: None})
