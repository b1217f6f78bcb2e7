import contextlib
import json
import multiprocessing
import os
import random
import time
from collections.abc import Callable
from pathlib import Path

import bkv
import pytest
from bkv import filesystem
from conftest import clone_lazily, commit_values, run_bkv

# Ends a test that would otherwise hang.
TIMEOUT_SECONDS = 60


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def count_deleted_packs(pid: int) -> int:
    """Return the number of deleted packs that the process has open, or 0 on a system without /proc."""
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(FileNotFoundError):
            target = os.readlink(descriptor)
            count += "/.bkv/" in target and target.endswith("(deleted)")
    return count


def test_idle_reader_lets_gc_free_its_downloads(repository: bkv.Repository, tmp_path: Path) -> None:
    values = {f"run{index}": random.Random(index).randbytes(1 << 20) for index in range(8)}
    commit_values(repository, values)
    with bkv.Repository(clone_lazily(repository, tmp_path)) as reader:
        assert reader.read_many(values) == values
        assert (child := reader._connection._child)
        wait_until(lambda: json.loads(run_bkv(reader.path, "gc", "--max-size", "4M", "--json"))["size"] <= 4 << 20)
        wait_until(lambda: count_deleted_packs(child.process.pid) == 0)
        assert reader.read_many(values) == values


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_fork_during_a_prefetch_and_a_request_disturbs_neither_process(repository: bkv.Repository) -> None:
    commit_values(repository, {"a": b"1", "b": b"2"})
    files = filesystem.BkvFileSystem(repository.path)
    files.ls("main:")
    assert (child := files.repository._connection._child) and child.process.stdin

    def read_in_child() -> None:
        assert files.cat_file("main:a") == b"1"
        assert child.process.stdin
        child.process.stdin.close()  # As its finalizer does.

    child.process.stdin.write(b'{"operation":')
    with filesystem._prefetchers[repository.path]._lock:
        process = multiprocessing.get_context("fork").Process(target=read_in_child, daemon=True)
        process.start()
    process.join(TIMEOUT_SECONDS)
    assert process.exitcode == 0
    assert len(child.exchange_messages(b'"list"}\n', []).items) == 2


def test_many_ranges_are_split_into_requests(repository: bkv.Repository, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("bkv.repository._MAX_RANGES_PER_REQUEST", 2)
    values = {str(index): bytes([index]) for index in range(5)}
    commit_values(repository, values)
    assert repository.read_many(values) == values
