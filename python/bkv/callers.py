"""Tells whether the code that opened a file has met an exception since. journal/python-failed-writes.md has the alternatives."""

import dis
import functools
import gc
import itertools
import sys
import threading
import traceback
from collections.abc import Iterator
from types import CodeType, FrameType
from typing import Any

# These open files for other code, which may be native.
_ADAPTER_PACKAGES = ("bkv", "fsspec", "pyarrow")
_CACHE_MODULE = "fsspec.implementations.cached"
# sys.monitoring reserves 0, 1, 2 and 5 for debuggers, coverage tools, profilers and optimizers.
_TOOL_ID = 4
monitoring: Any = getattr(sys, "monitoring", None)

_FunctionName = tuple[str, str]
_Instruction = tuple[CodeType, int]


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.last_exceptions: dict[_FunctionName, tuple[int, _Instruction]] = {}
        self.is_collecting_cycles = False


_thread_state = _ThreadState()
_sequence_numbers = itertools.count()


def _get_function_name(frame: FrameType) -> _FunctionName:
    """A reference to the frame would keep its file alive. The cells of a notebook have one name."""
    return frame.f_globals.get("__name__") or "", frame.f_code.co_name


def _walk_callers() -> Iterator[FrameType]:
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return (frame for frame in frames if _get_function_name(frame)[0].partition(".")[0] not in _ADAPTER_PACKAGES)


def _find_calling_instruction() -> _Instruction | None:
    return next(((frame.f_code, frame.f_lasti) for frame in _walk_callers()), None)


def _record_exception(code: CodeType, offset: int, *details: object) -> None:
    _thread_state.last_exceptions[_get_function_name(sys._getframe(1))] = next(_sequence_numbers), (code, offset)


def _record_collection_phase(phase: str, details: object) -> None:
    _thread_state.is_collecting_cycles = phase == "start"


@functools.cache
def _start_monitoring() -> bool:
    """Return whether exceptions are recorded, which needs Python 3.12."""
    if not monitoring or monitoring.get_tool(_TOOL_ID) is not None:
        return False
    monitoring.use_tool_id(_TOOL_ID, "bkv")
    monitoring.register_callback(_TOOL_ID, monitoring.events.RAISE, _record_exception)
    monitoring.register_callback(_TOOL_ID, monitoring.events.C_RAISE, _record_exception)
    monitoring.set_events(_TOOL_ID, monitoring.events.RAISE)
    gc.callbacks.append(_record_collection_phase)
    return True


def is_upload_of_failed_block() -> bool:
    """Return whether an fsspec cache makes this call to upload its file, because an exception is leaving a `with` block."""
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe())]
    if not any(frame.f_code.co_name.startswith("commit") and _get_function_name(frame)[0] == _CACHE_MODULE for frame in frames):
        return False
    return any(dis.opname[frame.f_code.co_code[frame.f_lasti]] == "WITH_EXCEPT_START" for frame in frames)


class Callers:
    """The functions that were running in this thread when a file was opened."""

    def __init__(self) -> None:
        self._is_monitored = _start_monitoring()
        self._last_exceptions = _thread_state.last_exceptions
        self._sequence_number = next(_sequence_numbers)
        self._names = set(map(_get_function_name, _walk_callers()))
        self._instruction = _find_calling_instruction()
        self._thread_id = threading.get_ident()
        if self._is_monitored:
            # A failed native function such as pickle.dump releases its arguments before RAISE, but after C_RAISE, which CALL enables.
            for frame in _walk_callers():
                monitoring.set_local_events(_TOOL_ID, frame.f_code, monitoring.events.CALL)

    def _list_failed_instructions(self) -> list[_Instruction]:
        exceptions = filter(None, map(self._last_exceptions.get, self._names))
        return [instruction for sequence_number, instruction in exceptions if sequence_number > self._sequence_number]

    def has_met_exception(self) -> bool:
        """Return whether an exception is known to have reached one of the functions."""
        return bool(self._list_failed_instructions())

    def has_opening_call_failed(self) -> bool:
        return self._instruction in self._list_failed_instructions()

    def is_opening_call_running(self) -> bool:
        """Return whether the file still belongs to a library call such as DuckDB's, which raises only after it has dropped the file."""
        instruction = _find_calling_instruction()
        return self._instruction in (None, instruction) or instruction is None and self._thread_id != threading.get_ident()

    def has_dropped_file_normally(self) -> bool:
        """Return whether the finalizer that is running stands for the end of a `with` block without an exception.

        The collector of reference cycles can finalize a file before the wrapper that buffers its last bytes.
        """
        return (
            self._is_monitored
            and self._thread_id == threading.get_ident()
            and not (self.has_met_exception() or self.is_opening_call_running() or _thread_state.is_collecting_cycles)
        )
