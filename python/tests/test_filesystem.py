import io
import random
import shutil
from pathlib import Path
from typing import Any

import bkv
import duckdb
import fsspec
import pandas
import pyarrow.parquet
import pytest
from bkv.connection import Connection
from bkv.filesystem import BkvFileSystem
from conftest import clone_lazily, commit_values, run_bkv
from fsspec.implementations.local import LocalFileSystem
from fsspec.tests import abstract


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, repository: bkv.Repository) -> Any:
        return fsspec.filesystem("bkv", repository=repository.path)

    @pytest.fixture
    def fs_path(self) -> str:
        return ":root"

    @pytest.fixture
    def supports_empty_directories(self) -> bool:
        return False


class TestAbstractCopy(abstract.AbstractCopyTests, Fixtures): ...


class TestAbstractGet(abstract.AbstractGetTests, Fixtures): ...


class TestAbstractPut(abstract.AbstractPutTests, Fixtures): ...


class TestAbstractPipe(abstract.AbstractPipeTests, Fixtures): ...


class TestAbstractOpen(abstract.AbstractOpenTests, Fixtures): ...


def measure_directory(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def test_listings_equal_those_of_the_local_file_system(repository: bkv.Repository, tmp_path: Path) -> None:
    generator = random.Random(1)
    keys = {
        "/".join(generator.choices(["a", "b", "a,b", "{a}"], k=generator.randrange(3)) + [generator.choice("ab") + ".csv"])
        for _ in range(40)
    }
    commit_values(repository, dict.fromkeys(keys, b"1"))
    run_bkv(repository.path, "branch", "lab/17")
    run_bkv(repository.path, "export", str(tmp_path / "files"))
    filesystem, local, root = BkvFileSystem(repository.path), LocalFileSystem(), f"{tmp_path}/files/"

    def expect_equal(method: str, key: str, **options: Any) -> None:
        expected = sorted(path.replace(root, "lab/17:") for path in getattr(local, method)(root + key, **options) if path + "/" != root)
        assert sorted(getattr(filesystem, method)("bkv://lab/17:" + key, **options)) == expected, (method, key, options)

    for key in ("", "a", "{a}", "a.csv"):
        expect_equal("ls", key, detail=False)
        expect_equal("find", key)
        expect_equal("find", key, withdirs=True, maxdepth=2)
    for _ in range(300):
        segments = generator.choices(["*", "**", "a", "?", "[ab]", "[!a]*", "a,b", "{a}", "*.csv"], k=1 + generator.randrange(3))
        expect_equal("glob", "/".join(segments))


def test_open_file_keeps_its_version_and_reads_any_range(repository: bkv.Repository) -> None:
    generator = random.Random(2)
    value = generator.randbytes(2 << 20)
    commit_values(repository, {"at 12:00": value})
    filesystem, expected = BkvFileSystem(repository.path), io.BytesIO(value)
    with filesystem.open("main:at 12:00") as file:
        commit_values(repository, {"at 12:00": b"replaced"})
        for _ in range(200):
            offset, length = generator.randrange(len(value) + 9), generator.choice([-1, generator.randrange(1 << generator.randrange(20))])
            if generator.randrange(2):
                assert file.seek(offset) == expected.seek(offset)
            assert file.read(length) == expected.read(length)
    assert filesystem.cat_file("main~1:at 12:00", -5, -1) == value[-5:-1]
    assert filesystem.cat(["main:at 12:00", "main~1:at 12:00"]) == {"main:at 12:00": b"replaced", "main~1:at 12:00": value}


def test_only_the_staged_state_is_written_and_only_by_complete_files(repository: bkv.Repository) -> None:
    commit_values(repository, {"a": b"1"})
    filesystem = BkvFileSystem(repository.path)
    with pytest.raises(PermissionError):
        filesystem.pipe("main:a", b"2")
    with pytest.raises(bkv.InvalidError, match="REV:KEY"):
        filesystem.cat("a")
    with pytest.raises(ZeroDivisionError), filesystem.open(":a", "wb") as file:
        file.write(b"part")
        raise ZeroDivisionError
    assert filesystem.cat(":a") == b"1"
    pandas.DataFrame({"gain": [2]}).to_csv("bkv://:a", index=False, storage_options={"repository": repository.path})
    assert (filesystem.cat(":a"), filesystem.cat("main:a")) == (b"gain\n2\n", b"1")


@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        (":d/run1", ":d/", {"d/run1": b"1", "d/old/run1": b"2"}),
        (":d/run1", "bkv://:d/run1", {"d/run1": b"1", "d/old/run1": b"2"}),
        (":d/run1", ":", {"run1": b"1", "d/old/run1": b"2"}),
        (":d/run*", ":d/runs/", {"d/runs/run1": b"1", "d/old/run1": b"2"}),
        (":d/", ":d/old", {"d/old/run1": b"1", "d/old/old/run1": b"2"}),
        ([":d/run1", ":d/old/run1"], [":d/old/run1", ":d/run1"], {"d/run1": b"2", "d/old/run1": b"1"}),
    ],
)
def test_move_keeps_every_value(
    repository: bkv.Repository, source: str | list[str], destination: str | list[str], expected: dict[str, bytes]
) -> None:
    commit_values(repository, {"d/run1": b"1", "d/old/run1": b"2"})
    BkvFileSystem(repository.path).mv(source, destination, recursive=True)
    assert repository.read_many(entry.key for entry in repository.list_entries()) == expected


def test_refused_move_changes_nothing(repository: bkv.Repository) -> None:
    commit_values(repository, {"a/run": b"1", "b/run": b"2"})
    filesystem = BkvFileSystem(repository.path)
    errors: list[tuple[str | list[str], type[OSError]]]
    errors = [([":a/run", ":b/run"], FileExistsError), ("main:a/run", PermissionError), (":a", IsADirectoryError)]
    for source, error in errors:
        with pytest.raises(error):
            filesystem.mv(source, ":c/")
        assert repository.diff("HEAD", bkv.STAGED) == []


def test_copies_to_and_from_the_root_keep_their_names(repository: bkv.Repository, tmp_path: Path) -> None:
    commit_values(repository, {"a.csv": b"1", "d/b.csv": b"2"})
    filesystem = BkvFileSystem(repository.path)
    filesystem.get("main:", str(tmp_path / "files"), recursive=True)
    filesystem.put(str(tmp_path / "files/d/b.csv"), ":")
    filesystem.copy("main:a.csv", ":e/")
    assert [entry.key for entry in repository.list_entries()] == ["a.csv", "b.csv", "d/b.csv", "e/a.csv"]
    commit_values(repository, {"/a.csv": b"3"})
    assert filesystem.cat(list(filesystem.find("main:")))["main://a.csv"] == b"3"


def test_name_with_brackets_selects_its_own_key(repository: bkv.Repository) -> None:
    commit_values(repository, {"run[1].csv": b"brackets", "run1.csv": b"plain"})
    filesystem = BkvFileSystem(repository.path)
    assert filesystem.cat("main:run[1].csv") == b"brackets"
    assert filesystem.glob("main:run[1].csv") == ["main:run[1].csv"]
    assert filesystem.glob("main:run[12].csv") == ["main:run1.csv"]
    filesystem.rm(":run[1].csv")
    assert filesystem.find(":") == [":run1.csv"]


def test_new_clone_at_the_same_path_is_read(repository: bkv.Repository, tmp_path: Path) -> None:
    for value in ("1", "2"):
        shutil.rmtree(repository.path)
        run_bkv(tmp_path, "init", repository.path)
        run_bkv(repository.path, "put", "gain", value)
        assert BkvFileSystem(repository.path).cat(":gain") == value.encode()


def test_changed_symbolic_link_selects_the_other_clone(tmp_path: Path) -> None:
    link = tmp_path / "current"
    for name in ("first", "second"):
        run_bkv(tmp_path, "init", name)
        run_bkv(tmp_path / name, "put", "name", name)
        link.unlink(missing_ok=True)
        link.symlink_to(name)
        assert BkvFileSystem(link).cat(":name") == name.encode()


def test_unreachable_server_is_not_an_absent_key(repository: bkv.Repository, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    commit_values(repository, {f"runs/{index}": b"" for index in range(3000)})
    lazy_path = clone_lazily(repository, tmp_path)
    (tmp_path / "server").rename(tmp_path / "unmounted")
    monkeypatch.setenv("BKV_RETRY_TIMEOUT", "1s")
    with pytest.raises(bkv.Error):
        BkvFileSystem(lazy_path).exists("main:runs/1500")


def test_pandas_and_duckdb_read_a_lazy_clone_in_few_batches(
    repository: bkv.Repository, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    commit_values(repository, {f"runs/{index}.csv": f"run,gain\n{index},2\n".encode() for index in range(200)})
    lazy_path = clone_lazily(repository, tmp_path)
    prefetch_sizes: list[int] = []
    send_request = Connection.send_request

    def record_request(connection: Connection, operation: str, *arguments: Any, **fields: Any) -> Any:
        if operation in ("prefetch", "read") and "ranges" in fields:
            prefetch_sizes.append(len(fields["ranges"]))
        return send_request(connection, operation, *arguments, **fields)

    monkeypatch.setattr(Connection, "send_request", record_request)
    filesystem = fsspec.filesystem("bkv", repository=lazy_path)
    frames = [pandas.read_csv("bkv://" + path, storage_options={"repository": lazy_path}) for path in filesystem.glob("main:runs/*.csv")]
    assert pandas.concat(frames)["run"].sum() == sum(range(200))
    assert prefetch_sizes == [200]
    database = duckdb.connect()
    database.register_filesystem(filesystem)
    query = "select sum(gain) from read_csv('bkv://main:runs/*.csv')"
    assert database.sql(query).fetchone() == (400,)
    commit_values(filesystem.repository, {"runs/0.csv": b"run,gain\n0,3\n"})
    assert database.sql(query).fetchone() == (401,)


def test_prefetched_value_does_not_hide_a_later_commit(repository: bkv.Repository) -> None:
    commit_values(repository, {"a": b"first", "b": b"second", "c": b"third"})
    filesystem = BkvFileSystem(repository.path)
    filesystem.ls("main:")
    assert filesystem.cat_file("main:a", 1, -1) == b"irs"
    commit_values(repository, {"b": b"changed"})
    assert [filesystem.open(f"main:{key}").read() for key in "abc"] == [b"first", b"changed", b"third"]


def test_parquet_footer_downloads_less_than_1_mb(repository: bkv.Repository, tmp_path: Path) -> None:
    generator = random.Random(3)
    frame = pandas.DataFrame({"samples": [generator.randbytes(1000) for _ in range(20_000)]})
    commit_values(repository, {"samples.parquet": frame.to_parquet(row_group_size=1000)})
    lazy_path = clone_lazily(repository, tmp_path)
    initial_size, filesystem = measure_directory(lazy_path), BkvFileSystem(lazy_path)
    with filesystem.open("main:samples.parquet") as file:
        assert pyarrow.parquet.read_metadata(file).num_rows == 20_000
    filesystem.repository.close()
    assert 0 < measure_directory(lazy_path) - initial_size < 1_000_000
    assert pandas.read_parquet("bkv://main:samples.parquet", storage_options={"repository": lazy_path}).equals(frame)


def test_segmented_log_is_one_whole_value(repository: bkv.Repository, tmp_path: Path) -> None:
    (tmp_path / "runs").mkdir()
    contents = [b"first\n", b"first\nsecond\n"]
    for content in contents:
        (tmp_path / "runs" / "pump.log").write_bytes(content)
        run_bkv(repository.path, "import", str(tmp_path / "runs"), "--append-only", "*.log")
        run_bkv(repository.path, "commit", "-m", "Append")
    commit_values(repository, {"a": b"1", "z": b"2"})
    filesystem = BkvFileSystem(repository.path)
    assert repository.read_many(["a", "pump.log", "z"]) == {"a": b"1", "pump.log": contents[1], "z": b"2"}
    assert repository.read_ranges((entry, 3, 5) for entry in repository.list_entries("pump")) == [b"st\nse"]
    assert [version.value for version in repository.read_history("pump.log")] == contents[::-1]
    assert [(entry.key, entry.size) for entry in repository.list_level()] == [("a", 1), ("pump.log", 13), ("z", 1)]
    assert filesystem.find("main:") == ["main:a", "main:pump.log", "main:z"]
    assert filesystem.cat("main~2:pump.log") == contents[0]
    filesystem.mv(":pump.log", ":old.log")
    assert filesystem.cat(":*.log") == {":old.log": contents[1]}
