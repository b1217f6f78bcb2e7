"""An fsspec transaction stages all of its files or none, and no later change is overridden by them."""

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
