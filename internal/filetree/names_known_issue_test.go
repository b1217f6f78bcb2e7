package filetree

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// On a file system that ignores case, an export writes both keys into the directory "Run".
func TestKnownIssueFileGetsANewKeyIfTwoDirectoriesDifferInCase(t *testing.T) {
	t.Parallel()
	directory, objects, expected := t.TempDir(), &object.Memory{}, []string{"Run/a", "run/z"}
	mustSucceed(t, os.Mkdir(filepath.Join(directory, "Run"), 0o777))
	for _, name := range []string{"a", "z"} {
		mustSucceed(t, os.WriteFile(filepath.Join(directory, "Run", name), nil, 0o666))
	}
	root, err := tree.Apply(t.Context(), objects, tree.EmptyRoot, pipeline.Convert(pipeline.IterateSlice(expected), func(key string) tree.Entry {
		return tree.Entry{Key: []byte(key), Value: value.Ref{Hash: object.Hash{1}}}
	}))
	mustSucceed(t, err)
	source, err := NewSource(directory, staging.Target{Objects: objects, Root: root}, ReadOptions{ReportWarning: func(string) {}})
	mustSucceed(t, err)
	var keys []string
	w := walker{source: source, visibleCount: new(0), ignoresCase: true, yield: func(file sourceFile, _ error) bool {
		keys = append(keys, file.key)
		return true
	}}
	mustSucceed(t, w.walkDirectory(t.Context(), "", ""))
	var failure error
	if slices.Sort(keys); !slices.Equal(keys, expected) {
		failure = fmt.Errorf("the files have the keys %v, expected %v", keys, expected)
	}
	knownissue.ExpectFailure(t, "TL12", "the keys [Run/a Run/z]", failure)
}
