"""fsspec's transactions, which stage their writes, copies and deletions together and in order."""

import os
from contextvars import ContextVar
from dataclasses import dataclass
from typing import IO, Any

from fsspec.transaction import Transaction

from .errors import InvalidError


@dataclass
class PendingChange:
    """A copy, or without `content` a deletion. It has the attributes of a closed ValueWriter."""

    path: str
    content: IO[bytes] | None
    closed: bool = True
    is_discarded: bool = False

    def discard(self) -> None:
        self.is_discarded = True
        if self.content is not None:
            self.content.close()


def stage_pending(filesystem: Any, changes: list[Any]) -> None:
    """Stage all of `changes`, each a ValueWriter or a PendingChange, or none."""
    try:
        for change in changes:
            if not change.closed:
                raise InvalidError(f"nothing is staged, because the file {change.path} is still open")
            if change.content is not None:
                change.content.seek(0)
        filesystem.stage_changes((change.path, change.content) for change in changes)
    finally:
        for change in changes:
            change.discard()


# Those that this thread or task has started. pandas opens a URL through a new file system object, which must join them.
_started_transactions: ContextVar[tuple["StagingTransaction", ...]] = ContextVar("bkv_transactions", default=())


def find_transaction(filesystem: Any) -> "StagingTransaction | None":
    """Return the transaction that is active on `filesystem`, or else one of this thread or task on its repository."""
    for transaction in (filesystem._transaction, *_started_transactions.get()):
        if isinstance(transaction, StagingTransaction) and transaction.is_active:
            if transaction.fs.repository.path == filesystem.repository.path:
                return transaction
    return None


class StagingTransaction(Transaction):
    """The inherited class can fail between two files, and a nested block makes it forget the earlier ones."""

    def __init__(self, filesystem: Any) -> None:
        super().__init__(filesystem)
        self.files: list[Any] = []
        # The number of changes at the start of each open block.
        self._start_counts: list[int] = []
        self._owner_pid = os.getpid()
        # The positions of each key in the first `_indexed_count` of `files`.
        self._indexes_by_key: dict[tuple[str, str], list[int]] = {}
        self._indexed_count = 0

    @property
    def is_active(self) -> bool:
        """A forked process never completes its parent's transaction, so its writes are no part of it."""
        return bool(self._start_counts) and self._owner_pid == os.getpid()

    def find_change(self, path: str) -> Any:
        """Return the last change of `path`, or None."""
        for change in self.files[self._indexed_count :]:
            self._indexes_by_key.setdefault(self.fs._parse_path(change.path), []).append(self._indexed_count)
            self._indexed_count += 1
        changes = (self.files[index] for index in reversed(self._indexes_by_key.get(self.fs._parse_path(path), [])))
        return next((change for change in changes if not change.is_discarded), None)

    def start(self) -> None:
        if not self.is_active:
            self.files, self._start_counts, self._owner_pid = [], [], os.getpid()
            self._indexes_by_key, self._indexed_count = {}, 0
            _started_transactions.set((*_started_transactions.get(), self))
        self._start_counts.append(len(self.files))

    def complete(self, commit: bool = True) -> None:
        start_count = self._start_counts.pop() if self.is_active else 0
        if not commit:
            for change in self.files[start_count:]:
                change.discard()
        if not self.is_active:
            _started_transactions.set(tuple(other for other in _started_transactions.get() if other.is_active))
            changes, self.files = [change for change in self.files if not change.is_discarded], []
            if changes:
                stage_pending(self.fs, changes)

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        self.complete(commit=exception_type is None)
