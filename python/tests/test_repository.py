import io
import multiprocessing
import os
import random
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import bkv
import pytest
from bkv.connection import Connection
from conftest import commit_values, run_bkv

VALUES = {"empty": b"", 'a b/"é"\n😀': b"\0\n\xff", "large": random.Random(1).randbytes(3 << 20), "-flag": b"x"}


def test_read_many_returns_exact_bytes_at_each_revision(repository: bkv.Repository) -> None:
    first_commit = commit_values(repository, VALUES)
    commit_values(repository, {"empty": b"filled"})
    assert repository.read_many(iter(VALUES), at=first_commit) == VALUES
    assert repository.read("empty") == b"filled"
    assert repository.read_many([]) == {}


def test_bad_input_raises_its_class_and_leaves_the_connection_usable(repository: bkv.Repository, tmp_path: Path) -> None:
    commit_values(repository, {"a": b"1"})
    with pytest.raises(bkv.NotFoundError, match="1 of 2 keys not found at main, first 'b'"):
        repository.read_many(["a", "b"], at="main")
    with pytest.raises(bkv.NotFoundError, match="absent"):
        repository.read("a", at="absent")
    with pytest.raises(TypeError):
        repository.read_many("a")
    for key in ("", "a\0", "\udc80"):
        with pytest.raises(bkv.InvalidError):
            repository.read(key)
    with pytest.raises(bkv.Error, match="repository"):
        bkv.Repository(tmp_path)
    assert repository.read("a") == b"1"


def test_failed_transaction_changes_nothing(repository: bkv.Repository) -> None:
    commit = commit_values(repository, {"a": b"1"})
    with pytest.raises(ZeroDivisionError), repository.transaction("Interrupted") as transaction:
        transaction.put("a", "2")
        raise ZeroDivisionError
    with pytest.raises(bkv.InvalidError), repository.transaction("Invalid key before a large value") as transaction:
        transaction.delete("a")
        transaction.put("", b"")
        transaction.put("large", io.BytesIO(VALUES["large"]))
    assert [entry.key for entry in repository.list_entries()] == ["a"]
    assert repository.read("a") == b"1"
    assert run_bkv(repository.path, "rev-parse", "main") == commit


def test_value_that_ends_before_its_size_is_not_stored(repository: bkv.Repository) -> None:
    request = b'{"operation":"update","payload_size":9,"edits":[{"key":"a","size":9}],"message":"Cut"}\nshort'
    output = subprocess.run(["bkv", "-C", repository.path, "serve", "--stdio"], input=request, stdout=subprocess.PIPE, check=True).stdout
    assert b"ends 4 bytes before its size" in output
    assert repository.list_entries() == []


def test_interrupted_request_does_not_answer_the_next_one(repository: bkv.Repository) -> None:
    def generate_payload() -> Iterator[bytes]:
        yield b"part"
        raise KeyboardInterrupt

    connection = Connection(repository.path)
    with pytest.raises(KeyboardInterrupt):
        connection.send_request("update", generate_payload(), payload_size=9, edits=[{"key": "a", "size": 9}])
    assert connection.send_request("list").items == []
    assert connection._child
    os.kill(connection._child.process.pid, signal.SIGKILL)
    connection._child.process.wait()
    assert connection.send_request("list").items == []
    connection.close()


def test_history_and_diff(repository: bkv.Repository) -> None:
    first_commit = commit_values(repository, {"gain": b"1.0", "other": b""}, "First")
    commit_values(repository, {"other": b"2"})
    with repository.transaction("Delete") as transaction:
        transaction.delete("gain")
    commit_values(repository, {"gain": b""}, "Third")
    versions = repository.read_history("gain")
    assert [(version.message, version.value) for version in versions] == [("Third", b""), ("Delete", None), ("First", b"1.0")]
    assert versions[2].commit == first_commit and versions[2].author == "lab-17" and versions[2].time and versions[2].time.tzinfo
    assert repository.read_history("gain", limit=1) == versions[:1]
    assert repository.diff(first_commit, "main~1") == [bkv.Change("gain", "deleted", 3, 0), bkv.Change("other", "modified", 0, 1)]


def test_merge_reports_a_conflict_and_applies_its_resolution(repository: bkv.Repository, tmp_path: Path) -> None:
    commit_values(repository, {"gain": b"1"})
    run_bkv(repository.path, "switch", "-c", "lab")
    commit_values(repository, {"gain": b"2", "new": b""})
    run_bkv(repository.path, "switch", "main")
    commit_values(repository, {"gain": b"3"})
    with pytest.raises(bkv.ConflictError) as raised:
        repository.merge("lab")
    assert [conflict["key"] for conflict in raised.value.conflicts] == ["gain"]
    resolve_path = tmp_path / "resolve.jsonl"
    resolve_path.write_text('{"key": "gain", "take": "lab"}\n')
    preview = repository.merge("lab", resolve=resolve_path, dry_run=True)
    assert [change.key for change in preview.changes] == ["gain", "new"] and repository.read("gain") == b"3"
    result = repository.merge("lab", resolve=resolve_path)
    assert (result.status, result.commit, repository.read("gain")) == ("merged", preview.commit, b"2")


def test_threads_and_processes_get_their_own_answers(repository: bkv.Repository) -> None:
    values = {f"key{index}": bytes([index]) * index * 999 for index in range(100)}
    commit_values(repository, values)
    with multiprocessing.get_context("fork").Pool(2) as processes:
        assert processes.map(repository.read, values) == list(values.values())
    with ThreadPoolExecutor(8) as threads:
        assert list(threads.map(repository.read, values)) == list(values.values())


def test_threads_that_share_a_transaction_keep_their_own_values(repository: bkv.Repository) -> None:
    class InterruptedSource(io.BytesIO):
        def read(self, size: int | None = -1) -> bytes:
            if self.tell() == 1:
                other.start()
                other.join(0.5)  # It ends only if it does not wait for this value.
            return super().read(1)

    with repository.transaction("Add values") as transaction:
        other = threading.Thread(target=transaction.put, args=("other", b"other"))
        transaction.put("first", InterruptedSource(b"12"))
        other.join()
    assert repository.read_many(["first", "other"]) == {"first": b"12", "other": b"other"}
    pytest.raises(ValueError, transaction.put, "late", b"1")
