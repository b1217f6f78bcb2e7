"""fsspec's transactions, which stage their files together."""

import os
import weakref
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from fsspec.transaction import Transaction

from .clones import find_clone_root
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
    """The files of one block. At its end they join `parent` if that is still active, and are staged otherwise."""

    def __init__(self, filesystem: Any, parent: "PendingFiles | None", is_block: bool) -> None:
        self.filesystem, self.parent, self.is_block = filesystem, parent, is_block
        self.writers: list[Any] = []
        self._owner_pid: int | None = os.getpid()

    @property
    def is_active(self) -> bool:
        """A forked process never completes its parent's transaction, so its writes are no part of it."""
        return self._owner_pid == os.getpid()

    def list_writers(self) -> list[Any]:
        """Return those of the enclosing blocks too."""
        return (self.parent.list_writers() if self.parent else []) + self.writers

    def complete(self, commit: bool, stays_active: bool = False) -> None:
        writers, self.writers = self.writers, []
        writers = [writer for writer in writers if not writer.is_discarded]
        if not stays_active:
            self._owner_pid = None
        if not commit:
            for writer in writers:
                writer.discard()
        elif self.parent is not None and self.parent.is_active:
            self.parent.writers.extend(writers)
        elif writers:
            stage_writers(self.filesystem, writers)


_started_transactions: ContextVar[tuple[PendingFiles, ...]] = ContextVar("bkv_transactions", default=())


def find_own_transaction(repository_path: str) -> PendingFiles | None:
    """Return the innermost active transaction of this thread or task on the repository."""
    for pending in reversed(_started_transactions.get()):
        path = pending.filesystem.repository.path
        if pending.is_active and (path == repository_path or find_clone_root(path) == find_clone_root(repository_path)):
            return pending
    return None


def find_transaction(filesystem: Any) -> PendingFiles | None:
    """Return that of this thread or task. A worker thread uses the one that was started on `filesystem`, or in which that was created."""
    if (own := find_own_transaction(filesystem.repository.path)) is not None:
        return own
    shared = [pending for pending in list(filesystem.shared_transactions) if pending.is_active]
    shared = [pending for pending in shared if not any(other.parent is pending for other in shared)]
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


def start_pending_files(filesystem: Any, is_block: bool) -> PendingFiles:
    """Only `with` blocks are nested, since they are sure to end. As in fsspec, `start_transaction` discards one that it has left open."""
    outer = find_own_transaction(filesystem.repository.path)
    if outer is not None and not outer.is_block and not is_block and outer.filesystem is filesystem:
        outer.complete(commit=False)
        outer = None
    elif outer is not None and not outer.is_block:
        raise InvalidError("start_transaction has begun a transaction; first call end_transaction() or transaction.complete(commit=False)")
    elif outer is not None and not is_block:
        raise InvalidError("start_transaction cannot be nested in a transaction; use `with files.transaction`")
    pending = PendingFiles(filesystem, outer, is_block)
    _started_transactions.set((*(other for other in _started_transactions.get() if other.is_active), pending))
    filesystem.shared_transactions.add(pending)
    return pending


class StagingTransaction(Transaction):
    """The inherited class can fail between two files, forgets them at a nested block, and mixes those of two threads."""

    def __init__(self, filesystem: Any) -> None:
        self.fs = filesystem
        self._started: weakref.WeakSet[PendingFiles] = weakref.WeakSet()

    @property
    def files(self) -> list[Any]:
        pending = find_transaction(self.fs)
        return [] if pending is None else pending.writers

    def _find_started(self) -> PendingFiles | None:
        """Return the innermost active transaction that this thread or task has started through this object."""
        return next((pending for pending in reversed(_started_transactions.get()) if pending.is_active and pending in self._started), None)

    def start(self) -> None:
        self._started.add(start_pending_files(self.fs, is_block=False))

    def _find_current(self) -> PendingFiles | None:
        return self._find_started() or find_transaction(self.fs)

    def complete(self, commit: bool = True) -> None:
        """A block goes on, so that its exit does not end the enclosing one."""
        if (pending := self._find_current()) is not None:
            pending.complete(commit, stays_active=pending.is_block)

    def __enter__(self) -> "StagingTransaction":
        """Only `with files.start_transaction()` continues a transaction. The object `files.transaction` also serves other callers."""
        if (pending := self._find_started()) is None or pending.is_block or self is self.fs._transaction:
            self._started.add(start_pending_files(self.fs, is_block=True))
        else:
            pending.is_block = True
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        if (pending := self._find_current()) is not None:
            pending.complete(commit=exception_type is None)
