"""An fsspec transaction stages all of its changes in order, or none."""

import asyncio
import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import bkv
import duckdb
import fsspec
import pandas
import pytest
from bkv.filesystem import BkvFileSystem


@pytest.fixture
def files(repository: bkv.Repository, monkeypatch: pytest.MonkeyPatch) -> BkvFileSystem:
    monkeypatch.chdir(repository.path)
    return BkvFileSystem()


def read_values(files: BkvFileSystem) -> dict[str, bytes]:
    return {path[1:]: files.cat_file(path) for path in files.find(":")}


def run_block(
    files: BkvFileSystem, generator: random.Random, staged: dict[str, bytes], pending: dict[str, bytes | None], depth: int
) -> None:
    """Run random changes in a transaction that may fail, and add those of a successful one to `pending`."""
    changes = dict(pending)
    with contextlib.suppress(ZeroDivisionError), files.transaction:
        for _ in range(generator.randrange(6)):
            source, key = generator.sample("abcd", 2)
            path, value = generator.choice((":", ":/")) + key, generator.randbytes(4)
            match generator.choice(("pipe", "url", "create", "rm", "copy", "mv", "block")):
                case "pipe":
                    files.pipe({path: value})
                    changes[key] = value
                case "url":
                    with fsspec.open("bkv://" + path, "wb") as file:
                        file.write(value)
                    changes[key] = value
                case "create" if changes.get(key, staged.get(key)) is not None:
                    pytest.raises(FileExistsError, files.open, path, "xb")
                case "create":
                    with files.open(path, "xb") as file:
                        file.write(value)
                    changes[key] = value
                case "rm" if key in staged:
                    files.rm(path)
                    changes[key] = None
                case "copy" | "mv" as method if source in staged and source in changes:
                    pytest.raises(bkv.InvalidError, getattr(files, method), ":" + source, path)
                case "copy" | "mv" as method if source in staged:
                    getattr(files, method)(":" + source, path)
                    changes |= {key: staged[source]} | ({source: None} if method == "mv" else {})
                case "block" if depth < 2:
                    run_block(files, generator, staged, changes, depth + 1)
        assert read_values(files) == staged
        if generator.random() < 0.3:
            raise ZeroDivisionError
        pending.update(changes)


@pytest.mark.parametrize("seed", range(4))
def test_transactions_agree_with_a_model(files: BkvFileSystem, seed: int) -> None:
    generator, staged = random.Random(seed), dict[str, bytes]()
    for _ in range(40):
        pending: dict[str, bytes | None] = {}
        run_block(files, generator, staged, pending, 0)
        staged = {key: value for key, value in (staged | pending).items() if value is not None}
        assert read_values(files) == staged


def test_failed_transaction_discards_the_writes_of_pandas_and_of_its_workers(files: BkvFileSystem) -> None:
    with ThreadPoolExecutor() as workers, pytest.raises(ZeroDivisionError), files.transaction:
        pandas.DataFrame({"gain": [1]}).to_csv("bkv://:pandas.csv")
        workers.submit(files.pipe, ":worker", b"1").result()
        workers.submit(BkvFileSystem().pipe, ":independent", b"2").result()
        if (pid := os.fork()) == 0:
            files.pipe(":child", b"3")
            os._exit(0)
        os.waitpid(pid, 0)
        raise ZeroDivisionError
    assert read_values(files) == {"independent": b"2", "child": b"3"}


def test_tasks_have_separate_transactions(files: BkvFileSystem) -> None:
    async def write_key(key: str) -> None:
        with (own := BkvFileSystem()).transaction:
            own.pipe(":" + key, b"1")
            await asyncio.sleep(0)
            assert key == "kept"

    async def run_tasks() -> None:
        await asyncio.gather(write_key("discarded"), write_key("kept"), return_exceptions=True)

    asyncio.run(run_tasks())
    assert read_values(files) == {"kept": b"1"}


def test_explicit_start_and_end_stage_together(files: BkvFileSystem) -> None:
    files.start_transaction()
    files.pipe(":a", b"1")
    assert not files.exists(":a")
    files.end_transaction()
    files.pipe(":b", b"2")
    assert read_values(files) == {"a": b"1", "b": b"2"}


@pytest.mark.parametrize("directory", [":/runs", ":runs/today"])
@pytest.mark.parametrize("option", ["row_groups_per_file 1", "partition_by (site, day)"])
def test_duckdb_overwrite_deletes_the_earlier_files(files: BkvFileSystem, directory: str, option: str) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    for row_count in (300_000, 1):
        rows = f"select range, range % 2 as site, range % 3 as day from range({row_count})"
        database.sql(f"copy ({rows}) to 'bkv://{directory}' (format parquet, {option}, overwrite)")
        assert database.sql(f"select count(*) from 'bkv://{directory}/**/*.parquet'").fetchall() == [(row_count,)]


def test_key_that_looks_like_a_joined_path_is_itself(files: BkvFileSystem) -> None:
    files.pipe({":runs/a": b"1", ":runs/:runs/a": b"2"})
    files.rm(":runs/:runs/a")
    assert read_values(files) == {"runs/a": b"1"}
