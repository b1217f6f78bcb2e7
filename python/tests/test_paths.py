import os
import pickle
from pathlib import Path

import bkv
import duckdb
import fsspec
import pandas
import pytest
from bkv.filesystem import BkvFileSystem
from conftest import commit_values, expect_failure, run_bkv
from fsspec.implementations.cached import CachingFileSystem
from fsspec.implementations.dirfs import DirFileSystem


def list_files(directory: Path) -> list[str]:
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file() and not path.is_symlink())


@pytest.mark.parametrize(
    "name", [".bkv/config", "d/.BKV./config", ".git", "git~1/config", "../../escaped", "d/../../escaped", "link/file", "file_link", "pipe"]
)
@pytest.mark.parametrize("source", ["main:runs/", "main:runs/**"])
def test_get_skips_the_paths_that_export_refuses(repository: bkv.Repository, tmp_path: Path, source: str, name: str) -> None:
    commit_values(repository, {"runs/ok": b"1", "runs/" + name: b"2"})
    parent = tmp_path / "parent"
    destination = parent / "downloads" / "runs"
    destination.mkdir(parents=True)
    (destination / "link").symlink_to(parent)
    (destination / "file_link").symlink_to(parent / "file")
    os.mkfifo(destination / "pipe")
    with pytest.raises(bkv.Error, match="skipped"):
        BkvFileSystem(repository.path).get(source, destination, recursive=True)
    assert [path for path in list_files(parent) if "/link/" not in path] == ["downloads/runs/ok"]


def test_get_refuses_a_destination_within_a_repository(repository: bkv.Repository, tmp_path: Path) -> None:
    commit_values(repository, {"a": b"1", ".bkv/a": b"1"})
    files, target = BkvFileSystem(repository.path), tmp_path / "link" / "a"
    target.parent.symlink_to(Path(repository.path, ".bkv"))
    for method, source, destination in [(files.get, ":a", target), (files.get, [":a"], [target]), (files.get_file, ":a", target)]:
        with pytest.raises(bkv.InvalidError, match="reserved"):
            method(source, destination)
    with pytest.raises(bkv.Error, match="reserved"):
        files.get(":.bkv", repository.path, recursive=True)
    assert not target.exists()


@pytest.mark.parametrize("source", ["./", "*", "**"])
def test_put_skips_the_paths_that_import_skips(repository: bkv.Repository, monkeypatch: pytest.MonkeyPatch, source: str) -> None:
    monkeypatch.chdir(repository.path)
    for name in ("run[1].csv", "d/*", "d/run1.csv", "d/.git/config", "../outside/secret"):
        Path(name).parent.mkdir(exist_ok=True)
        Path(name).write_text(name)
    Path("d/link").symlink_to("../../outside")
    Path("file_link").symlink_to("../outside/secret")
    os.mkfifo("pipe")
    files = BkvFileSystem()
    with pytest.warns(UserWarning, match="skipped"):
        files.put(source, ":lab/", recursive=True)
    assert files.find(":") == [":lab/d/*", ":lab/d/run1.csv", ":lab/run[1].csv"]
    files.put("file_link", ":named")
    files.put("run[1].csv", ":brackets")
    assert files.cat([":named", ":brackets"]) == {":named": b"../outside/secret", ":brackets": b"run[1].csv"}


def test_stored_name_is_no_pattern(repository: bkv.Repository, tmp_path: Path) -> None:
    commit_values(repository, {"run[1].csv": b"new", "final.csv": b"old", "d/x*/a": b"1", "d/xy/a": b"2"})
    files = BkvFileSystem(repository.path)
    files.get(":run[1].csv", tmp_path / "final.csv")
    files.copy(":run[1].csv", ":copy.csv")
    files.mv(":run[1].csv", ":final.csv")
    files.rm(":d/x[*]", recursive=True)
    assert (tmp_path / "final.csv").read_bytes() == b"new"
    assert files.cat(":", recursive=True) == {":copy.csv": b"new", ":final.csv": b"new", ":d/xy/a": b"2"}


@pytest.mark.parametrize("root", ["lab/17:", "lab/17:runs", "lab/17:/runs", "bkv://lab/17:/runs/"])
def test_names_are_relative_to_each_spelling_of_a_directory(repository: bkv.Repository, tmp_path: Path, root: str) -> None:
    commit_values(repository, {"gain": b"1", "runs/gain": b"1"})
    run_bkv(repository.path, "branch", "lab/17")
    files = BkvFileSystem(repository.path)
    assert next(files.walk(root))[1:] == (["runs"] if root == "lab/17:" else [], ["gain"])
    assert files.get_mapper(root).getitems(["gain"]) == DirFileSystem(root, files).cat(["gain"]) == {"gain": b"1"}
    assert "gain" in list(files.get_mapper(root))
    (tmp_path / "files").mkdir()
    files.get(root, tmp_path / "files", recursive=True)
    assert set(list_files(tmp_path / "files")) <= {"gain", "runs/gain"}


def test_pandas_reads_a_directory_in_both_spellings(repository: bkv.Repository) -> None:
    commit_values(repository, {f"runs/{index}.parquet": pandas.DataFrame({"run": [index]}).to_parquet() for index in (1, 2)})
    for path in ("main:runs", "main:/runs/"):
        assert list(pandas.read_parquet("bkv://" + path, storage_options={"repository": repository.path})["run"]) == [1, 2]


def test_walk_reports_an_unreachable_server(repository: bkv.Repository, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    commit_values(repository, {"a//b": b""})
    files = BkvFileSystem(repository.path)
    assert list(files.walk("main:", topdown=False)) == [("main:a/", [], ["b"]), ("main:a", [""], []), ("main:", ["a"], [])]
    assert list(files.walk("main:missing")) == []

    def fail_listing(prefix: str, at: str) -> None:
        raise bkv.UnreachableError

    monkeypatch.setattr(files.repository, "list_level", fail_listing)
    with pytest.raises(bkv.UnreachableError):
        list(files.walk("main:"))


def test_copy_of_a_file_system_keeps_its_clone(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    filesystems = []
    for year in ("2026", "2027"):
        run_bkv(tmp_path, "init", f"{year}/analysis")
        monkeypatch.chdir(tmp_path / year)
        run_bkv("analysis", "put", "year", year)
        filesystems.append(BkvFileSystem("analysis"))
    assert filesystems[0] != filesystems[1]
    assert pickle.loads(pickle.dumps(filesystems[0])).cat(":year") == b"2026"
    assert fsspec.AbstractFileSystem.from_json(filesystems[0].to_json()).cat(":year") == b"2026"


def test_open_file_is_pickled_and_block_cached(repository: bkv.Repository, tmp_path: Path) -> None:
    commit_values(repository, {"gain": b"1.07"})
    files = BkvFileSystem(repository.path)
    with CachingFileSystem(fs=files, cache_storage=str(tmp_path / "cache")).open("main:gain") as file:
        assert file.read() == b"1.07"
    open_files = [files.open("main:gain"), files.open("main:gain", cache_type="none")]
    commit_values(repository, {"gain": b"0.93"})
    for file in open_files:
        assert file.read(2) + pickle.loads(pickle.dumps(file)).read() == b"1.07"


@pytest.mark.parametrize("root", ["main:", "main:/", "bkv://main:", ":"])
@expect_failure("^$", 'DirFileSystem expects the names below "main:" to start with "main:/"')
def test_directory_file_system_lists_the_root(repository: bkv.Repository, root: str) -> None:
    commit_values(repository, {"gain": b"1", "runs/a": b"2"})
    directory = DirFileSystem(root, BkvFileSystem(repository.path))
    for files in (directory, pickle.loads(pickle.dumps(directory))):
        assert files.ls("", detail=False) == files.ls("/", detail=False) == files.glob("*") == ["gain", "runs"]
        assert files.find("") == ["gain", "runs/a"]
        assert list(files.walk("")) == [("", ["runs"], ["gain"]), ("runs", [], ["a"])]
        assert files.cat("", recursive=True) == {"gain": b"1", "runs/a": b"2"}
    assert directory.fs.ls(root, detail=False)[0].endswith(":/gain" if root.endswith("/") else ":gain")


@pytest.mark.parametrize(
    ("path", "options"),
    [
        (":/gain", "format csv"),
        (":gain", "use_tmp_file false"),
        pytest.param(
            ":gain",
            "format csv",
            marks=expect_failure("bkv:/tmp_:gain", "DuckDB opens the temporary file on the local disk", duckdb.IOException),
        ),
    ],
)
def test_duckdb_overwrites_a_top_level_key(repository: bkv.Repository, path: str, options: str) -> None:
    commit_values(repository, {"gain": b"1"})
    database = duckdb.connect()
    database.register_filesystem(BkvFileSystem(repository.path))
    database.sql(f"copy (select 2 as gain) to 'bkv://{path}' ({options})")
    assert repository.read("gain") == b"gain\n2\n"
