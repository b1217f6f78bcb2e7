import contextlib
import gc
import gzip
import io
import os
import pickle
import random
import tempfile
import threading
import warnings
import zipfile
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any, Literal

import bkv
import duckdb
import fsspec
import pandas
import pyarrow.parquet
import pytest
from bkv.filesystem import BkvFileSystem
from conftest import commit_values, expect_failure
from fsspec.implementations.zip import ZipFileSystem

pytestmark = pytest.mark.usefixtures("recwarn")  # No filter hides the warnings of discarded files.

Opener = Callable[[BkvFileSystem, str, str | None], Any]

OPENERS: dict[str, Opener] = {
    "method": lambda files, mode, compression: files.open(":a", mode, compression=compression),
    "function": lambda files, mode, compression: fsspec.open("bkv://:a", mode, compression=compression, **files.storage_options),
}
each_opener = pytest.mark.parametrize("opener", OPENERS.values(), ids=OPENERS.keys())
each_mode = pytest.mark.parametrize("mode", ["wb", "w"])
each_compression = pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz", "zip"])


def fails_behind_a_cache(message: str, raises: type[BaseException] = AssertionError) -> pytest.MarkDecorator:
    return expect_failure(message, "a cache calls the file system only to upload a file", raises)


class Unprintable:
    def __str__(self) -> str:
        raise ZeroDivisionError

    def __reduce__(self) -> str:
        raise ZeroDivisionError


@pytest.fixture
def files(repository: bkv.Repository) -> BkvFileSystem:
    commit_values(repository, {"a": b"complete", "d/a": b"complete"})
    return BkvFileSystem(repository=repository.path)


def expect_nothing_staged(files: BkvFileSystem) -> None:
    gc.collect()
    sizes = {change.key: change.new_size for change in files.repository.diff("HEAD", bkv.STAGED)}
    assert not sizes, f"the staged sizes are {sizes}"


def expect_reported_discard(files: BkvFileSystem, path: str) -> None:
    gc.collect()
    with pytest.raises(bkv.DiscardedWriteError, match=f"{path} is not staged"):
        files.exists(path)


@each_opener
@each_mode
@each_compression
def test_only_a_block_without_an_exception_is_staged(files: BkvFileSystem, opener: Opener, mode: str, compression: str | None) -> None:
    content = b"new" if mode == "wb" else "new"
    with pytest.raises(KeyboardInterrupt), opener(files, mode, compression) as file:
        file.write(content)
        raise KeyboardInterrupt
    del file
    expect_nothing_staged(files)
    with opener(files, mode, compression) as file:
        file.write(content)
    assert files.open(":a", compression=compression).read() == b"new"


@each_opener
@each_mode
@each_compression
def test_unclosed_file_is_not_staged(files: BkvFileSystem, opener: Opener, mode: str, compression: str | None) -> None:
    with pytest.warns(RuntimeWarning, match="not staged"):
        opener(files, mode, compression).__enter__().write(b"part" if mode == "wb" else "part")
        gc.collect()
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)


@pytest.mark.parametrize("action", ["ignore", "error", "default"])
def test_no_filter_hides_a_discarded_file(files: BkvFileSystem, action: Literal["ignore", "error", "default"]) -> None:
    with warnings.catch_warnings(record=True) as shown:
        warnings.simplefilter(action)
        for _ in range(2):
            files.open(":a", "w").write("unclosed")
    assert sum(":a is not staged" in str(warning.message) for warning in shown) == 2
    expect_reported_discard(files, ":a")


def test_unclosed_file_in_a_reference_cycle_is_not_staged(files: BkvFileSystem) -> None:
    cycle: list[Any] = [io.BufferedWriter(files.open(":a", "wb"))]
    cycle.append(cycle)
    cycle[0].write(b"buffered")
    del cycle
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)


@pytest.mark.parametrize("thread_count", [1, 4])
@pytest.mark.parametrize("option", ["partition_by lab", "per_thread_output"])
def test_unclosed_files_of_a_failed_duckdb_copy_are_not_staged(files: BkvFileSystem, option: str, thread_count: int) -> None:
    database = duckdb.connect(config={"threads": thread_count})
    database.register_filesystem(files)
    query = "select if(range < 1900000, range, error('failed')) as gain, range % 2 as lab from range(2000000)"
    with pytest.raises(duckdb.Error, match="failed"):
        database.execute(f"copy ({query}) to 'bkv://:runs' (format csv, {option})")
    database.close()
    with contextlib.suppress(bkv.DiscardedWriteError):
        files.exists(":runs")
    expect_nothing_staged(files)


@expect_failure(":b is not staged", "the finalizer of a text wrapper ends a gzip stream as its method close does", bkv.DiscardedWriteError)
def test_closed_compressor_stages_its_unclosed_file(files: BkvFileSystem) -> None:
    with gzip.open(files.open(":b", "wb"), "wt") as stream:
        stream.write("complete")
    del stream
    assert files.exists(":b")


@each_opener
def test_file_of_an_exception_handler_is_staged(files: BkvFileSystem, opener: Opener) -> None:
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with opener(files, "w", None) as file:
            with contextlib.suppress(KeyError):
                raise KeyError from None
            file.write("report")
    assert files.cat(":a") == b"report"


@pytest.mark.parametrize(
    ("method", "options"),
    [("to_csv", {}), ("to_csv", {"compression": "gzip"}), ("to_csv", {"compression": "zip"}), ("to_pickle", {})],
)
def test_failed_pandas_write_is_not_staged(files: BkvFileSystem, method: str, options: dict[str, str]) -> None:
    with pytest.raises(ZeroDivisionError):
        getattr(pandas.DataFrame({"gain": [1, Unprintable()]}), method)("bkv://:a", storage_options=files.storage_options, **options)
    expect_nothing_staged(files)


def test_failed_parquet_write_is_not_staged(files: BkvFileSystem) -> None:
    with pytest.raises(pyarrow.ArrowException):
        pandas.DataFrame({"gain": [{}]}).to_parquet("bkv://:a", storage_options=files.storage_options)
    table = pyarrow.table({"gain": [1]})
    pyarrow.parquet.ParquetWriter(":a", table.schema, filesystem=files).write_table(table)
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)
    table.to_pandas().to_parquet("bkv://:a", storage_options=files.storage_options)
    assert pyarrow.parquet.read_table(":a", filesystem=files)["gain"].to_pylist() == [1]


@pytest.mark.parametrize("key", ["d/a", "d/new", "/a"])
@pytest.mark.parametrize("file_format", ["csv", "parquet"])
@pytest.mark.parametrize("compression", ["uncompressed", "gzip", "zstd"])
def test_failed_duckdb_copy_is_not_staged(files: BkvFileSystem, key: str, file_format: str, compression: str) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    statement = "copy (select if(range < {}, range, error('failed')) from range(300000)) to 'bkv://:{}' (format {}, compression {})"
    with pytest.raises(duckdb.Error, match="failed"):
        database.execute(statement.format(290_000, key, file_format, compression))
    database.execute("select 1")
    expect_nothing_staged(files)
    database.execute(statement.format(300_000, key, file_format, compression))
    option = f", compression='{compression}'" if file_format == "csv" else ""
    assert database.sql(f"select count(*) from read_{file_format}('bkv://:{key}'{option})").fetchone() == (300_000,)


def test_file_whose_temporary_copy_is_incomplete_is_not_staged(files: BkvFileSystem, monkeypatch: pytest.MonkeyPatch) -> None:
    file = files.open(":a", "wb")
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(tempfile, "TemporaryFile", lambda: open(os.devnull, "rb"))
        file.write(bytes(file.blocksize))
    with pytest.raises(OSError, match="not staged"):
        file.close()
    expect_nothing_staged(files)


def test_transaction_stages_its_complete_files_together(files: BkvFileSystem) -> None:
    with pytest.raises(bkv.InvalidError), files.transaction:
        files.pipe(":a", b"new")
        files.pipe(":" + "k" * 100_000, b"key is too long")
    with pytest.raises(bkv.InvalidError, match="still open"), files.transaction:
        files.pipe(":a", b"new")
        files.open(":b", "wb").write(b"part")
    expect_nothing_staged(files)
    with files.transaction:
        with contextlib.suppress(ZeroDivisionError), files.open(":a", "w") as file:
            file.write("part")
            raise ZeroDivisionError
        with files.open(":b.gz", "wb", compression="infer") as file:
            file.write(b"new")
        expect_nothing_staged(files)
    assert (files.cat(":a"), gzip.decompress(files.cat(":b.gz"))) == (b"complete", b"new")


def test_failed_write_of_several_keys_stages_none(files: BkvFileSystem, tmp_path: Path) -> None:
    with pytest.raises(PermissionError):
        files.pipe({":a": b"new", "main:b": b"new"})
    with pytest.raises(FileNotFoundError):
        files.copy([":a", ":missing"], [":b", ":c"])
    paths = [tmp_path / "1", tmp_path / "2"]
    for second_content, change_file, error in [(b"2", lambda: paths[1].write_bytes(b""), bkv.Error), (b"", paths[1].unlink, OSError)]:
        paths[0].write_bytes(bytes(1 << 20))
        paths[1].write_bytes(second_content)
        callback = fsspec.Callback()
        callback.relative_update = change_file
        with pytest.raises(error):
            files.put(paths, [":b", ":c"], callback=callback)
    expect_nothing_staged(files)


@pytest.mark.parametrize("codec", ["gzip", "zstd"])
def test_unclosed_compressed_file_is_staged_only_if_it_is_complete(files: BkvFileSystem, codec: str) -> None:
    def write_stream(content: bytes) -> None:
        files.open(":b", "wb").writelines([content[:10], content[10:]])

    generator = random.Random(1)
    for size in (0, 100, 1000, 300_000):
        with pyarrow.CompressedOutputStream(output := pyarrow.BufferOutputStream(), codec) as stream:
            stream.write(generator.randbytes(size) + bytes(size))
        content = output.getvalue().to_pybytes()
        for length in {4, 5, len(content) - 1, *(generator.randrange(len(content)) for _ in range(20))}:
            write_stream(content[:length])
        expect_reported_discard(files, ":b")
        expect_nothing_staged(files)
        write_stream(content)
        assert files.cat(":b") == content
        files.rm(":b")


def test_closed_zip_file_system_is_staged(files: BkvFileSystem) -> None:
    for is_closed in (False, True):
        archive = ZipFileSystem("bkv://:b.zip", "w", target_options=files.storage_options, skip_instance_cache=True)
        archive.pipe("gain", b"1")
        if is_closed:
            archive.close()
        del archive
        gc.collect()
        if not is_closed:
            expect_reported_discard(files, ":b.zip")
        assert files.exists(":b.zip") == is_closed


@pytest.mark.parametrize("cache", ["", pytest.param("simplecache::", marks=fails_behind_a_cache(":b.zip is not staged by close"))])
def test_zip_file_system_is_staged_by_its_close_and_not_again(files: BkvFileSystem, cache: str) -> None:
    options = {"bkv": files.storage_options} if cache else files.storage_options
    archive = ZipFileSystem(cache + "bkv://:b.zip", "w", target_options=options, skip_instance_cache=True)
    archive.pipe("gain", b"1")
    assert not files.exists(":b.zip")
    archive.close()
    assert files.exists(":b.zip"), ":b.zip is not staged by close"
    assert ZipFileSystem(files.open(":b.zip")).cat("gain") == b"1"
    files.pipe(":b.zip", b"later")
    del archive
    gc.collect()
    assert files.cat(":b.zip") == b"later"


@pytest.mark.parametrize("member_count", [0, 20])
def test_zip_file_system_is_staged_whole_if_its_directory_fills_a_block(
    files: BkvFileSystem, monkeypatch: pytest.MonkeyPatch, member_count: int
) -> None:
    monkeypatch.setattr(fsspec.spec.AbstractBufferedFile, "DEFAULT_BLOCK_SIZE", 100)
    archive = ZipFileSystem("bkv://:b.zip", "w", target_options=files.storage_options, skip_instance_cache=True)
    archive.pipe({str(index): b"1" for index in range(member_count)})
    archive.close()
    assert len(zipfile.ZipFile(files.open(":b.zip")).namelist()) == member_count


def test_open_archive_that_ends_in_another_fails_its_transaction(files: BkvFileSystem) -> None:
    zipfile.ZipFile(member := io.BytesIO(), "w").close()
    with pytest.raises(bkv.InvalidError, match="still open"), files.transaction:
        (archive := zipfile.ZipFile(files.open(":b.zip", "wb"), "w")).writestr("inner.zip", member.getvalue())
    pytest.raises(ValueError, archive.close)
    expect_nothing_staged(files)


def test_zip_file_system_leaves_the_file_of_a_block_to_that(files: BkvFileSystem) -> None:
    with pytest.raises(ZeroDivisionError), files.open(":b.zip", "wb") as file:
        (archive := ZipFileSystem(file, "w", skip_instance_cache=True)).pipe("gain", b"1")
        archive.close()
        raise ZeroDivisionError
    expect_nothing_staged(files)


def test_finalizer_within_a_request_fails_instead_of_waiting(files: BkvFileSystem, tmp_path: Path) -> None:
    (tmp_path / "source").write_bytes(b"new")
    unclosed_files = [files.open(":load.sql", "wb")]
    unclosed_files[0].write(b"complete")
    callback = fsspec.Callback()
    callback.relative_update = unclosed_files.clear
    files.put(tmp_path / "source", ":b", callback=callback)
    expect_reported_discard(files, ":load.sql")
    assert files.cat(":b") == b"new"


@pytest.mark.parametrize("content", [b"new and longer", b"n"])
def test_put_stages_the_whole_of_a_file_that_replaces_another(files: BkvFileSystem, tmp_path: Path, content: bytes) -> None:
    paths, reports = [tmp_path / "1", tmp_path / "2"], []
    for path in paths:
        path.write_bytes(b"old")

    def replace_second_file() -> None:
        (tmp_path / "next").write_bytes(content)
        reports.append((tmp_path / "next").replace(paths[1]))

    callback = fsspec.Callback()
    callback.relative_update = replace_second_file
    files.put(paths, [":b", ":c"], callback=callback)
    assert (files.cat([":b", ":c"]), len(reports)) == ({":b": b"old", ":c": content}, 2)


def test_transaction_whose_temporary_file_has_failed_changes_nothing(files: BkvFileSystem, monkeypatch: pytest.MonkeyPatch) -> None:
    class FullFile(io.BytesIO):
        def write(self, data: Any) -> int:
            raise OSError("no space left")

        def truncate(self, size: int | None = None) -> int:
            self.seek((size or 0) - 1)
            return super().write(b"\0")

    monkeypatch.setattr(bkv.repository, "_MAX_TRANSACTION_MEMORY", 10)
    monkeypatch.setattr(tempfile, "TemporaryFile", lambda **options: FullFile())
    with pytest.raises(OSError, match="nothing is changed"), files.repository.transaction(None) as transaction:
        transaction.put("a", b"small")
        pytest.raises(OSError, transaction.put, "b", b"above the limit")
    expect_nothing_staged(files)


def test_duckdb_export_has_its_scripts(files: BkvFileSystem) -> None:
    source, destination = duckdb.connect(), duckdb.connect()
    for database in (source, destination):
        database.register_filesystem(files)
    source.execute("create table gains as select 7 as gain; export database 'bkv://:export'")
    assert destination.execute("import database 'bkv://:export'; select * from gains").fetchall() == [(7,)]


def test_file_of_a_finalizer_is_staged_if_that_closes_it(files: BkvFileSystem) -> None:
    class Report:
        def __del__(self) -> None:
            files.pipe(":closed", b"report")
            files.open(":unclosed", "wb").write(b"part")

    Report()
    expect_reported_discard(files, ":unclosed")
    assert (files.cat(":closed"), files.exists(":unclosed")) == (b"report", False)


def test_failed_put_keeps_the_write_of_another_thread(files: BkvFileSystem, tmp_path: Path) -> None:
    def write_and_fail(increment: int = 1) -> None:
        thread = threading.Thread(target=files.pipe, args=(":other", b"new"))
        thread.start()
        thread.join()
        raise ZeroDivisionError

    (tmp_path / "source").write_bytes(b"new")
    callback = fsspec.Callback()
    callback.relative_update = write_and_fail
    with pytest.raises(ZeroDivisionError):
        files.put(tmp_path / "source", ":a", callback=callback, mode="overwrite")
    assert files.cat([":a", ":other"]) == {":a": b"complete", ":other": b"new"}


def test_put_with_an_option_keeps_no_descriptor_for_each_file(files: BkvFileSystem, tmp_path: Path) -> None:
    (tmp_path / "source").write_bytes(b"new")
    keys, descriptor_counts = [f":{index}" for index in range(50)], []
    callback = fsspec.Callback()
    callback.relative_update = lambda increment=1: descriptor_counts.append(len(os.listdir("/dev/fd")))
    files.put([tmp_path / "source"] * len(keys), keys, callback=callback, compression="gzip")
    assert max(descriptor_counts) - min(descriptor_counts) < 10
    assert [gzip.decompress(value) for value in files.cat(keys).values()] == [b"new"] * len(keys)


@each_opener
@each_mode
def test_exit_within_a_block_warns(files: BkvFileSystem, opener: Opener, mode: str) -> None:
    with pytest.warns(RuntimeWarning, match="not staged"), pytest.raises(bkv.DiscardedWriteError), opener(files, mode, None):
        raise SystemExit(0)
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)


@pytest.mark.skipif(not os.path.exists("/proc/version"), reason="needs the file system /proc")
def test_put_reads_a_file_whose_size_is_unknown(files: BkvFileSystem) -> None:
    files.put("/proc/version", ":a")
    assert files.cat(":a") == Path("/proc/version").read_bytes()


@expect_failure("sizes are {'runs/lab=", "DuckDB completes the streams after its failure, and does not remove the files of partitions")
def test_failed_partitioned_duckdb_copy_is_not_staged(files: BkvFileSystem) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    query = "select if(range < 1900000, range, error('failed')) as gain, range % 2 as lab from range(2000000)"
    with pytest.raises(duckdb.Error, match="failed"):
        database.execute(f"copy ({query}) to 'bkv://:runs' (format csv, compression gzip, partition_by lab)")
    database.close()
    expect_nothing_staged(files)


class UnprintableCell:
    def __str__(self) -> str:
        raise ZeroDivisionError


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize("writer", ["binary", "compressed text", "open_files", "method", "pandas"])
def test_failed_write_through_a_cache_is_not_staged(files: BkvFileSystem, tmp_path: Path, protocol: str, writer: str) -> None:
    url, options = f"{protocol}::bkv://:a", {"bkv": files.storage_options, protocol: {"cache_storage": str(tmp_path / "cache")}}
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        if writer == "pandas":
            pandas.DataFrame({"gain": [1, UnprintableCell()]}).to_csv(url, storage_options=options)
        elif writer == "open_files":
            stack.enter_context(fsspec.open_files([url], "wb", **options))[0].write(b"part")
        elif writer == "method":
            stack.enter_context(fsspec.url_to_fs(url, **options)[0].open(":a", "wb")).write(b"part")
        else:
            mode, compression, data = ("wb", None, b"part") if writer == "binary" else ("w", "gzip", "part")
            stack.enter_context(fsspec.open(url, mode, compression=compression, **options)).write(data)
        raise ZeroDivisionError
    expect_nothing_staged(files)
    assert not list((tmp_path / "cache").iterdir())


def test_exception_handler_writes_through_a_cache(files: BkvFileSystem) -> None:
    def write_report(key: str) -> None:
        with fsspec.open(f"simplecache::bkv://:{key}", "wb", bkv=files.storage_options) as file:
            file.write(b"report")
        unmanaged = fsspec.open(f"simplecache::bkv://:{key}-closed", "wb", bkv=files.storage_options)
        unmanaged.open().write(b"report")
        unmanaged.close()

    try:
        with contextlib.ExitStack() as stack:
            stack.callback(write_report, "callback")
            raise ZeroDivisionError
    except ZeroDivisionError:
        write_report("handler")
    assert files.cat([":callback", ":callback-closed", ":handler", ":handler-closed"]) == dict.fromkeys(
        [":callback", ":callback-closed", ":handler", ":handler-closed"], b"report"
    )


@fails_behind_a_cache("sizes are {'a': 4}")
def test_failed_write_through_a_cache_without_a_block_is_not_staged(files: BkvFileSystem) -> None:
    with (
        pytest.raises(ZeroDivisionError),
        contextlib.closing(fsspec.open("simplecache::bkv://:a", "wb", bkv=files.storage_options)) as opened,
    ):
        opened.open().write(b"part")
        raise ZeroDivisionError
    expect_nothing_staged(files)


@expect_failure("sizes are {'a'", "the destructor of pyarrow's compressor calls close, and has no Python frame")
def test_unclosed_pyarrow_compressor_is_not_staged(files: BkvFileSystem) -> None:
    pyarrow.CompressedOutputStream(pyarrow.PythonFile(files.open(":a", "wb"), mode="w"), "gzip").write(b"part")
    expect_nothing_staged(files)


@pytest.mark.parametrize("codec", ["gzip", "zstd"])
def test_failure_between_whole_members_is_not_staged(files: BkvFileSystem, codec: str) -> None:
    with contextlib.suppress(ZeroDivisionError):
        files.open(":a", "wb").writelines(pyarrow.compress(bytes(1 // divisor), codec, asbytes=True) for divisor in (1, 0))
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)


@pytest.mark.parametrize("compression", ["gzip", "zstd"])
@pytest.mark.parametrize("row_count", [0, 1])
def test_small_compressed_duckdb_copy_is_staged(files: BkvFileSystem, compression: str, row_count: int) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    database.execute(f"copy (from range({row_count})) to 'bkv://:d/b' (format csv, header false, compression {compression})")
    assert pyarrow.CompressedInputStream(pyarrow.BufferReader(files.cat(":d/b")), compression).read() == b"0\n" * row_count


def test_failed_duckdb_copy_without_a_temporary_file_keeps_the_key(files: BkvFileSystem) -> None:
    database = duckdb.connect()
    database.register_filesystem(files)
    with pytest.raises(duckdb.Error, match="failed"):
        database.execute("copy (select if(range < 9000, range, error('failed')) from range(9999)) to 'bkv://:d/a' (use_tmp_file false)")
    expect_nothing_staged(files)


def test_removal_of_a_key_that_is_being_overwritten_needs_a_second_call(files: BkvFileSystem) -> None:
    with files.open(":a", "wb") as file:
        file.write(b"new")
        with pytest.raises(OSError, match="call rm again"):
            files.rm(":a")
        expect_nothing_staged(files)
        files.rm(":a")
    assert not files.exists(":a")


@pytest.mark.parametrize("protocol", ["file", "bkv"])
def test_removed_open_file_stays_absent(files: BkvFileSystem, tmp_path: Path, protocol: str) -> None:
    filesystem, path = (files, ":b") if protocol == "bkv" else (fsspec.filesystem("file"), str(tmp_path / "b"))
    with filesystem.open(path, "wb") as file:
        file.write(b"new")
        assert filesystem.isfile(path)
        filesystem.rm(path)
    assert not filesystem.exists(path)


@pytest.fixture(params=["simplecache", "filecache"])
def cache(files: BkvFileSystem, tmp_path: Path, request: pytest.FixtureRequest) -> Any:
    return fsspec.filesystem(request.param, fs=files, cache_storage=str(tmp_path / "cache"))


@each_mode
@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz"])
@fails_behind_a_cache("DID NOT RAISE.*DiscardedWriteError", pytest.fail.Exception)
def test_file_that_a_cache_leaves_unclosed_is_reported(files: BkvFileSystem, cache: Any, mode: str, compression: str) -> None:
    with cache.open(":a", mode, compression=compression) as file:
        file.write(b"new" if mode == "wb" else "new")
    del file
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)
    assert cache.cat(":a") == b"complete"


@fails_behind_a_cache("sizes are {'a': 4}")
def test_failed_text_of_a_cache_is_not_staged(files: BkvFileSystem, cache: Any) -> None:
    with pytest.raises(ZeroDivisionError), cache.open(":a", "w") as file:
        file.write("part")
        raise ZeroDivisionError
    expect_nothing_staged(files)


@fails_behind_a_cache("DID NOT RAISE.*DiscardedWriteError", pytest.fail.Exception)
def test_unclosed_text_of_a_cache_is_reported(files: BkvFileSystem, cache: Any) -> None:
    cache.open(":a", "w").write("unclosed")
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)


def test_complete_writes_through_a_cache_are_staged(files: BkvFileSystem, cache: Any) -> None:
    with cache.open(":a", "w") as file:
        file.write("new")
    assert files.cat(":a") == b"new"
    table = pyarrow.table({"gain": [1]})
    table.to_pandas().to_parquet("simplecache::bkv://:a", storage_options={"bkv": files.storage_options})
    assert pyarrow.parquet.read_table(":a", filesystem=files) == table


@fails_behind_a_cache("sizes are {'a'")
def test_failed_parquet_write_through_a_cache_is_not_staged(files: BkvFileSystem, cache: Any) -> None:
    table = pyarrow.table({"gain": [1]})
    with pytest.raises(ZeroDivisionError), pyarrow.parquet.ParquetWriter(":a", table.schema, filesystem=cache) as writer:
        writer.write_table(table)
        raise ZeroDivisionError
    expect_nothing_staged(files)


@pytest.mark.parametrize("wrap_file", [io.TextIOWrapper, lambda file: pyarrow.PythonFile(file, "w")], ids=["text", "pyarrow"])
@fails_behind_a_cache("sizes are {'a': 4}")
def test_file_of_a_cache_that_an_inner_layer_closes_after_a_failure_is_not_staged(files: BkvFileSystem, wrap_file: Any) -> None:
    with pytest.raises(ZeroDivisionError), fsspec.open("simplecache::bkv://:a", "wb", bkv=files.storage_options) as file, wrap_file(file):
        file.write(b"part")
        raise ZeroDivisionError
    expect_nothing_staged(files)


@fails_behind_a_cache("DID NOT RAISE.*DiscardedWriteError", pytest.fail.Exception)
def test_file_of_a_cache_in_an_abandoned_generator_is_not_staged(files: BkvFileSystem) -> None:
    def write_value() -> Generator[int, None, None]:
        with fsspec.open("simplecache::bkv://:a", "wb", bkv=files.storage_options) as file:
            yield file.write(b"part")

    next(generator := write_value())
    pytest.raises(bkv.DiscardedWriteError, generator.close)
    expect_reported_discard(files, ":a")
    expect_nothing_staged(files)


def test_cache_keeps_its_appends_pickled_files_and_transactions(files: BkvFileSystem) -> None:
    cache = fsspec.filesystem("simplecache", fs=files)
    with cache.open(":a", "ab") as file:
        file.write(b"ly")
    with pickle.loads(pickle.dumps(cache.open(":b", "wb"))) as file:
        file.write(b"pickled")
    with cache.transaction:
        cache.pipe(":c", b"kept")
    with pytest.raises(ZeroDivisionError), cache.transaction:
        cache.pipe(":e", b"failed")
        raise ZeroDivisionError
    gc.collect()
    assert files.cat(":?") == {":a": b"completely", ":b": b"pickled", ":c": b"kept"}


@pytest.mark.parametrize(
    ("cache", "is_transaction_of_cache"),
    [
        ("filecache", False),
        pytest.param("filecache", True, marks=fails_behind_a_cache("sizes are {'a': 6}")),
        pytest.param("simplecache", False, marks=fails_behind_a_cache("b'failed' == b'complete'")),
        pytest.param("simplecache", True, marks=fails_behind_a_cache("b'failed' == b'complete'")),
    ],
    indirect=["cache"],
)
def test_cache_keeps_no_write_of_a_failed_transaction(files: BkvFileSystem, cache: Any, is_transaction_of_cache: bool) -> None:
    owner = cache if is_transaction_of_cache else files
    with pytest.raises(ZeroDivisionError), owner.transaction:
        with cache.open(":a", "wb") as file:
            file.write(b"failed")
        raise ZeroDivisionError
    expect_nothing_staged(files)
    assert cache.cat(":a") == b"complete"
    with owner.transaction:
        with cache.open(":a", "wb") as file:
            file.write(b"new")
        expect_nothing_staged(files)
    assert files.cat(":a") == b"new"


@pytest.mark.parametrize("is_transaction_of_cache", [False, True])
def test_transaction_defers_the_writes_of_simplecache(files: BkvFileSystem, is_transaction_of_cache: bool) -> None:
    cache = fsspec.filesystem("simplecache", fs=files)
    with (cache if is_transaction_of_cache else files).transaction:
        with cache.open(":a", "wb") as file:
            file.write(b"new")
        expect_nothing_staged(files)
    assert files.cat(":a") == b"new"


@fails_behind_a_cache("sizes are {'f': 4}")
def test_transaction_of_a_cache_omits_its_failed_file(files: BkvFileSystem) -> None:
    cache = fsspec.filesystem("simplecache", fs=files)
    with cache.transaction, contextlib.suppress(ZeroDivisionError), cache.open(":f", "wb") as file:
        file.write(b"part")
        raise ZeroDivisionError
    expect_nothing_staged(files)


@pytest.mark.parametrize(
    "is_transaction_of_cache",
    [
        pytest.param(False, marks=fails_behind_a_cache("b'complete2' ==")),
        pytest.param(True, marks=fails_behind_a_cache("b'complete1failed2' ==")),
    ],
)
def test_failed_append_through_a_cache_keeps_the_other_appends(files: BkvFileSystem, is_transaction_of_cache: bool) -> None:
    cache = fsspec.filesystem("simplecache", fs=files)
    try:
        with (cache if is_transaction_of_cache else files).transaction:
            for data in (b"1", b"failed", b"2"):
                with contextlib.suppress(ZeroDivisionError), cache.open(":a", "ab") as file:
                    file.write(data)
                    if data == b"failed":
                        raise ZeroDivisionError
    except bkv.InvalidError:  # A refusal loses nothing silently.
        expect_nothing_staged(files)
    else:
        assert files.cat(":a") == b"complete12"


def test_transaction_of_a_cache_stages_a_value_that_it_has_read_back(files: BkvFileSystem, cache: Any) -> None:
    with cache.transaction:
        with cache.open(":a", "wb") as file:
            file.write(b"new")
        assert cache.cat(":a") == b"new"
    assert files.cat(":a") == b"new"


@fails_behind_a_cache("b'complete' == b'Complete'")
def test_transaction_of_a_cache_stages_an_update(files: BkvFileSystem) -> None:
    cache = fsspec.filesystem("simplecache", fs=files)
    with cache.transaction, cache.open(":a", "r+b") as file:
        file.write(b"C")
    assert files.cat(":a") == b"Complete"


def test_cache_writes_through_a_directory_file_system(files: BkvFileSystem) -> None:
    cache = fsspec.filesystem("simplecache", fs=fsspec.filesystem("dir", path=":d", fs=files))
    with cache.open("a", "wb") as file:
        file.write(b"new")
    assert files.cat(":d/a") == b"new"


@fails_behind_a_cache("DID NOT RAISE.*InvalidError", pytest.fail.Exception)
def test_open_file_fails_the_transaction_of_a_cache(files: BkvFileSystem) -> None:
    cache = fsspec.filesystem("simplecache", fs=files)
    with pytest.raises(bkv.InvalidError, match="still open"), cache.transaction:
        cache.open(":a", "wb").write(b"part")
    expect_nothing_staged(files)
    with cache.open(":a", "wb") as file:
        file.write(b"new")
    assert files.cat(":a") == b"new"


@pytest.mark.parametrize("has_failure", [False, pytest.param(True, marks=fails_behind_a_cache("{'k1': b''} == {}"))])
def test_open_files_of_a_cache_that_an_inner_layer_closes(files: BkvFileSystem, has_failure: bool) -> None:
    with (
        contextlib.suppress(ZeroDivisionError),
        fsspec.open_files("simplecache::bkv://:k*", "wb", num=2, bkv=files.storage_options) as group,
    ):
        group[0].write(b"0")
        with io.TextIOWrapper(group[1]) as text:
            text.write(str(1 // (not has_failure)))
    assert files.repository.read_many(key[1:] for key in files.glob(":k*")) == ({} if has_failure else {"k0": b"0", "k1": b"1"})


def test_cache_of_another_file_system_is_not_guarded(tmp_path: Path) -> None:
    cache = fsspec.filesystem("simplecache", target_protocol="file")
    with pytest.raises(ZeroDivisionError), cache.open(str(tmp_path / "a"), "w") as file:
        file.write("part")
        raise ZeroDivisionError
    assert (tmp_path / "a").read_text() == "part"
