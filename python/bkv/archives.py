"""Recognizes the complete files that DuckDB and fsspec's ZipFileSystem end without closing them."""

import gzip
import io
import re
import zipfile
import zlib
from collections.abc import Callable
from typing import IO

_READ_SIZE = 1 << 20
_ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
_ZSTD_RUN_LENGTH_BLOCK = 1
# The flags of a frame whose size was known at its start. Among streams, only an empty one has them.
_ZSTD_SIZE_FLAGS = 0xE0
_EMPTY_ZSTD_FRAME = _ZSTD_MAGIC + b"\x20\x00\x01\x00\x00"
_GZIP_HEADER_SIZE = 10
_ZIP_END_MAGIC = b"PK\x05\x06"
_ZIP_END_RECORD_SIZE = 22
# DuckDB's EXPORT DATABASE writes each of these scripts by one call.
_EXPORT_SCRIPT_PATTERN = re.compile(r"[:/](schema|load)\.sql$")


def _is_complete_gzip(content: IO[bytes]) -> bool:
    try:
        with gzip.open(content) as stream:
            while stream.read(_READ_SIZE):
                pass
    except (EOFError, gzip.BadGzipFile, zlib.error):
        return False
    return True


def _is_complete_zstd(content: IO[bytes]) -> bool:
    """Follow the block sizes of RFC 8878, section 3.1.1. The standard library has no decoder before Python 3.14."""
    size = content.seek(0, io.SEEK_END)
    content.seek(0)
    while len(header := content.read(5)) == 5 and header.startswith(_ZSTD_MAGIC):
        flags = header[4]
        is_single_segment, has_checksum = flags >> 5 & 1, flags >> 2 & 1
        content.seek(1 - is_single_segment + (0, 1, 2, 4)[flags & 3] + (is_single_segment, 2, 4, 8)[flags >> 6], io.SEEK_CUR)
        block = 0
        while not block & 1:
            if len(header := content.read(3)) < 3:
                return False
            block = int.from_bytes(header, "little")
            content.seek(1 if block >> 1 & 3 == _ZSTD_RUN_LENGTH_BLOCK else block >> 3, io.SEEK_CUR)
        if content.seek(4 * has_checksum, io.SEEK_CUR) == size:
            return True
    return False


def _is_complete_zip(content: IO[bytes]) -> bool:
    """The module zipfile accepts any end record in the last 64 KiB, even that of a member which is an archive itself."""
    try:
        with zipfile.ZipFile(content) as archive:
            content.seek(-_ZIP_END_RECORD_SIZE - len(archive.comment), io.SEEK_END)
            return content.read(4) == _ZIP_END_MAGIC and any(member.header_offset == 0 for member in archive.infolist())
    except zipfile.BadZipFile:
        return False


def find_completeness_check(path: str, first_write: memoryview) -> Callable[[IO[bytes]], bool] | None:
    """Return the function that tells whether the file `path` that starts with `first_write` is complete, if its end is known."""
    if _EXPORT_SCRIPT_PATTERN.search(path):
        size = len(first_write)
        return lambda content: content.seek(0, io.SEEK_END) == size
    start = bytes(first_write[: _GZIP_HEADER_SIZE + 1])
    # DuckDB writes one stream. Members or frames that were compressed beforehand do not show that no further one was to follow.
    if start[:2] == b"\x1f\x8b" and len(start) == _GZIP_HEADER_SIZE:
        return _is_complete_gzip
    if start[:4] == _ZSTD_MAGIC and (len(start) > 4 and not start[4] & _ZSTD_SIZE_FLAGS or start == _EMPTY_ZSTD_FRAME):
        return _is_complete_zstd
    return _is_complete_zip if start[:4] == b"PK\x03\x04" else None
