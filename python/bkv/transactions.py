"""fsspec's transactions, which stage their files together."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from fsspec.transaction import Transaction

from .errors import InvalidError


def stage_writers(filesystem: Any, writers: list[Any]) -> None:
    """Stage the value of each ValueWriter of `writers`, or none."""
    try:
        for writer in writers:
            if not writer.closed:
                raise InvalidError(f"nothing is staged, because the file {writer.path} is still open")
            writer.content.seek(0)
        filesystem.stage_changes((writer.path, writer.content) for writer in writers)
    finally:
        for writer in writers:
            writer.discard()


class PendingFiles:
    """The files of one outermost `with files.transaction`."""

    def __init__(self, filesystem: Any) -> None:
        self.filesystem = filesystem
        self.writers: list[Any] = []
        # The number of writers at the start of each open block.
        self.start_counts: list[int] = []
        self._owner_pid = os.getpid()

    @property
    def is_active(self) -> bool:
        """A forked process never completes its parent's transaction, so its writes are no part of it."""
        return bool(self.start_counts) and self._owner_pid == os.getpid()


_started_transactions: ContextVar[tuple[PendingFiles, ...]] = ContextVar("bkv_transactions", default=())


def find_own_transaction(repository_path: str) -> PendingFiles | None:
    """Return the active transaction that this thread or task has started on the repository."""
    candidates = (pending for pending in _started_transactions.get() if pending.is_active)
    return next((pending for pending in candidates if pending.filesystem.repository.path == repository_path), None)


def find_transaction(filesystem: Any) -> PendingFiles | None:
    """Return that of this thread or task. A worker thread uses the one that was started on `filesystem`, or in which that was created."""
    if (own := find_own_transaction(filesystem.repository.path)) is not None:
        return own
    shared = [pending for pending in list(filesystem.shared_transactions) if pending.is_active]
    if len(shared) > 1:
        raise InvalidError(f"{len(shared)} threads have a transaction on this file system object; create one object for each")
    return shared[0] if shared else None


@contextmanager
def discard_on_failure(filesystem: Any, paths: Any) -> Iterator[None]:
    """Discard the files at `paths` that a failing block has added to the transaction of `filesystem`, if it has one."""
    pending = find_transaction(filesystem)
    writers = [] if pending is None else pending.writers
    start_count = len(writers)
    try:
        yield
    except BaseException:
        names = set(map(filesystem._strip_protocol, paths))
        for writer in writers[start_count:]:
            if writer.path in names:
                writer.discard()
        raise


class StagingTransaction(Transaction):
    """Refers to the PendingFiles of its caller. The inherited class can fail between two files, and forgets them at a nested block."""

    def __init__(self, filesystem: Any) -> None:
        self.fs = filesystem

    @property
    def files(self) -> list[Any]:
        pending = find_transaction(self.fs)
        return [] if pending is None else pending.writers

    def start(self) -> None:
        if (pending := find_own_transaction(self.fs.repository.path)) is None:
            pending = PendingFiles(self.fs)
            _started_transactions.set((*(other for other in _started_transactions.get() if other.is_active), pending))
        self.fs.shared_transactions.add(pending)
        pending.start_counts.append(len(pending.writers))

    def complete(self, commit: bool = True) -> None:
        if (pending := find_transaction(self.fs)) is None:
            return
        start_count = pending.start_counts.pop()
        for writer in [] if commit else pending.writers[start_count:]:
            writer.discard()
        if not pending.is_active:
            writers, pending.writers = [writer for writer in pending.writers if not writer.is_discarded], []
            if writers:
                stage_writers(self.fs, writers)

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        self.complete(commit=exception_type is None)
