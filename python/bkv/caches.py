"""Applies the rules of ValueWriter to the local files through which `simplecache::` and `filecache::` write.

A cache calls nothing at `open`, uploads also after a failure, and drops an unclosed file. So its class of files is replaced.
"""

import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any

from fsspec.implementations import cached
from fsspec.implementations.dirfs import DirFileSystem

from .errors import InvalidError
from .transactions import find_transaction
from .writer import ValueWriter


class GuardedPath(str):
    """The local path of a guarded file, which only this module uploads. `open_files` would do so before it closes the file."""


class _CacheGuard(ValueWriter):
    """An empty file that is opened and closed with the cache's file. Its discard deletes that, which the cache would otherwise serve."""

    def __init__(self, filesystem: Any, path: str, local_file: IO[bytes]) -> None:
        self._local_file = local_file
        super().__init__(filesystem, path, autocommit=False, compressor=None)

    def _initiate_upload(self) -> None:
        """It has no content, and so needs no temporary file."""

    def discard(self) -> None:
        if not self.is_discarded and os.getpid() == self._owner_pid:
            Path(self._local_file.name).unlink(missing_ok=True)
        super().discard()


def _check_shared_files(files: list["GuardedCacheFile"]) -> None:
    """All writes of a path share one local file, which a discard deletes."""
    written_paths = set()
    for file in files:
        if not file.is_discarded:
            written_paths.add(file.path)
        elif file.path in written_paths:
            raise InvalidError(f"nothing is staged, because a failed write has destroyed the cache's earlier write of {file.path}")


def _complete_cache_transaction(transaction: Any, commit: bool = True) -> None:
    """Replaces `complete` of simplecache, which uploads open files, and leaves the files of a rollback in the cache."""
    cache, all_files = transaction.fs, list(transaction.files)
    files = [file for file in all_files if not file.is_discarded]
    transaction.files.clear()
    del transaction.complete
    cache._intrans, cache._transaction, is_uploaded = False, None, False
    try:
        if commit and (open_paths := [file.path for file in files if not file.closed]):
            raise InvalidError(f"nothing is staged, because the file {open_paths[0]} is still open")
        if commit:
            _check_shared_files(all_files)
            cache.put([file.name for file in files], [file.path for file in files])
            is_uploaded = True
    finally:
        for file in [] if is_uploaded else files:
            file.discard()


class GuardedCacheFile(cached.LocalTempFile):
    """Behaves as the inherited class unless the cache is above a file system of `target_type`."""

    # A pickled file thus needs only fsspec.
    __module__, __qualname__ = cached.__name__, "LocalTempFile"

    target_type: type[Any]
    _guard: _CacheGuard | None = None

    def __init__(self, fs: Any, *arguments: Any, **options: Any) -> None:
        super().__init__(fs, *arguments, **options)
        target, path = fs, self.path
        while isinstance(target, cached.CachingFileSystem | DirFileSystem):
            target, path = target.fs, target._join(path) if isinstance(target, DirFileSystem) else path
        if not isinstance(target, self.target_type):
            return
        # A cache that lacks the transaction's value has downloaded the staged one. The mode "w" has emptied the file.
        writers = [] if "w" in self.mode else target._list_pending_writers([path])
        if writers and writers[-1].loc != os.fstat(self.fh.fileno()).st_size:
            super().discard()
            raise InvalidError(f"{path} cannot be changed, because the cache lacks the value that this transaction has written")
        self.fn: str = GuardedPath(self.fn)
        self._guard = _CacheGuard(target, path, self.fh)
        if (pending := find_transaction(target)) is not None:
            pending.cached_paths.append(Path(self.fn))
        if isinstance(fs, cached.SimpleCacheFileSystem) and fs._intrans:
            if "r" in self.mode:  # The cache defers such a file, but fsspec does not add it.
                fs.transaction.files.append(self)
            fs.transaction.complete = functools.partial(_complete_cache_transaction, fs.transaction)

    @property
    def name(self) -> str:
        return str(self.fn)

    @property
    def is_discarded(self) -> bool:
        return self._guard is not None and self._guard.is_discarded

    def _close_after(self, close_guard: Callable[[_CacheGuard], None]) -> None:
        try:
            if self._guard is not None:
                close_guard(self._guard)
        finally:
            super().close()

    def close(self) -> None:
        self._close_after(_CacheGuard.close)

    def flush(self) -> None:
        self.fh.flush()
        if self._guard is not None and self._guard.is_flushed_by_closed_archive():
            self.close()

    def __exit__(self, *details: Any) -> None:
        self._close_after(lambda guard: guard.__exit__(*details))

    def _dealloc_warn(self, wrapper: object) -> None:
        (self._guard or self.fh)._dealloc_warn(wrapper)

    def commit(self) -> None:
        if self._guard is None:
            super().commit()
        elif not self.is_discarded:
            try:
                self.fs.put([self.name], [self.path], **self.kwargs)
            except BaseException:
                self.discard()
                raise

    def discard(self) -> None:
        if self._guard is None:
            super().discard()
        else:
            self._guard.discard()
            self.fh.close()

    def __reduce__(self) -> Any:
        if self._guard is not None and not self.is_discarded:  # The copy continues the file.
            self._guard.closed, self._guard, self.fn = True, None, self.name
        return super().__reduce__()


def guard_cached_writes(target_type: type) -> None:
    GuardedCacheFile.target_type = target_type
    cached.LocalTempFile = GuardedCacheFile
