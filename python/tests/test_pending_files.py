"""Calls that must see a file which is open, or which waits for the end of its transaction."""

import asyncio
import contextlib

import bkv
import pytest
from bkv.filesystem import BkvFileSystem
from conftest import expect_failure


@pytest.fixture
def files(repository: bkv.Repository) -> BkvFileSystem:
    return BkvFileSystem(repository=repository.path)


@pytest.mark.parametrize("has_value", [False, True])
def test_removal_of_a_list_discards_an_open_file(files: BkvFileSystem, has_value: bool) -> None:
    files.pipe({":a": b"old", ":b": b"old"} if has_value else {":b": b"old"})
    with files.open(":a", "wb") as file:
        file.write(b"part")
        files.rm([":a", ":b"])
    assert files.find(":") == []


def test_touch_without_truncation_keeps_a_file_of_its_transaction(files: BkvFileSystem) -> None:
    with files.transaction:
        files.pipe(":a", b"new")
        with contextlib.suppress(NotImplementedError):
            files.touch(":a", truncate=False)
    assert files.cat(":a") == b"new"


def test_exclusive_creation_sees_a_file_of_its_transaction(files: BkvFileSystem) -> None:
    with files.transaction:
        files.pipe(":a", b"first")
        pytest.raises(FileExistsError, files.pipe, ":a", b"second", mode="create")
        pytest.raises(FileExistsError, files.open, ":a", "xb")
    assert files.cat(":a") == b"first"


@expect_failure(r"\[':a'\] == \[\]", "the thread that closes the file sees no exception")
def test_failed_write_that_another_thread_closes_is_not_staged(files: BkvFileSystem) -> None:
    async def write_value() -> None:
        file = files.open(":a", "wb")
        try:
            file.write(b"part")
            raise EOFError
        finally:
            await asyncio.to_thread(file.close)

    pytest.raises(EOFError, asyncio.run, write_value())
    assert files.find(":") == []


def test_exclusive_creation_parses_no_path_of_another_key(files: BkvFileSystem, monkeypatch: pytest.MonkeyPatch) -> None:
    parsed_paths: list[str] = []
    parse_path = files._parse_path

    def record_path(path: str) -> tuple[str, str]:
        parsed_paths.append(path)
        return parse_path(path)

    with files.transaction:
        files.pipe({f":{index}": b"x" for index in range(100)})
        monkeypatch.setattr(files, "_parse_path", record_path)
        files.pipe(":a", b"new", mode="create")
        assert set(parsed_paths) == {":a"}
