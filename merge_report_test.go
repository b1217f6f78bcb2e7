package bkv

import (
	"os"
	"path/filepath"
	"testing"
)

func TestConflictOfAnAppendOnlyFileDescribesItsContent(t *testing.T) {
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
	conflict := result.Conflicts[0]
	for summary, expected := range map[*ValueSummary]string{conflict.Base: "a\n", conflict.Ours: "a\nb\nc\n", conflict.Theirs[0].Value: "a\nb\n"} {
		if summary.Size != int64(len(expected)) || summary.Text == nil || *summary.Text != expected {
			t.Errorf("the report has %+v, expected the size and text of %q", summary, expected)
		}
	}
}
