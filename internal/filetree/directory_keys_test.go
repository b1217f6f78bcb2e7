package filetree

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// On a file system that ignores case, an export writes every key into the directory "Run".
func TestFileKeepsItsKeyIfTwoDirectoriesDifferInCase(t *testing.T) {
	t.Parallel()
	directory, objects := t.TempDir(), &object.Memory{}
	existing := []string{"RUN/day/c", "Run/Day/b", "Run/a", "run/only/d", "run/z"}
	keysByPath := map[string]string{
		"Run/a": "Run/a", "Run/z": "run/z", "Run/Day/b": "Run/Day/b", "Run/Day/c": "RUN/day/c", "Run/only/d": "run/only/d",
		"Run/new": "Run/new", "Run/only/new": "run/only/new",
	}
	for path := range keysByPath {
		mustSucceed(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o777))
		mustSucceed(t, os.WriteFile(filepath.Join(directory, path), nil, 0o666))
	}
	root, err := tree.Apply(t.Context(), objects, tree.EmptyRoot, pipeline.Convert(pipeline.IterateSlice(existing), func(key string) tree.Entry {
		return tree.Entry{Key: []byte(key), Value: value.Ref{Hash: object.Hash{1}}}
	}))
	mustSucceed(t, err)
	source, err := NewSource(directory, staging.Target{Objects: objects, Root: root}, ReadOptions{ReportWarning: func(string) {}})
	mustSucceed(t, err)
	actual := map[string]string{}
	w := walker{source: source, visibleCount: new(0), ignoresCase: true, yield: func(file sourceFile, _ error) bool {
		actual[file.path] = file.key
		return true
	}}
	if mustSucceed(t, w.walkDirectory(t.Context(), "", "")); !maps.Equal(actual, keysByPath) {
		t.Errorf("the files have the keys %v, expected %v", actual, keysByPath)
	}
	createMap := func() *NameMap {
		return newNameMap(t.Context(), objects, []object.Hash{root}, directory, "", func() bool { return true })
	}
	for path, key := range keysByPath {
		if actualKey, actualPath := createMap().GetKey(path), createMap().GetPath(key); actualKey != key || actualPath != path {
			t.Errorf("GetKey(%q) = %q, and GetPath(%q) = %q", path, actualKey, key, actualPath)
		}
	}
}
