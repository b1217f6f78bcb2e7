"""Reports the writes that were discarded where no exception reaches the program, such as in a finalizer.

The next request to the repository raises DiscardedWriteError. If there is none, a pool's task fails, or the exit status is 1.
"""

import atexit
import contextlib
import ctypes
import functools
import gc
import os
import sys
import traceback
import weakref
from collections.abc import Callable
from types import FrameType
from typing import Any, NoReturn

from .clones import find_clone_root
from .errors import DiscardedWriteError

_EXIT_STATUS = 1
_EXIT_MESSAGE = f"bkv: the exit status is {_EXIT_STATUS}, because a write was discarded"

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
    if (multiprocessing := sys.modules.get("multiprocessing")) is not None and multiprocessing.parent_process() is not None:
        _wrap_result_encoder(multiprocessing.reduction.ForkingPickler)


def _list_open_paths() -> list[str]:
    writers = [reference() for reference in _writers_by_id.valuerefs()]
    return [writer.path for writer in writers if writer is not None and not writer.closed and not writer.is_discarded]


def count_finalizers() -> int:
    """Return the number of finalizers that this thread is running."""
    return sum(frame.f_code.co_name == "__del__" for frame, _ in traceback.walk_stack(sys._getframe()))


def record_discard(directory: str, message: str) -> None:
    _messages_by_directory.setdefault(str(find_clone_root(directory)), []).append(message)


def raise_recorded_discards(directory: str) -> None:
    """Raise the messages of the repository in `directory`, once. A finalizer would ignore the exception, so it leaves them."""
    if (
        _messages_by_directory
        and not count_finalizers()
        and (messages := _messages_by_directory.pop(str(find_clone_root(directory)), None))
    ):
        raise DiscardedWriteError("; ".join(messages))


def _is_result_of_successful_task(sender: FrameType, message: Any) -> bool:
    """Return whether the function of `sender` is a pool's worker that sends `message` for a task without an exception."""
    function = (sender.f_globals.get("__name__"), sender.f_code.co_name)
    if function == ("multiprocessing.pool", "worker"):
        return bool(message[2][0])
    return function == ("concurrent.futures.process", "_sendback_result") and message.exception is None


@functools.cache
def _wrap_result_encoder(pickler: Any) -> None:
    """A pool ignores the exit status of its workers, but fails a task whose result cannot be pickled."""
    encode = pickler.dumps

    def encode_after_check(message: Any, *arguments: Any, **options: Any) -> Any:
        caller = sys._getframe(1)
        if caller.f_globals.get("__name__") == "multiprocessing.queues" and _is_result_of_successful_task(caller.f_back or caller, message):
            if _list_open_paths():
                gc.collect()  # The pool may kill this process before a reference cycle is collected.
            for directory in list(_messages_by_directory):
                raise_recorded_discards(directory)
        return encode(message, *arguments, **options)

    pickler.dumps = staticmethod(encode_after_check)


def _set_exit_status(status: int) -> None:
    """Python ignores SystemExit during its shutdown, and os._exit would lose the buffers of the program's other files."""
    if os.name != "posix":
        sys.stdout.flush()
        os._exit(status)
    library = ctypes.CDLL(None)
    # The C library calls these in reverse order, after the shutdown of the interpreter.
    library.__cxa_atexit(library._exit, ctypes.c_void_p(status), None)
    library.__cxa_atexit(library.fflush, None, None)


def _exit_after_check(exit_immediately: Callable[[int], NoReturn], status: int) -> NoReturn:
    """Replace the status 0 if a write is lost. This takes no lock, since os._exit also ends a process whose threads are blocked."""
    open_paths = _list_open_paths()
    if status == 0 and (open_paths or _messages_by_directory):
        status = _EXIT_STATUS
        lines = [f"bkv: {path} is not staged, because its file was not closed before os._exit\n" for path in open_paths]
        with contextlib.suppress(OSError):
            os.write(2, "".join([*lines, _EXIT_MESSAGE, "\n"]).encode(errors="backslashreplace"))
    exit_immediately(status)


@functools.cache
def _wrap_immediate_exit() -> None:
    """A forked worker ends by os._exit, which runs no callback."""
    os._exit = functools.partial(_exit_after_check, os._exit)


class _ExitCheck:
    """The module atexit releases this object after its last callback, any of which may still close a file."""

    is_enabled = False

    def enable(self) -> None:
        self.is_enabled = True

    def __del__(self) -> None:
        if not self.is_enabled:
            return
        for writer in list(_writers_by_id.values()):
            writer.close()
        if _messages_by_directory:
            _set_exit_status(_EXIT_STATUS)
            print(_EXIT_MESSAGE, file=sys.stderr)


atexit.register(_ExitCheck().enable)
