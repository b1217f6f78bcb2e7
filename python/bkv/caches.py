"""Applies the rules of ValueWriter to the local files through which `simplecache::` and `filecache::` write.

A cache calls nothing at `open`, uploads also after a failure, and drops an unclosed file. So its class of files is replaced.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any

from fsspec.implementations import cached
from fsspec.implementations.dirfs import DirFileSystem

from .writer import ValueWriter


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


class GuardedCacheFile(cached.LocalTempFile):
    """Behaves as the inherited class unless the cache is above a file system of `target_type`."""

    target_type: type
    _guard: _CacheGuard | None = None

    def __init__(self, fs: Any, *arguments: Any, **options: Any) -> None:
        super().__init__(fs, *arguments, **options)
        target = fs
        while isinstance(target, cached.CachingFileSystem | DirFileSystem):
            target = target.fs
        # The files of `open_files` get the target itself, and are uploaded before they are closed.
        if isinstance(fs, cached.CachingFileSystem) and isinstance(target, self.target_type):
            self._guard = _CacheGuard(target, self.path, self.fh)

    def _release_guard(self) -> None:
        if self._guard is not None and not self._guard.is_discarded:
            self._guard.closed, self._guard = True, None

    def _close_after(self, close_guard: Callable[[_CacheGuard], None]) -> None:
        try:
            if self._guard is not None:
                close_guard(self._guard)
        finally:
            if self._guard is not None and self._guard.is_discarded:
                self.autocommit = False
                if self.fs._intrans and self in self.fs.transaction.files:
                    self.fs.transaction.files.remove(self)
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

    def discard(self) -> None:
        self._release_guard()
        if self._guard is None:
            super().discard()

    def __reduce__(self) -> Any:
        self._release_guard()  # The copy continues the file.
        return super().__reduce__()


def guard_cached_writes(target_type: type) -> None:
    GuardedCacheFile.target_type = target_type
    cached.LocalTempFile = GuardedCacheFile
