import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import bkv
import pytest


def run_bkv(directory: Path | str, *arguments: str) -> str:
    return subprocess.run(["bkv", "-C", str(directory), *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def run_program(repository: bkv.Repository, code: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-c", code], cwd=repository.path, capture_output=True, text=True, check=False, timeout=300)


def expect_failure(message: str, reason: str, raises: type[BaseException] = AssertionError) -> pytest.MarkDecorator:
    """Mark the test of a known issue. It must raise `raises` with a text that matches the pattern `message`."""
    return pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(raises, match=message), reason=reason)


def commit_values(repository: bkv.Repository, values: dict[str, bytes], message: str = "Change values") -> str:
    with repository.transaction(message) as transaction:
        for key, value in values.items():
            transaction.put(key, value)
    assert transaction.commit
    return transaction.commit


def clone_lazily(repository: bkv.Repository, directory: Path) -> Path:
    """Push `repository` to a new remote under `directory`, and return the path of a lazy clone."""
    run_bkv(directory, "remote", "init", "server")
    run_bkv(repository.path, "remote", "add", "origin", str(directory / "server"))
    run_bkv(repository.path, "remote", "config", "origin", "min-free-space", "0")  # The test's disk may be nearly full.
    run_bkv(repository.path, "push")
    run_bkv(repository.path, "maintain")
    run_bkv(directory, "clone", "--lazy", "server", "lazy")
    return directory / "lazy"


@pytest.fixture(autouse=True)
def set_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("BKV_AUTHOR", "lab-17")
    monkeypatch.setenv("BKV_NO_DETACH", "1")


@pytest.fixture
def repository(tmp_path: Path) -> Iterator[bkv.Repository]:
    run_bkv(tmp_path, "init", "lab")
    with bkv.Repository(tmp_path / "lab") as opened:
        yield opened
