"""Print the rows of a CSV value as it was at a given commit.

Usage: python3 read_table.py REPOSITORY KEY REVISION
"""

import csv
import io
import subprocess
import sys

EXIT_NOT_FOUND = 7


def read_table(repository, key, revision):
    """Return the rows of the CSV value of key at revision, as dictionaries.

    Raises LookupError if key or revision does not exist, and RuntimeError for other failures.
    """
    command = ["bkv", "-C", repository, "get", "--at", revision, "--", key]
    result = subprocess.run(command, capture_output=True, check=False)
    if result.returncode != 0:
        error_class = LookupError if result.returncode == EXIT_NOT_FOUND else RuntimeError
        raise error_class(result.stderr.decode().strip())
    return list(csv.DictReader(io.StringIO(result.stdout.decode("utf-8-sig"), newline="")))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    try:
        for row in read_table(*sys.argv[1:]):
            print(row)
    except (LookupError, RuntimeError) as error:
        sys.exit(str(error))
