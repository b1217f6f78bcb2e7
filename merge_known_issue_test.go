package bkv

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

func TestKnownIssueConflictOfAnAppendOnlyFileDescribesItsManifest(t *testing.T) {
	t.Parallel()
	ctx, repository := t.Context(), initRepositoryAt(t, new(int64(1)))
	importLog := func(content string) {
		directory := t.TempDir()
		mustSucceed(os.WriteFile(filepath.Join(directory, "run.log"), []byte(content), 0o666))
		mustReturn(repository.ImportDirectory(ctx, directory, ImportOptions{AppendOnly: []string{"*.log"}, Force: true, AddNew: true}))
		mustReturn(repository.Commit(ctx, "Import"))
	}
	importLog("a\n")
	mustReturn(repository.CreateBranch(ctx, "lab", "main"))
	importLog("a\nb\n")
	mustReturn(repository.Switch(ctx, "lab"))
	importLog("a\nb\nc\n")
	result, err := repository.Merge(ctx, []string{"main"}, MergeOptions{})
	if len(result.Conflicts) != 1 {
		t.Fatalf("Merge = %+v, %v; expected one conflict", result, err)
	}
	var failure error
	conflict, expected := result.Conflicts[0], []int64{2, 6, 4}
	if sizes := []int64{conflict.Base.Size, conflict.Ours.Size, conflict.Theirs[0].Value.Size}; !slices.Equal(sizes, expected) {
		failure = fmt.Errorf("the report has the sizes %v, expected %v", sizes, expected)
	}
	knownissue.ExpectFailure(t, "ME10", "the report has the sizes", failure)
}
