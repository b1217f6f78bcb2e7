"""Identifies the clone of a path, which may be a subdirectory or have symbolic links."""

from pathlib import Path


def find_clone_root(path: str) -> Path:
    """Return the nearest directory at or above `path` that holds a repository, as the program finds it."""
    start = Path(path).resolve()
    return next((directory for directory in (start, *start.parents) if (directory / ".bkv").exists()), start)
