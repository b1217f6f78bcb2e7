"""The client of `bkv serve --stdio`, whose protocol is in docs/format/serve.md."""

import contextlib
import json
import os
import subprocess
import tempfile
import threading
import warnings
import weakref
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import IO, Any, cast

from .discards import raise_recorded_discards
from .errors import Error, InvalidError, create_error

_EXIT_TIMEOUT_SECONDS = 5


@dataclass
class Reply:
    """The answer to one request. `pieces` has the bytes of each range, by its index."""

    items: list[Any] = field(default_factory=list)
    pieces: defaultdict[int, list[bytes]] = field(default_factory=lambda: defaultdict(list))
    error: Error | None = None
    warning_messages: list[str] = field(default_factory=list)


def _stop_process(process: subprocess.Popen[bytes], error_output: IO[bytes], owner_pid: int) -> None:
    if os.getpid() == owner_pid:
        # At the end of its input, the program stores its downloads and exits. A kill is safe too: every change is atomic.
        for stream in (process.stdout, process.stdin, error_output):
            with contextlib.suppress(OSError):
                cast(IO[bytes], stream).close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(_EXIT_TIMEOUT_SECONDS)
        process.kill()
        process.wait()


class _Child:
    """One running program. It ends when `stop` is called, or when this object is collected."""

    def __init__(self, directory: str) -> None:
        self.owner_pid = os.getpid()
        self.error_output = tempfile.TemporaryFile()
        try:
            # In a session of its own, the program survives a Ctrl-C that interrupts other Python code.
            self.process = subprocess.Popen(
                ["bkv", "-C", directory, "serve", "--stdio"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=self.error_output,
                start_new_session=True,
            )
        except FileNotFoundError as error:
            self.error_output.close()
            raise Error("the program bkv is not on the PATH") from error
        self.stop = weakref.finalize(self, _stop_process, self.process, self.error_output, self.owner_pid)
        _children.add(self)

    def exchange_messages(self, request_line: bytes, payload: Iterable[bytes]) -> Reply:
        requests, replies = cast(IO[bytes], self.process.stdin), cast(IO[bytes], self.process.stdout)
        with contextlib.suppress(BrokenPipeError):  # The program has ended, and the code below reports why.
            requests.write(request_line)
            requests.writelines(payload)
            requests.flush()
        reply = Reply()
        while (line := replies.readline()).endswith(b"\n"):
            message = json.loads(line)
            if "item" in message:
                reply.items.append(message["item"])
            elif "index" in message:
                reply.pieces[message["index"]].append(replies.read(message["payload_size"]))
            else:
                end = message["end"]
                reply.error = create_error(end["exit_code"], end["error"]) if end["exit_code"] else None
                reply.warning_messages = end.get("warnings", [])
                return reply
        exit_code = self.process.wait()
        self.error_output.seek(0)
        text = self.error_output.read().decode(errors="replace").strip()
        raise create_error(exit_code, text or f"bkv serve has ended with exit code {exit_code}")


_children: weakref.WeakSet[_Child] = weakref.WeakSet()


def _close_inherited_pipes() -> None:
    """A forked process must neither keep the input of its parent's program open, nor flush a part of a request to it."""
    for child in list(_children):
        for stream in (child.process.stdin, child.process.stdout):
            cast(Any, stream).raw.close()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited_pipes)


class Connection:
    """Sends one request at a time, from any thread. It starts the program again after a failure or a fork."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._child: _Child | None = None
        self._locks_by_pid: dict[int, threading.Lock] = {}  # A fork can copy a lock while another thread holds it.
        self._thread_state = threading.local()

    @contextlib.contextmanager
    def _hold_lock(self) -> Iterator[None]:
        """A finalizer, a signal handler or a callback that interrupts a request would wait for its own thread."""
        if getattr(self._thread_state, "requesting_pid", None) == os.getpid():
            raise Error("the repository cannot be used by code that interrupts a call to it, such as a finalizer")
        try:
            self._thread_state.requesting_pid = os.getpid()
            with self._locks_by_pid.setdefault(os.getpid(), threading.Lock()):
                yield
        finally:
            self._thread_state.requesting_pid = None

    def send_request(self, operation: str, payload: Iterable[bytes] = (), *, raises_error: bool = True, **fields: Any) -> Reply:
        """Return the whole reply. `payload` must have `fields["payload_size"]` bytes."""
        raise_recorded_discards(self._directory)
        try:
            request_line = (json.dumps({"operation": operation, **fields}, ensure_ascii=False) + "\n").encode()
        except UnicodeEncodeError as error:
            raise InvalidError(f"an argument is not valid Unicode: {error}") from error
        with self._hold_lock():
            if self._child is None or self._child.owner_pid != os.getpid() or self._child.process.poll() is not None:
                self._child = _Child(self._directory)
            try:
                reply = self._child.exchange_messages(request_line, payload)
            except BaseException:
                # The rest of an interrupted reply would answer the next request.
                self._child.process.kill()
                self._child.stop()
                self._child = None
                raise
        for message in reply.warning_messages:
            warnings.warn(f"bkv: {message}", stacklevel=3)
        if raises_error and reply.error:
            raise reply.error
        return reply

    def close(self) -> None:
        """End the program. A later request starts it again."""
        with self._hold_lock():
            if self._child is not None:
                self._child.stop()
                self._child = None
