"""Files that are open for writing. A write that fails stages nothing, however its file comes to be closed."""

import io
import os
import shutil
import sys
import tempfile
import traceback
import warnings
from collections.abc import Callable
from typing import IO, Any

from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.zip import ZipFileSystem
from fsspec.spec import AbstractBufferedFile

from .archives import find_completeness_check
from .discards import count_finalizers, record_discard, register_writer
from .errors import DiscardedWriteError
from .transactions import stage_writers

Compressor = Callable[..., IO[bytes]]

_UNCLOSED_REASON = "its file was not closed before its garbage collection or the exit"


def _list_active_exceptions() -> list[BaseException]:
    """Return the exception that this thread is handling, followed by those during whose handling it was raised."""
    exceptions: list[BaseException] = []
    exception = sys.exc_info()[1]
    while exception is not None and not any(exception is other for other in exceptions):
        exceptions.append(exception)
        exception = exception.__context__
    return exceptions


def _is_normal_termination(exception: BaseException) -> bool:
    """Return whether `exception` ends a program, generator or loop without reporting a failure."""
    if isinstance(exception, SystemExit):
        return exception.code in (None, 0)
    return isinstance(exception, GeneratorExit | StopIteration | StopAsyncIteration)


def _is_in_python_compressor() -> bool:
    return any(frame.f_globals.get("__name__") in ("gzip", "fsspec.compression") for frame, _ in traceback.walk_stack(sys._getframe()))


def _is_closing_own_archive() -> bool:
    """Return whether the caller is `close` of a ZipFileSystem that has opened its file, and would close that only in its finalizer."""
    return any(
        frame.f_code is ZipFileSystem.close.__code__ and isinstance(getattr(frame.f_locals["self"], "of", None), OpenFile)
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def _is_propagated_by_open_files(exception: BaseException) -> bool:
    """Return whether `exception` is leaving a block of `fsspec.open_files`, which closes no further file once a `close` raises."""
    return any(
        frame.f_code is OpenFiles.__exit__.__code__ and any(argument is exception for argument in frame.f_locals.get("args", ()))
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def find_failure_of_cached_write() -> BaseException | None:
    """Return the exception that is leaving a `with` block of fsspec or pandas, if that exit is uploading the files of a cache."""
    is_in_cache = False
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module = frame.f_globals.get("__name__", "")
        is_in_cache = is_in_cache or module == "fsspec.implementations.cached"
        if module.partition(".")[0] not in ("bkv", "fsspec", "pandas"):
            break
        if is_in_cache and frame.f_code.co_name == "__exit__":
            arguments = (*frame.f_locals.values(), *frame.f_locals.get("args", ()))
            exception = sys.exc_info()[1]
            is_failure = exception is not None and not _is_normal_termination(exception)
            return exception if is_failure and any(argument is exception for argument in arguments) else None
    return None


def _compress_file(content: IO[bytes], compressor: Compressor) -> IO[bytes]:
    compressed = tempfile.TemporaryFile()
    # Some compressors close their output, so they get a descriptor of their own.
    with content, open(os.dup(compressed.fileno()), "wb") as output, compressor(output, mode="w") as stream:
        content.seek(0)
        shutil.copyfileobj(content, stream)
    return compressed


class ValueWriter(AbstractBufferedFile):
    """Stages its value when it is closed, or when the fsspec transaction ends.

    Text wrappers, `fsspec.open`, pandas and pyarrow call `close` after a failure too, without passing the exception.
    So `close` discards the value if it runs during an exception or a finalizer that is newer than the file.
    An unclosed file is staged only if `find_completeness_check` shows that its writer has ended it before any failure.
    No discard lets the program continue as after a success: `close` raises, and a finalizer calls `record_discard`.
    """

    def __init__(self, filesystem: Any, path: str, autocommit: bool, compressor: Compressor | None) -> None:
        self.content: IO[bytes] = io.BytesIO()
        self.is_discarded = False
        self._compressor = compressor
        self._earlier_exceptions = _list_active_exceptions()
        self._earlier_finalizer_count = count_finalizers()
        self._write_error: BaseException | None = None
        self._is_complete: Callable[[IO[bytes]], bool] | None = None
        super().__init__(filesystem, path, "wb", autocommit=autocommit)
        self._owner_pid = os.getpid()
        register_writer(self)

    def _upload_chunk(self, final: bool = False) -> bool:
        try:
            if not self.offset:  # After a failure of `_initiate_upload`, fsspec would leave the file closed, as after a success.
                self.content = tempfile.TemporaryFile()
            self.content.write(self.buffer.getbuffer())
            self.content.flush()  # A forked process would write the buffered bytes again.
            if final and self._compressor:
                self.content = _compress_file(self.content, self._compressor)
        except BaseException as error:
            self._write_error = error
            raise
        return True

    def write(self, data: Any) -> int:
        is_start, size = self.loc == 0, int(super().write(data))
        if is_start and size and not self._compressor:
            self._is_complete = find_completeness_check(self.path, memoryview(data).cast("B"))
        # Python's compressors also end their stream in the finalizer of a text wrapper, which cannot be told from a `close`.
        if self._is_complete and (self._find_new_exception() is not None or self._is_in_finalizer() or _is_in_python_compressor()):
            self._is_complete = None
        return size

    def _find_new_exception(self) -> BaseException | None:
        exception = sys.exc_info()[1]
        return None if any(exception is other for other in self._earlier_exceptions) else exception

    def _is_in_finalizer(self) -> bool:
        return count_finalizers() > self._earlier_finalizer_count

    def close(self) -> None:
        if self.is_discarded:
            self.discard()
        if self.closed:
            return
        exception = self._find_new_exception()
        if self._is_in_finalizer():
            self._close_in_finalizer(self._is_complete if exception is None else None)
        elif exception is not None:
            self._discard_during_exception(exception)
            # A wrapper's `__exit__` thus propagates its own exception, and an `except` clause cannot end as a success.
            if not _is_propagated_by_open_files(exception):
                raise exception
        else:
            self._stage_if_complete(lambda content: True)

    def _is_flushed_by_closed_archive(self) -> bool:
        """Only `flush` calls this. The module zipfile flushes only after the last record of an archive, but a long `write` does too."""
        caller = sys._getframe(1).f_back
        is_from_zipfile = caller is not None and caller.f_globals.get("__name__") == "zipfile"
        return is_from_zipfile and _is_closing_own_archive() and self._find_new_exception() is None and not self._is_in_finalizer()

    def _close_in_finalizer(self, is_complete: Callable[[IO[bytes]], bool] | None) -> None:
        try:
            if is_complete and self._stage_if_complete(is_complete):
                return
            reason = _UNCLOSED_REASON
        except Exception as error:
            reason = f"its finalizer has failed: {error}"
        self._discard_and_record(reason)

    def _stage_if_complete(self, is_complete: Callable[[IO[bytes]], bool]) -> bool:
        try:
            if self._write_error:
                raise OSError(f"{self.path} is not staged, because a write to its temporary file has failed") from self._write_error
            super().close()
            self.content.seek(0)
            if not is_complete(self.content):
                return False
            if self.autocommit:
                self.commit()
            return True
        except BaseException:
            self.discard()
            raise

    def commit(self) -> None:
        if not self.is_discarded:
            stage_writers(self.fs, [self])

    def discard(self) -> None:
        self.closed = self.is_discarded = True
        self.content.close()

    def _discard_with_warning(self, reason: str) -> str:
        """Return the message of the warning."""
        self.discard()
        message = f"{self.path} is not staged, because {reason}"
        # This bypasses the filters. Under the action "error", a finalizer would drop the warning.
        warnings.showwarning(RuntimeWarning(f"bkv: {message}"), RuntimeWarning, "bkv", 0)
        return message

    def _discard_and_record(self, reason: str) -> str:
        message = self._discard_with_warning(reason)
        if os.getpid() == self._owner_pid:
            record_discard(self.fs.repository.path, message)
        return message

    def _discard_during_exception(self, exception: BaseException) -> None:
        """Raise DiscardedWriteError if `exception` itself reports no failure."""
        reason = f"its file was closed during the exception {type(exception).__name__}"
        if _is_normal_termination(exception):
            # The finalizer of a generator ignores the error, and so does the end of a thread.
            raise DiscardedWriteError(self._discard_and_record(reason)) from exception
        self._discard_with_warning(reason)

    def flush(self, force: bool = False) -> None:
        if not self.is_discarded:  # A wrapper still flushes after a discard.
            super().flush(force)
            if self._is_flushed_by_closed_archive():
                self.close()

    def _dealloc_warn(self, wrapper: object) -> None:
        """The finalizers of io.TextIOWrapper and io.BufferedWriter, which have no Python frame, call this before `close`."""
        if not self.closed and not self.is_discarded:
            self._discard_and_record(_UNCLOSED_REASON)

    def __exit__(self, exception_type: type[BaseException] | None, exception: BaseException | None, *details: object) -> None:
        if exception is not None and not self.closed and not self.is_discarded:
            self._discard_during_exception(exception)
        elif exception_type:
            self.discard()
        self.close()
