"""A zip archive whose file is never closed is staged only if its own central directory ends it."""

import io
import zipfile

import bkv
import pytest
from conftest import run_program

PRELUDE = """
import fsspec, io, zipfile
file = fsspec.filesystem('bkv').open(':runs.zip', 'wb')
with zipfile.ZipFile(member := io.BytesIO(), 'w') as inner:
    for index in range({inner_count}): inner.writestr(str(index), 'x')
archive = zipfile.ZipFile(file, 'w')
archive.writestr('day1.xlsx', member.getvalue())
"""


@pytest.mark.parametrize("inner_count", [0, 1])
@pytest.mark.parametrize("code", ["", "archive.writestr('day2.csv', 'x')", "archive.close(); file.write(b'part')"])
def test_failed_archive_with_an_archive_as_a_member_is_not_staged(repository: bkv.Repository, inner_count: int, code: str) -> None:
    result = run_program(repository, PRELUDE.format(inner_count=inner_count) + code + "\nraise EOFError")
    assert repository.list_entries() == []
    assert "is not staged" in result.stderr


@pytest.mark.parametrize("code", ["", "archive.comment = b'note'", "zipfile.ZIP_FILECOUNT_LIMIT = 0", "archive.writestr('größe', 'x')"])
def test_closed_archive_with_an_unclosed_file_is_staged(repository: bkv.Repository, code: str) -> None:
    result = run_program(repository, PRELUDE.format(inner_count=1) + code + "\narchive.close()")
    assert result.returncode == 0, result.stderr
    assert zipfile.ZipFile(io.BytesIO(repository.read("runs.zip"))).namelist()[0] == "day1.xlsx"
