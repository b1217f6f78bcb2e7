"""Reports the writes that were discarded where no exception reaches the program, such as in a finalizer.

The next request to the repository raises DiscardedWriteError. If there is none, the process exits with status 1.
"""

import atexit
import ctypes
import os
import sys
import traceback
import weakref
from typing import Any

from .errors import DiscardedWriteError

_EXIT_STATUS = 1

# Finalizers run at any time and in any thread, so these are used only by atomic operations, without a lock.
_messages_by_directory: dict[str, list[str]] = {}
writers_by_id: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
"""The files that this process has opened for writing. A forked process does not report those of its parent."""

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_messages_by_directory.clear)
    os.register_at_fork(after_in_child=writers_by_id.clear)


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


class _ExitCheck:
    """The module atexit releases this object after its last callback, any of which may still close a file."""

    is_enabled = False

    def enable(self) -> None:
        self.is_enabled = True

    def __del__(self) -> None:
        if not self.is_enabled:
            return
        for writer in list(writers_by_id.values()):
            writer.close()
        if _messages_by_directory:
            _set_exit_status(_EXIT_STATUS)
            print(f"bkv: the exit status is {_EXIT_STATUS}, because a write was discarded", file=sys.stderr)


atexit.register(_ExitCheck().enable)
