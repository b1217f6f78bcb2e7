"""An fsspec transaction stages all of its files or none, and no later change is overridden by them."""

import asyncio
import contextlib
import os
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bkv
import duckdb
import fsspec
import pandas
import pyarrow.dataset
import pytest
from bkv.filesystem import BkvFileSystem
from conftest import expect_failure, run_bkv


@pytest.fixture
def files(repository: bkv.Repository, monkeypatch: pytest.MonkeyPatch) -> BkvFileSystem:
    monkeypatch.chdir(repository.path)
    return BkvFileSystem()


def read_values(files: BkvFileSystem) -> dict[str, bytes]:
    return {path[1:]: files.cat_file(path) for path in files.find(":")}


def run_block(files: BkvFileSystem, generator: random.Random, staged: dict[str, bytes], blocks: list[dict[str, bytes]]) -> None:
    """Run random changes in a transaction that may fail. `blocks` has the files of each open one, and first the staged values."""
    blocks = [*blocks, {}]

    def apply_change(key: str, value: bytes | None) -> None:
        for block in blocks:
            block.pop(key, None)
        if value is not None:
            staged[key] = value

    with contextlib.suppress(ZeroDivisionError), files.transaction:
        for _ in range(generator.randrange(6)):
            source, key = generator.sample(("a", "b", "runs/c", "runs/d"), 2)
            path, value = generator.choice((":", ":/")) + key, generator.randbytes(4)
            match generator.choice(("pipe", "url", "failed pipe", "rm", "rm directory", "copy", "mv", "block")):
                case "pipe":
                    files.pipe({path: value})
                    blocks[-1][key] = value
                case "url":
                    with fsspec.open("bkv://" + path, "wb") as file:
                        file.write(value)
                    blocks[-1][key] = value
                case "failed pipe":
                    pytest.raises(PermissionError, files.pipe, {path: value, "main:a": value})
                case "rm" if key in staged:
                    files.rm(path)
                    apply_change(key, None)
                case "rm directory" if files.isdir(":runs"):
                    files.rm(":runs", recursive=True)
                    apply_change("runs/c", None)
                    apply_change("runs/d", None)
                case "copy" | "mv" as method if source in staged and any(source in block for block in blocks[1:]):
                    pytest.raises(bkv.InvalidError, getattr(files, method), ":" + source, path)
                case "copy" | "mv" as method if source in staged:
                    getattr(files, method)(":" + source, path)
                    apply_change(key, staged[source])
                    if method == "mv":
                        apply_change(source, None)
                case "block" if len(blocks) < 4:
                    run_block(files, generator, staged, blocks)
        assert read_values(files) == staged
        if generator.random() < 0.3:
            raise ZeroDivisionError
        blocks[-2].update(blocks[-1])


@pytest.mark.parametrize("seed", range(4))
def test_transactions_agree_with_a_model(files: BkvFileSystem, seed: int) -> None:
    generator, staged = random.Random(seed), dict[str, bytes]()
    for _ in range(40):
        run_block(files, generator, staged, [staged])
        assert read_values(files) == staged


@pytest.mark.parametrize("has_failure", [False, True])
def test_dataset_that_pyarrow_writes_in_its_threads_is_part_of_the_transaction(files: BkvFileSystem, has_failure: bool) -> None:
    for gain in (1, 2):
        with contextlib.suppress(ZeroDivisionError), files.transaction:
            if gain == 2 and not has_failure:
                files.rm(":runs", recursive=True)
            frame = pandas.DataFrame({"site": [1, 2], "gain": gain})
            frame.to_parquet("bkv://:runs", partition_cols=["site"], basename_template="part-{i}.parquet")
            if gain == 2 and has_failure:
                raise ZeroDivisionError
    assert list(pandas.read_parquet("bkv://:runs")["gain"]) == [1 if has_failure else 2] * 2


def test_threads_have_separate_transactions_on_one_object(files: BkvFileSystem) -> None:
    with ThreadPoolExecutor(1) as other, ThreadPoolExecutor(1) as worker:
        with pytest.raises(ZeroDivisionError), files.transaction:
            files.pipe(":discarded", b"1")
            other.submit(files.start_transaction).result()
            other.submit(files.pipe, ":kept", b"2").result()
            pytest.raises(bkv.InvalidError, worker.submit(files.pipe, ":ambiguous", b"3").result)
            raise ZeroDivisionError
        other.submit(files.end_transaction).result()
    assert read_values(files) == {"kept": b"2"}


def test_failed_transaction_discards_the_writes_of_pandas_and_of_its_workers(files: BkvFileSystem) -> None:
    independent = BkvFileSystem()
    with ThreadPoolExecutor() as workers, pytest.raises(ZeroDivisionError), files.transaction:
        pandas.DataFrame({"gain": [1]}).to_csv("bkv://:pandas.csv")
        workers.submit(files.pipe, ":worker", b"1").result()
        workers.submit(independent.pipe, ":independent", b"2").result()
        if (pid := os.fork()) == 0:
            files.pipe(":child", b"3")
            os._exit(0)
        os.waitpid(pid, 0)
        raise ZeroDivisionError
    assert read_values(files) == {"independent": b"2", "child": b"3"}


def test_file_of_a_worker_is_staged_if_the_transaction_ends_during_open(files: BkvFileSystem, monkeypatch: pytest.MonkeyPatch) -> None:
    def open_after_transaction(*arguments: Any, **options: Any) -> Any:
        owner.submit(files.end_transaction).result()
        return BkvFileSystem._open(files, *arguments, **options)

    with ThreadPoolExecutor(1) as owner, monkeypatch.context() as patch:
        owner.submit(files.start_transaction).result()
        patch.setattr(files, "_open", open_after_transaction)
        files.pipe(":a", b"1")
    assert read_values(files) == {"a": b"1"}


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


def test_abandoned_start_and_a_block_on_a_started_transaction_hold_no_later_write(files: BkvFileSystem) -> None:
    files.start_transaction()
    files.pipe(":abandoned", b"1")
    with files.start_transaction():
        files.pipe(":block", b"2")
    files.pipe(":plain", b"3")
    assert read_values(files) == {"block": b"2", "plain": b"3"}


def test_explicit_start_is_not_nested(files: BkvFileSystem) -> None:
    for create_block in (lambda: files.transaction, files.start_transaction):
        with pytest.raises(ZeroDivisionError), create_block():
            files.pipe(":outer", b"1")
            pytest.raises(bkv.InvalidError, files.start_transaction)
            with files.transaction:
                files.pipe(":inner", b"1")
            raise ZeroDivisionError
    for start in (files.start_transaction, files.transaction.start):
        start()
        pytest.raises(bkv.InvalidError, files.transaction.__enter__)
        pytest.raises(bkv.InvalidError, BkvFileSystem().start_transaction)
        files.pipe(":discarded", b"1")
        files.transaction.complete(commit=False)
    files.pipe(":plain", b"1")
    assert read_values(files) == {"plain": b"1"}


@pytest.mark.parametrize("commit", [False, True])
def test_explicit_end_in_a_nested_block_leaves_the_outer_block_open(files: BkvFileSystem, commit: bool) -> None:
    with files.transaction:
        files.pipe(":outer", b"1")
        with files.transaction:
            files.pipe(":inner", b"1")
            files.transaction.complete(commit)
        files.pipe(":last", b"1")
        assert not read_values(files)
    assert set(read_values(files)) == {"outer", "last"} | ({"inner"} if commit else set())


def test_tasks_inside_a_block_fail_alone_also_after_its_end(files: BkvFileSystem) -> None:
    async def write_key(key: str, step_count: int) -> None:
        with files.transaction:
            files.pipe(":" + key, b"1")
            for _ in range(step_count):
                await asyncio.sleep(0)
            assert key.startswith("kept")

    async def run_tasks() -> None:
        with files.transaction:
            files.pipe(":kept outer", b"1")
            late_tasks = [asyncio.create_task(write_key(key, 100)) for key in ("kept late", "failed late")]
            await asyncio.gather(write_key("failed", 1), write_key("kept", 2), return_exceptions=True)
            assert not read_values(files)
        await asyncio.gather(*late_tasks, return_exceptions=True)

    asyncio.run(run_tasks())
    assert set(read_values(files)) == {"kept outer", "kept", "kept late"}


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


@pytest.mark.parametrize("failing_thread", [0, 1])
def test_threads_share_one_transaction_object(files: BkvFileSystem, failing_thread: int) -> None:
    transaction = files.transaction
    with ThreadPoolExecutor(1) as first, ThreadPoolExecutor(1) as second:
        for index, thread in enumerate((first, second)):
            thread.submit(transaction.__enter__).result()
            thread.submit(files.pipe, f":{index}", b"1").result()
        for index, thread in enumerate((first, second)):
            thread.submit(transaction.__exit__, ZeroDivisionError if index == failing_thread else None).result()
    assert read_values(files) == {str(1 - failing_thread): b"1"}


SELECTED_KEYS = ["a.csv", "d/a.csv", "d/b.txt", "d/c[1].csv", "d/c1.csv", "d/e/a.csv", "d/e/f/a.csv"]


@pytest.mark.parametrize("path", [":d/*.csv", ":/d/?.*", ":**/a.csv", ":d/**", ":d/c[1].csv", ":d/[ab].csv", ":d", ":*", ":d/a.csv", ":"])
@pytest.mark.parametrize("maxdepth", [None, 1, 2])
def test_rm_selects_the_files_of_a_transaction_like_staged_keys(files: BkvFileSystem, path: str, maxdepth: int | None) -> None:
    values = {":" + key: b"1" for key in SELECTED_KEYS}
    files.pipe(values)
    files.rm(path, recursive=True, maxdepth=maxdepth)
    expected = read_values(files)
    for staged_keys in ([], SELECTED_KEYS[1::2]):
        files.stage_changes((":" + key, b"0" if key in staged_keys else None) for key in SELECTED_KEYS)
        with files.transaction:
            files.pipe(values)
            files.rm(path, recursive=True, maxdepth=maxdepth)
        assert read_values(files) == expected


def test_glob_removes_the_files_of_a_transaction_and_cannot_copy_them(files: BkvFileSystem) -> None:
    files.pipe(":d/old.csv", b"0")
    with files.transaction:
        files.pipe({":d/new.csv": b"1", ":d/new.txt": b"1", ":d/e/new.csv": b"1", ":f": b"1"})
        pytest.raises(bkv.InvalidError, files.copy, ":d/*.csv", ":e/")
        pytest.raises(bkv.InvalidError, files.mv, ":d/*.csv", ":e/")
        pytest.raises(bkv.InvalidError, files.mv, ":d", ":e", recursive=True)
        files.rm(":d/*.csv")
        files.rm_file(":f")
        pytest.raises(FileNotFoundError, files.rm, ":d/*.csv")
    assert set(read_values(files)) == {"d/new.txt", "d/e/new.csv"}


def create_duckdb_writer(files: BkvFileSystem, option: str) -> Callable[[int], Any]:
    database = duckdb.connect()
    database.register_filesystem(files)
    query = "copy (select {0} as site, 1 as day, {0} as gain) to 'bkv://:runs' (format parquet, partition_by (site, day), {1})"
    return lambda gain: database.sql(query.format(gain, option))


def create_pyarrow_writer(files: BkvFileSystem, option: str) -> Callable[[int], Any]:
    options = {"filesystem": files, "format": "parquet", "partitioning": ["site"], "existing_data_behavior": option}
    return lambda gain: pyarrow.dataset.write_dataset(
        pyarrow.table({"site": [1], "gain": [gain]}), ":runs", basename_template=f"{gain}-{{i}}.parquet", **options
    )


@pytest.mark.parametrize("is_first_staged", [False, True])
@pytest.mark.parametrize(
    ("create_writer", "option", "expected"),
    [
        (create_duckdb_writer, "overwrite", [3]),
        (create_duckdb_writer, "append", [1, 2, 3]),
        (create_pyarrow_writer, "delete_matching", [3]),
        (create_pyarrow_writer, "overwrite_or_ignore", [1, 2, 3]),
    ],
)
def test_repeated_write_of_a_dataset_in_a_transaction(
    files: BkvFileSystem, create_writer: Any, option: str, expected: list[int], is_first_staged: bool
) -> None:
    write_dataset = create_writer(files, option)
    if is_first_staged:
        write_dataset(1)
    with files.transaction:
        for gain in range(1 + is_first_staged, 4):
            write_dataset(gain)
        assert is_first_staged or not (files.isdir(":runs") or files.ls(":"))
    assert sorted(pandas.read_parquet(files.open(path))["gain"][0] for path in files.find(":")) == expected


@pytest.mark.parametrize("directory", ["lab/notebooks", "link"])
def test_transaction_includes_each_path_of_its_clone(files: BkvFileSystem, tmp_path: Path, directory: str) -> None:
    (tmp_path / "lab/notebooks").mkdir()
    (tmp_path / "link").symlink_to("lab")
    run_bkv(tmp_path / "lab", "init", "inner")
    with pytest.raises(ZeroDivisionError), files.transaction:
        BkvFileSystem(tmp_path / directory).pipe(":discarded", b"1")
        BkvFileSystem("inner").pipe(":kept", b"1")
        raise ZeroDivisionError
    assert (read_values(files), read_values(BkvFileSystem("inner"))) == ({}, {"kept": b"1"})


@expect_failure("gains.csv.* is still open", "DuckDB leaves the file open, and also ends its stream after a failure", bkv.InvalidError)
@pytest.mark.parametrize("suffix", ["gz", "zst"])
def test_compressed_duckdb_copy_is_part_of_the_transaction(files: BkvFileSystem, suffix: str) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    with files.transaction:
        database.sql(f"copy (select 7 as gain) to 'bkv://:/gains.csv.{suffix}'")
        pytest.raises(duckdb.Error, database.sql, f"copy (select error('failed')) to 'bkv://:/failed.csv.{suffix}'")
        assert not read_values(files)
    assert list(read_values(files)) == [f"gains.csv.{suffix}"]
    assert database.sql(f"from 'bkv://:/gains.csv.{suffix}'").fetchall() == [(7,)]


@pytest.mark.parametrize("path", [":run[1]", ":run[1]/a"])
def test_name_with_brackets_that_only_the_transaction_has_is_no_glob(files: BkvFileSystem, path: str) -> None:
    files.pipe(":run1/a", b"other")
    with files.transaction:
        files.pipe(":run[1]/a", b"1")
        files.rm(path, recursive=True)
        pytest.raises(FileNotFoundError, files.rm, path, recursive=True)
    assert read_values(files) == {"run1/a": b"other"}


def test_failed_compressed_duckdb_copy_fails_its_transaction(files: BkvFileSystem) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    query = "select if(range < 500000, range, error('failed')) from range(600000)"
    with pytest.raises(bkv.InvalidError, match="still open"), files.transaction, contextlib.suppress(duckdb.Error):
        database.sql(f"copy ({query}) to 'bkv://:runs' (format csv, per_thread_output, compression gzip)")
    assert not read_values(files)
