"""Print the rows of a CSV value as it was at a given commit. It needs the package in python/.

Usage: python3 read_table.py REPOSITORY KEY REVISION
"""

import csv
import io
import sys

import bkv


def read_table(repository: str, key: str, revision: str) -> list[dict[str, str]]:
    """Return the rows of the CSV value of `key` at `revision`. For many keys, use one call of `read_many`."""
    with bkv.Repository(repository) as opened:
        return list(csv.DictReader(io.StringIO(opened.read(key, at=revision).decode("utf-8-sig"), newline="")))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    try:
        for row in read_table(*sys.argv[1:]):
            print(row)
    except bkv.Error as error:
        sys.exit(str(error))
