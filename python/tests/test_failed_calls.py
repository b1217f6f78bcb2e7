"""A call that fails changes no key, also if the program handles its exception."""

import errno
import tempfile
from typing import NoReturn

import bkv
import duckdb
import pytest
from bkv.filesystem import BkvFileSystem
from conftest import run_program

pytestmark = pytest.mark.usefixtures("recwarn")


@pytest.fixture
def files(repository: bkv.Repository) -> BkvFileSystem:
    return BkvFileSystem(repository=repository.path)


def test_failed_duckdb_copy_keeps_an_earlier_file_of_its_transaction(files: BkvFileSystem) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    with files.transaction:
        database.execute("copy (select 1 as gain) to 'bkv://:d/a' (format csv)")
        with pytest.raises(duckdb.Error, match="failed"):
            database.execute("copy (select if(range < 9000, range, error('failed')) from range(9999)) to 'bkv://:d/a' (format csv)")
    assert files.cat(":d/a") == b"gain\n1\n"


@pytest.mark.parametrize("removes_twice", [False, True])
def test_only_the_second_removal_of_an_open_file_discards_an_earlier_one(files: BkvFileSystem, removes_twice: bool) -> None:
    with files.transaction:
        files.pipe(":a", b"earlier")
        with files.open(":a", "wb"):
            pytest.raises(OSError, files.rm, ":a").match("keeps its earlier value")
            if removes_twice:
                files.rm(":a")
    assert files.cat([":a"], on_error="omit") == ({} if removes_twice else {":a": b"earlier"})


def test_pipe_with_an_option_stages_all_keys_or_none(files: BkvFileSystem) -> None:
    files.pipe(":b", b"old")
    with pytest.raises(FileExistsError):
        files.pipe({":a": b"1", ":b": b"2"}, mode="create")
    assert files.find(":") == [":b"]
    files.pipe({":a": b"1", ":c": b""}, mode="create")
    assert files.cat(":*") == {":a": b"1", ":b": b"old", ":c": b""}


def test_pipe_with_an_option_keeps_no_descriptor_for_each_key(repository: bkv.Repository) -> None:
    pytest.importorskip("resource")
    code = "import fsspec, resource; resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))\n"
    result = run_program(repository, code + "fsspec.filesystem('bkv').pipe({f':{n}': b'x' for n in range(100)}, mode='create')")
    assert (result.returncode, len(repository.list_entries())) == (0, 100), result.stderr


@pytest.mark.parametrize("is_handled_in_block", [False, True])
def test_file_whose_temporary_file_cannot_be_created_is_not_staged(
    files: BkvFileSystem, monkeypatch: pytest.MonkeyPatch, is_handled_in_block: bool
) -> None:
    def refuse_creation() -> NoReturn:
        raise OSError(errno.EMFILE, "Too many open files")

    files.pipe(":a", b"old")
    with files.transaction, pytest.raises(OSError), files.open(":a", "w") as file:
        with monkeypatch.context() as patch:
            patch.setattr(tempfile, "TemporaryFile", refuse_creation)
            failure = pytest.raises(OSError, file.write, "x" * (6 << 20))
        if not is_handled_in_block:
            raise failure.value
    assert files.cat(":a") == b"old"


def test_pipe_with_an_option_normalizes_its_paths(files: BkvFileSystem) -> None:
    pytest.raises(FileExistsError, files.pipe, {":a": b"1", "bkv://:/a": b"2"}, mode="create")
    assert files.find(":") == []
    files.pipe({":a.gz/": b"1"}, compression="infer")
    assert files.cat(":a.gz").startswith(b"\x1f\x8b")
