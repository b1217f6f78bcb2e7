"""Reports the writes that were discarded where no exception reaches the program, such as in a finalizer.

The next request to the repository raises DiscardedWriteError. If there is none, the process exits with status 1.
"""

import atexit
import ctypes
import functools
import io
import os
import sys
import traceback
import weakref
from typing import Any, NoReturn

from .errors import DiscardedWriteError

_EXIT_STATUS = 1

# Finalizers run at any time and in any thread, so these are used only by atomic operations, without a lock.
_messages_by_directory: dict[str, list[str]] = {}
_writers_by_id: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
"""The files that this process has opened for writing. A forked process does not report those of its parent."""

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_messages_by_directory.clear)
    os.register_at_fork(after_in_child=_writers_by_id.clear)


def register_writer(writer: Any) -> None:
    _writers_by_id[id(writer)] = writer
    _wrap_immediate_exit()


def count_finalizers() -> int:
    """Return the number of finalizers that this thread is running."""
    return sum(frame.f_code.co_name == "__del__" for frame, _ in traceback.walk_stack(sys._getframe()))


def record_discard(directory: str, message: str) -> None:
    _messages_by_directory.setdefault(os.path.realpath(directory), []).append(message)


def raise_recorded_discards(directory: str) -> None:
    """Raise the messages of the repository in `directory`, once. A finalizer would ignore the exception, so it leaves them."""
    if _messages_by_directory and not count_finalizers() and (messages := _messages_by_directory.pop(os.path.realpath(directory), None)):
        raise DiscardedWriteError("; ".join(messages))


def _set_exit_status(status: int) -> None:
    """Python ignores SystemExit during its shutdown, and os._exit would lose the buffers of the program's other files."""
    if os.name != "posix":
        sys.stdout.flush()
        os._exit(status)
    library = ctypes.CDLL(None)
    # The C library calls these in reverse order, after the shutdown of the interpreter.
    library.__cxa_atexit(library._exit, ctypes.c_void_p(status), None)
    library.__cxa_atexit(library.fflush, None, None)


def _close_writers_at_exit() -> bool:
    """Return whether a discard is unreported."""
    for writer in list(_writers_by_id.values()):
        writer.close_at_exit()
    if _messages_by_directory:
        print(f"bkv: the exit status is {_EXIT_STATUS}, because a write was discarded", file=sys.stderr, flush=True)
    return bool(_messages_by_directory)


@functools.cache
def _wrap_immediate_exit() -> None:
    """A forked worker ends by os._exit, which runs no callback."""
    exit_immediately = os._exit

    def exit_after_check(status: int) -> NoReturn:
        try:
            status = _EXIT_STATUS if _close_writers_at_exit() else status
        except BaseException:
            status = _EXIT_STATUS
        exit_immediately(status)

    os._exit = exit_after_check


def _release_global_files() -> None:
    """The shutdown of the interpreter would finalize the files of the main module in any order, and too late for a request."""
    variables = vars(sys.modules["__main__"])
    for name in [name for name, value in variables.items() if isinstance(value, io.IOBase)]:
        if any(not writer.closed for writer in _writers_by_id.values()):
            del variables[name]


class _ExitCheck:
    """The module atexit releases this object after its last callback, any of which may still close a file."""

    is_enabled = False

    def enable(self) -> None:
        self.is_enabled = True

    def __del__(self) -> None:
        if not self.is_enabled:
            return
        _release_global_files()
        if _close_writers_at_exit():
            _set_exit_status(_EXIT_STATUS)


atexit.register(_ExitCheck().enable)
