#!/usr/bin/env bash
# Lints the Python code, installs the package outside the checkout, and runs its tests against a new build of bkv.
# The tools come from conda-forge if micromamba is installed, and otherwise from pip. BKV_PYTHON_ENVIRONMENT names their directory.
set -euo pipefail
cd "$(dirname "$0")"

packages=(fsspec pandas pyarrow pytest mypy ruff setuptools)
environment=${BKV_PYTHON_ENVIRONMENT:-${XDG_CACHE_HOME:-$HOME/.cache}/bkv-python-$(cksum < test.sh | cut -d ' ' -f 1)}
if [ ! -e "$environment/complete" ]; then
  if command -v micromamba > /dev/null; then
    micromamba create --yes --quiet --prefix "$environment" --channel conda-forge python=3.12 pip python-duckdb "${packages[@]}"
  else
    python3 -m venv "$environment"
    "$environment/bin/pip" install --quiet duckdb "${packages[@]}"
  fi
  touch "$environment/complete"
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export PATH="$work_directory:$environment/bin:$PATH" PYTHONDONTWRITEBYTECODE=1
go build -o "$work_directory/" ../cmd/bkv
ruff check --no-cache . ../examples
ruff format --no-cache --diff . ../examples
mypy --cache-dir "$work_directory/mypy" bkv tests ../examples
cp -R . "$work_directory/source"
pip install --quiet --root-user-action ignore --no-deps --no-build-isolation --no-index --target "$work_directory/packages" "$work_directory/source"
rm -r "$work_directory/source/bkv"
cd "$work_directory/source/tests"
PYTHONPATH="$work_directory/packages" pytest --quiet "$@"
