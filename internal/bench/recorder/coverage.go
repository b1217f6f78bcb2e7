package recorder

import (
	"os"
	"path/filepath"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// countDeltasAndPaths returns the numbers of deltas and of reuse paths in the intact slices of one of the run's own servers.
func (r *recorder) countDeltasAndPaths(server int) (deltaCount, pathCount int) {
	if r.Format >= format3 {
		return countInDataFiles(r.getServerRoot(server))
	}
	files := map[string][]byte{}
	readFile := func(path string) []byte {
		if files[path] == nil {
			files[path], _ = os.ReadFile(filepath.Join(r.getServerRoot(server), path)) // A fault may have removed it.
		}
		return files[path]
	}
	var replay lengthlog.Replay
	replay.Feed(readFile(remote.LengthsPath))
	named := map[lengthlog.Slice]bool{}
	for _, record := range replay.Records {
		for _, slice := range record.Slices {
			named[slice] = true
		}
	}
	for slice := range named {
		index, end := readFile(remote.GetIndexPath(slice.Pack)), slice.GetLengths().Index
		if int64(len(index)) < end {
			continue
		}
		if header, err := remote.DecodeHeader(slice, index[slice.IndexOffset:slice.GetTableOffset()]); err == nil {
			pathCount += len(header.ReusePaths)
		}
		for _, entry := range remote.ExtractTable(slice, index[slice.IndexOffset:end]).DecodeEntries() {
			if !entry.Base.IsZero() {
				deltaCount++
			}
		}
	}
	return deltaCount, pathCount
}
