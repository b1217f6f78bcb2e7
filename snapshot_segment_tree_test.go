package bkv

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEntryOfACommittedLogOutlivesTheStagedTree(t *testing.T) {
	t.Parallel()
	ctx, repository, directory := t.Context(), mustInit(t), t.TempDir()
	importLog := func(content string) Entry {
		mustSucceed(os.WriteFile(filepath.Join(directory, "pump.log"), []byte(content), 0o666))
		mustReturn(repository.ImportDirectory(ctx, directory, ImportOptions{AppendOnly: []string{"*.log"}}))
		return mustReturn(mustReturn(repository.OpenSnapshot(ctx, Staged)).StatKeys(ctx, []string{"pump.log"}))[0]
	}
	expectContent := func(entry Entry, expected string) {
		t.Helper()
		for piece, err := range repository.ReadRanges(ctx, []Range{{Entry: entry, Length: entry.Size}}) {
			if err != nil || string(piece.Data) != expected {
				t.Errorf("ReadRanges = %q, %v; expected %q", piece.Data, err, expected)
			}
		}
	}
	importLog("first\n")
	mustReturn(repository.Commit(ctx, "Add the log"))
	mustSucceed(repository.PutBytes(ctx, "summary", []byte("1")))
	entry := importLog("first\n")
	for _, content := range []string{"2", "3", "4"} {
		mustSucceed(repository.PutBytes(ctx, "summary", []byte(content)))
		mustReturn(repository.CollectGarbage(ctx, GCOptions{}))
	}
	expectContent(entry, "first\n")
	entry.SegmentTree = Hash{1} // as after a collection of a dropped commit
	expectContent(entry, "first\n")
	expectContent(importLog("first\nsecond\n"), "first\nsecond\n")
	for piece, err := range repository.ReadRanges(ctx, []Range{{Entry: entry, Length: entry.Size}}) {
		if err == nil {
			t.Errorf("ReadRanges = %q for a missing tree and another staged value, expected an error", piece.Data)
		}
	}
}
