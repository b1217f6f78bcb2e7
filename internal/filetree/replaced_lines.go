package filetree

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/cuvela/bkv/internal/segment"
	"github.com/cuvela/bkv/internal/tree"
)

// maxRotationCandidateCount is the number of files, newest first, that are compared with the lines that a log has dropped.
const maxRotationCandidateCount = 16

// dropsStoredLines reports whether the segments of the file's key start neither that file, nor another one of its directory, as they
// do after a rotation.
func (r *fileReader) dropsStoredLines(ctx context.Context) (bool, error) {
	var segments []tree.Entry
	var length int64
	for entry, err := range tree.Scan(ctx, r.source.target.Objects, r.source.target.Root, []byte(segment.GetPrefix(r.key))) {
		if err != nil {
			return false, err
		} else if segment.IsKey(entry.Key) {
			segments, length = append(segments, tree.Entry{Value: entry.Value}), length+entry.Value.Size
		}
	}
	startsWithSegments := func(content io.ReaderAt) bool {
		var offset int64
		return !slices.ContainsFunc(segments, func(entry tree.Entry) bool {
			offset += entry.Value.Size
			return hashContent(ctx, io.NewSectionReader(content, offset-entry.Value.Size, entry.Value.Size)) != entry.Value
		})
	}
	if startsWithSegments(r) {
		return false, nil
	}
	directory := filepath.Dir(r.file.Name())
	for range 2 { // a rotation may rename the files during the first search
		for _, candidate := range r.listRotationCandidates(directory, length) {
			if file, err := openForReading(ctx, os.OpenFile, filepath.Join(directory, candidate.Name())); err == nil {
				isRotated := startsWithSegments(file)
				if file.Close(); isRotated {
					return false, nil
				}
			}
		}
	}
	return true, ctx.Err()
}

// listRotationCandidates returns the newest files beside that of r that are imported, and have at least minSize bytes.
func (r *fileReader) listRotationCandidates(directory string, minSize int64) (candidates []fs.FileInfo) {
	for entry, err := range listDirectory(directory) {
		if err != nil || !entry.Type().IsRegular() || entry.Name() == path.Base(r.path) || isOwnName(entry.Name()) ||
			r.source.excludes.findMatch(path.Join(path.Dir(r.path), entry.Name()), false) != "" {
			continue
		}
		if info, err := entry.Info(); err == nil && info.Size() >= minSize {
			index, _ := slices.BinarySearchFunc(candidates, info, func(a, b fs.FileInfo) int {
				return cmp.Compare(b.ModTime().UnixNano(), a.ModTime().UnixNano())
			})
			candidates = slices.Insert(candidates, index, info)
			candidates = candidates[:min(len(candidates), maxRotationCandidateCount)]
		}
	}
	return candidates
}
