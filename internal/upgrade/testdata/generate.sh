#!/bin/bash
# Builds releases 0.1 to 0.4 from this repository's history, lets them write fixtures.tar.zst, and runs the tests that need the programs.
set -euo pipefail
cd "$(dirname "$0")/.."
releases=$(mktemp -d)
trap 'rm -rf "$releases"' EXIT
for release in 0.1:c79c3ca 0.2:e58a721 0.3:4883868 0.4:c9f5b82; do
  directory=$releases/${release%:*}
  mkdir -p "$directory/source"
  git -C ../.. archive "${release#*:}" | tar -x -C "$directory/source"
  go build -C "$directory/source" -o "$directory/bkv" ./cmd/bkv
done
go test -timeout 30m -run '^TestWriteFixtures$' . -releases "$releases"
go test -timeout 30m -skip '^TestWriteFixtures$' . -releases "$releases"
