package worktree

import (
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
)

// ImportResult has the fields of bkv.ImportResult, which documents them.
type ImportResult struct {
	KeyCount      int64
	AddedCount    int64
	ModifiedCount int64
	DeletedCount  int64
	MergedCount   int64
	GrowingCount  int64
	Growing       []GrowingFile
	SkippedCount  int64
	Skipped       []filetree.SkippedFile
	Warnings      []string
	CommitCount   int64
	Commit        Hash
}

// GrowingFile has the fields of bkv.GrowingFile, which documents them.
type GrowingFile struct {
	Path          string
	ImportedBytes int64
	Size          int64
}

// The causes of a SkippedFile besides those of package filetree.
const (
	SkipStale    filetree.SkipCause = "stale"
	SkipConflict filetree.SkipCause = "conflict"
)

// IsFailure reports whether cause marks data that should have been imported.
func IsFailure(cause filetree.SkipCause) bool {
	return cause == filetree.SkipChanging || cause == filetree.SkipUnreadable || cause == filetree.SkipInvalidName || cause == SkipConflict ||
		cause == filetree.SkipNoSpace || cause == filetree.SkipUnavailable
}

func (i *importer) addSkippedFile(file filetree.SkippedFile) {
	cause := file.Cause
	i.result.SkippedCount++
	i.skippedCounts[cause]++
	if i.skippedCounts[cause] <= MaxSkippedKeys {
		i.result.Skipped = append(i.result.Skipped, file)
	}
	ensureCallback(i.options.ReportSkipped)(file.Path)
}

func (i *importer) addGrowingFile(file GrowingFile) {
	if i.result.GrowingCount++; i.result.GrowingCount <= MaxSkippedKeys {
		i.result.Growing = append(i.result.Growing, file)
	}
}

func (i *importer) addWarning(message string) {
	if len(i.result.Warnings) < MaxSkippedKeys {
		i.result.Warnings = append(i.result.Warnings, message)
	}
}

// checkComplete returns ErrIncomplete if a file was skipped because of a failure.
func (i *importer) checkComplete() error {
	var failureCount int64
	for cause, count := range i.skippedCounts {
		if IsFailure(cause) {
			failureCount += count
		}
	}
	if failureCount == 0 {
		return nil
	}
	// KeyCount includes the files that were read and then found in conflict.
	return failure.Errorf(failure.ErrIncomplete, "%d of %d files could not be imported; the others are staged",
		failureCount, max(failureCount+i.result.KeyCount-i.skippedCounts[SkipConflict], failureCount))
}
