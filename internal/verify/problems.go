package verify

import (
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
)

// listContentProblems describes the corrupt table, or the corrupt objects, of checked.
func listContentProblems(checked *download.CheckedSlice) (problems []remote.Problem) {
	if !checked.HasTable {
		path := remote.GetIndexPath(checked.Pack)
		message := fmt.Sprintf("the object table at offset %d of %s is corrupt", checked.GetTableOffset(), path)
		return []remote.Problem{{Path: path, Message: message}}
	}
	path := remote.GetDataPath(checked.Pack)
	for _, hash := range checked.ListCorrupt() {
		message := fmt.Sprintf("object %s in the slice at offset %d of %s is corrupt", hash, checked.DataOffset, path)
		problems = append(problems, remote.Problem{Path: path, Object: hash, Message: message})
	}
	return problems
}

// newHeaderProblem describes the corrupt header of slice.
func newHeaderProblem(slice lengthlog.Slice) remote.Problem {
	path := remote.GetIndexPath(slice.Pack)
	return remote.Problem{Path: path, Message: fmt.Sprintf("the slice header at offset %d of %s is corrupt", slice.IndexOffset, path)}
}

// newEntryProblem describes a slice that is needed, and that no entry commits.
func newEntryProblem(slice lengthlog.Slice) remote.Problem {
	message := fmt.Sprintf("no entry commits the slice at offset %d of %s", slice.DataOffset, remote.GetDataPath(slice.Pack))
	return remote.Problem{Path: remote.LengthsPath, Message: message}
}

// removeRepeatedObjects removes the problems without a path whose object another problem reports.
func removeRepeatedObjects(problems []remote.Problem) []remote.Problem {
	isReported := map[object.Hash]bool{}
	for _, problem := range problems {
		isReported[problem.Object] = isReported[problem.Object] || problem.Path != ""
	}
	return slices.DeleteFunc(problems, func(problem remote.Problem) bool {
		isRepeated := problem.Path == "" && isReported[problem.Object]
		isReported[problem.Object] = true
		return isRepeated
	})
}
