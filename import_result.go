package bkv

import (
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/filetree"
)

// ImportResult describes a completed import.
type ImportResult struct {
	// KeyCount is the number of files read, or of lines with a key, whether or not they changed anything.
	KeyCount int64 `json:"key_count"`
	// AddedCount, ModifiedCount and DeletedCount are the numbers of keys that differ from the staged
	// state before the import. For an input with commit lines, they are sums over its commits.
	AddedCount    int64 `json:"added_count"`
	ModifiedCount int64 `json:"modified_count"`
	DeletedCount  int64 `json:"deleted_count"`
	// MergedCount is the number of files that were merged with a newer value of their key.
	MergedCount int64 `json:"merged_count,omitempty"`
	// GrowingCount is the number of files that were imported while they were being appended to. Growing lists
	// the first MaxSkippedKeys of them.
	GrowingCount int64         `json:"growing_count,omitempty"`
	Growing      []GrowingFile `json:"growing,omitempty"`
	// SkippedCount is the number of files and directories that were not imported. Skipped lists the
	// first MaxSkippedKeys of each cause.
	SkippedCount int64         `json:"skipped_count"`
	Skipped      []SkippedFile `json:"skipped"`
	// Warnings describes up to MaxSkippedKeys results that are probably unexpected.
	Warnings []string `json:"warnings,omitempty"`
	// CommitCount is the number of commit lines, and Commit the commit of the last one.
	CommitCount int64 `json:"commit_count"`
	Commit      Hash  `json:"commit,omitzero"`
}

// GrowingFile is a file that is still being appended to. A later import stages the rest.
type GrowingFile struct {
	// Path is relative to the imported directory, with "/" as the separator.
	Path string `json:"path"`
	// ImportedBytes is the length of the imported prefix, and Size that of the file at the time.
	ImportedBytes int64 `json:"imported_bytes"`
	Size          int64 `json:"size"`
}

// SkippedFile is a file or directory that was not imported. Its keys keep their values.
type SkippedFile struct {
	// Path is relative to the imported directory, with "/" as the separator.
	Path  string    `json:"path"`
	Cause SkipCause `json:"cause"`
	// Reason explains Cause to a person.
	Reason string `json:"reason"`
}

// SkipCause classifies why a file was not imported.
type SkipCause string

// The causes of a SkippedFile.
const (
	// SkipExcluded marks a match of ImportOptions.Exclude.
	SkipExcluded = SkipCause(filetree.SkipExcluded)
	// SkipTooRecent marks a file that was modified within ImportOptions.MinAge.
	SkipTooRecent = SkipCause(filetree.SkipTooRecent)
	// SkipTooLarge marks a file that is larger than ImportOptions.MaxSize.
	SkipTooLarge = SkipCause(filetree.SkipTooLarge)
	// SkipNotRegular marks a symbolic link, device, pipe or socket.
	SkipNotRegular = SkipCause(filetree.SkipNotRegular)
	// SkipReserved marks the name ".git", which an export would not write.
	SkipReserved = SkipCause(filetree.SkipReserved)
	// SkipEmptyDirectory marks an empty subdirectory whose keys ImportOptions.DeleteMissing would delete.
	SkipEmptyDirectory = SkipCause(filetree.SkipEmptyDirectory)
	// SkipRemoved marks an entry that was removed or renamed after it was listed.
	SkipRemoved = SkipCause(filetree.SkipRemoved)
	// SkipChanging marks a file that changed during every attempt to read it.
	SkipChanging = SkipCause(filetree.SkipChanging)
	// SkipUnreadable marks an entry that could not be opened or read.
	SkipUnreadable = SkipCause(filetree.SkipUnreadable)
	// SkipInvalidName marks a path that is not UTF-8, or is too long for a key.
	SkipInvalidName = SkipCause(filetree.SkipInvalidName)
	// SkipStale marks a file that is unchanged since it was last exported or imported, while its key is not.
	SkipStale SkipCause = "stale"
	// SkipConflict marks a file that has changed, as its key has, in ways that no rule merges.
	SkipConflict SkipCause = "conflict"
)

// IsFailure reports whether c marks data that should have been imported: SkipChanging, SkipUnreadable,
// SkipInvalidName or SkipConflict.
func (c SkipCause) IsFailure() bool {
	return c == SkipChanging || c == SkipUnreadable || c == SkipInvalidName || c == SkipConflict
}

func (i *importer) addSkippedFile(file filetree.SkippedFile) {
	cause := SkipCause(file.Cause)
	i.result.SkippedCount++
	i.skippedCounts[cause]++
	if i.skippedCounts[cause] <= MaxSkippedKeys {
		i.result.Skipped = append(i.result.Skipped, SkippedFile{Path: file.Path, Cause: cause, Reason: file.Reason})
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
		if cause.IsFailure() {
			failureCount += count
		}
	}
	if failureCount == 0 {
		return nil
	}
	// KeyCount includes the files that were read and then found in conflict.
	return failure.Errorf(ErrIncomplete, "%d of %d files could not be imported; the others are staged",
		failureCount, max(failureCount+i.result.KeyCount-i.skippedCounts[SkipConflict], failureCount))
}
