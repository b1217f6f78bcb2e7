"""Selects the sources and names the destinations of a copy as fsspec does, except that a stored name is never a pattern."""

import os
import re
from collections.abc import Callable
from glob import has_magic
from typing import Any

from fsspec.implementations.local import LocalFileSystem, trailing_sep
from fsspec.spec import AbstractFileSystem
from fsspec.utils import glob_translate, other_paths

from .errors import Error, InvalidError
from .repository import Repository

Paths = str | list[str]


class SourceFileSystem(LocalFileSystem):
    """The local file system as the source of an upload. Its listings follow no symbolic link and omit no directory."""

    def ls(self, path: str, detail: bool = True, **options: Any) -> list[dict[str, Any]]:
        try:
            infos = super().ls(path, detail=True)
        except (FileNotFoundError, NotADirectoryError):
            raise
        except OSError as error:  # The inherited `walk` would take it for an empty directory.
            raise Error(f"cannot list the directory {path}: {error}") from error
        return [info | {"type": "other"} if info["islink"] else info for info in infos]


def convert_paths(paths: Any) -> Paths:
    """Return a path object as a string, and a collection of them as a list of strings."""
    return os.fspath(paths) if isinstance(paths, str | os.PathLike) else [os.fspath(path) for path in paths]


def is_pattern(filesystem: AbstractFileSystem, path: str) -> bool:
    """Return whether `path` is a glob. An existing name that has only brackets, like "run[1].csv", is none."""
    return has_magic(path) and ("*" in path or "?" in path or not getattr(filesystem, "has_name", filesystem.exists)(path))


def compile_glob(pattern: str, has_final_slash: bool, maxdepth: int | None) -> Callable[[str, bool], bool]:
    """Return the function that tells whether `pattern` matches a key, or a directory if its second argument is set."""
    is_match = re.compile(glob_translate(pattern + ("/" if has_final_slash else ""))).match
    max_slash_count = pattern.partition("**")[0].count("/") + maxdepth - 1 if maxdepth and "**" in pattern else float("inf")
    suffix = "/" if has_final_slash or pattern.endswith("/**") else ""
    return lambda key, is_directory: bool(is_match(key + (suffix if is_directory else ""))) and key.count("/") <= max_slash_count


def get_literal_directory(pattern: str) -> str:
    """Return the directory that contains all matches of the local glob `pattern`."""
    return os.path.dirname(re.split(r"[*?\[]", pattern, maxsplit=1)[0])


def expand_argument(filesystem: AbstractFileSystem, path: str, recursive: bool, maxdepth: int | None) -> set[str]:
    """Return the paths that the argument `path` selects."""
    if maxdepth is not None and maxdepth < 1:
        raise ValueError("maxdepth must be at least 1")
    path = filesystem._strip_protocol(path)
    if is_pattern(filesystem, path):
        matches = filesystem.glob(path, maxdepth=maxdepth, detail=True)
        paths, maxdepth = set(matches), None if maxdepth is None else maxdepth - 1
        directories = [name for name, info in matches.items() if info["type"] == "directory"]
    elif recursive and not filesystem.exists(path):
        return set()
    else:
        paths, directories = {path}, [path]
    if recursive and maxdepth != 0:
        for directory in directories:
            paths.update(filesystem.find(directory, maxdepth=maxdepth, withdirs=True))
    return paths


def select_keys(keys: list[str], argument: str, is_glob: bool, recursive: bool, maxdepth: int | None) -> set[str]:
    """Return those of `keys`, which no listing has, that `expand_argument` would select for the key or glob `argument`."""
    depth_limit = (maxdepth or float("inf")) if recursive else 0
    prefix = argument + "/" if argument else ""
    if not is_glob:
        return {key for key in keys if key == argument or key.startswith(prefix) and key.count("/", len(prefix)) < depth_limit}
    is_match = compile_glob(argument, False, maxdepth)

    def is_selected(components: list[str]) -> bool:
        depths = (depth for depth in range(len(components)) if depth == 0 or depth < depth_limit)
        return any(is_match("/".join(components[: len(components) - depth]), depth > 0) for depth in depths)

    return {key for key in keys if is_selected(key.split("/"))}


def plan_copies(
    filesystem: AbstractFileSystem,
    source: Paths,
    destination: Paths,
    recursive: bool,
    maxdepth: int | None,
    is_destination_directory: Callable[[str], bool],
    get_name: Callable[[str], str] = str,
) -> list[tuple[str, str, str]]:
    """Return the argument, the source and the destination of each copy from `filesystem`.

    `get_name` returns the absolute path, with "/" as its separator, whose last components name the copy of a source.
    """
    if isinstance(source, list) and isinstance(destination, list):
        return list(zip(source, source, destination, strict=True))
    arguments = source if isinstance(source, list) else [source]
    arguments_by_path = {path: argument for argument in arguments for path in expand_argument(filesystem, argument, recursive, maxdepth)}
    if not arguments_by_path:
        raise FileNotFoundError(source)
    paths, keeps_last_name = sorted(arguments_by_path), False
    if isinstance(source, str):
        if not recursive or maxdepth is not None:
            paths = [path for path in paths if not filesystem.isdir(path)]
        if not paths:
            return []
        if is_pattern(filesystem, source):
            keeps_last_name = len(paths) == 1
        elif isinstance(destination, str) and not trailing_sep(source):
            keeps_last_name = trailing_sep(destination) or is_destination_directory(destination)
    destinations = other_paths(list(map(get_name, paths)), destination, exists=keeps_last_name, flatten=isinstance(source, list))
    return [(arguments_by_path[path], path, target) for path, target in zip(paths, destinations, strict=True)]


def _check_names(repository: Repository, relative_paths: list[str]) -> list[str]:
    return repository._check_paths([os.fsencode(path).decode(errors="replace") for path in relative_paths])


def check_destinations(repository: Repository, paths: list[str]) -> None:
    """Raise InvalidError if one of the local `paths`, which the user has named, is within the metadata of bkv or git."""
    paths_by_name = {name: path for path in paths for name in os.path.realpath(path).split(os.sep)[1:] if name}
    for path, reason in zip(paths_by_name.values(), _check_names(repository, list(paths_by_name)), strict=True):
        if reason:
            raise InvalidError(f"cannot write to {path}: {reason}")


def find_refusals(repository: Repository, roots_by_path: dict[str, str]) -> dict[str, str]:
    """Return the reason for each local path that `export` and `import` would refuse below its root, which the user has named."""
    relative_paths = {path: path[len(root.rstrip("/")) + 1 :] for path, root in roots_by_path.items() if path != root}
    refusals = {}
    for (path, relative_path), reason in zip(relative_paths.items(), _check_names(repository, list(relative_paths.values())), strict=True):
        ancestor = roots_by_path[path]
        for name in [] if reason else relative_path.split("/"):
            if os.path.islink(ancestor := os.path.join(ancestor, name)):
                reason = f"{ancestor} is a symbolic link"
                break
        if not reason and os.path.exists(path) and not (os.path.isfile(path) or os.path.isdir(path)):
            reason = "it is not a regular file"
        if reason:
            refusals[path] = reason
    return refusals


def describe_refusals(refusals: dict[str, str]) -> str:
    path = min(refusals)
    return f"skipped {path}: {refusals[path]}" + (f" (and {len(refusals) - 1} more paths)" if len(refusals) > 1 else "")
