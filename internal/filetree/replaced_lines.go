package filetree

import (
	"bufio"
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
	"github.com/cuvela/bkv/internal/value"
)

// maxRotationCandidateCount is the number of files, newest first, that are compared with the lines that a log has dropped.
const maxRotationCandidateCount = 16

// LineChange says what an append-only file has done to the stored lines of its key.
type LineChange int

const (
	// LinesKept means that they start the file, or another one of its directory, as after a rotation.
	LinesKept LineChange = iota
	// LinesEdited means that the file is no shorter, and has seven eighths of them in place, as one with a header or a footer can.
	LinesEdited
	// LinesDropped is any other case, as that of a log that was created again.
	LinesDropped
)

// findLineChange compares the file, which has size bytes, with the segments of its key, or with its ordinary value.
func (r *fileReader) findLineChange(ctx context.Context, size int64) (LineChange, error) {
	var segments []tree.Entry
	var length int64
	for entry, err := range tree.Scan(ctx, r.target.Objects, r.target.Root, []byte(segment.GetPrefix(r.key))) {
		if err != nil {
			return LinesKept, err
		} else if segment.IsKey(entry.Key) {
			segments, length = append(segments, tree.Entry{Value: entry.Value}), length+entry.Value.Size
		}
	}
	if len(segments) == 0 {
		stored, found, err := tree.Get(ctx, r.target.Objects, r.target.Root, []byte(r.key))
		if err != nil || !found || stored.Size == 0 {
			return LinesKept, err
		}
		segments, length = []tree.Entry{{Value: stored}}, stored.Size
	}
	startsWithSegments := func(content io.ReaderAt) bool {
		var offset int64
		return !slices.ContainsFunc(segments, func(entry tree.Entry) bool {
			offset += entry.Value.Size
			return hashContent(ctx, io.NewSectionReader(content, offset-entry.Value.Size, entry.Value.Size)) != entry.Value
		})
	}
	if startsWithSegments(r) {
		return LinesKept, nil
	}
	directory := filepath.Dir(r.file.Name())
	for range 2 { // a rotation may rename the files during the first search
		for _, candidate := range r.listRotationCandidates(directory, length) {
			if file, err := openForReading(ctx, os.OpenFile, filepath.Join(directory, candidate.Name())); err == nil {
				isRotated := startsWithSegments(file)
				if file.Close(); isRotated {
					return LinesKept, nil
				}
			}
		}
	}
	if size < length {
		return LinesDropped, ctx.Err()
	}
	comparer := &lineComparer{file: bufio.NewReader(io.NewSectionReader(r, 0, size))}
	if slices.ContainsFunc(segments, func(entry tree.Entry) bool {
		return value.Copy(ctx, comparer, r.target.Objects, entry.Value) != nil
	}) {
		return LinesDropped, ctx.Err() // a lazy clone may have freed them
	}
	if comparer.isChanged { // the last line has no ending
		comparer.endLine()
	}
	switch {
	case comparer.changedCount == 0:
		return LinesKept, nil
	case 8*comparer.changedCount <= comparer.lineCount:
		return LinesEdited, nil
	}
	return LinesDropped, nil
}

// lineComparer counts the lines that are written to it, and those that file lacks at the same offset. It ignores NUL bytes, which
// a preallocated log overwrites.
type lineComparer struct {
	file                    *bufio.Reader
	lineCount, changedCount int64
	isChanged               bool
}

func (c *lineComparer) Write(stored []byte) (int, error) {
	for index, expected := range stored {
		actual, err := c.file.ReadByte()
		if err != nil {
			return index, err
		}
		if c.isChanged = c.isChanged || (expected != 0 && actual != expected); expected == '\n' {
			c.endLine()
		}
	}
	return len(stored), nil
}

func (c *lineComparer) endLine() {
	if c.lineCount++; c.isChanged {
		c.changedCount, c.isChanged = c.changedCount+1, false
	}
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
