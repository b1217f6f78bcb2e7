package bkv

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

// BenchmarkReportRenamedRows reports the conflict of one edit with new keys for all rows of a large table.
func BenchmarkReportRenamedRows(b *testing.B) {
	repository := mustReturn(Init("/repository", Options{Author: "tester", fileSystem: vfs.NewMemory()}))
	defer repository.Close()
	commitValue := func(key, text string) {
		mustSucceed(repository.Put(b.Context(), key, strings.NewReader(text)))
		mustReturn(repository.Commit(b.Context(), "edit"))
	}
	table := []byte("id,a,b\n")
	for row := range 200_000 {
		table = fmt.Appendf(table, "r%d,%[1]d,0\n", row)
	}
	commitValue(RulesKey, "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nkey = 'id'\n")
	commitValue("t.csv", string(table))
	mustReturn(repository.SwitchToNewBranch(b.Context(), "lab", "main"))
	commitValue("t.csv", strings.ReplaceAll(string(table), "r", "s"))
	mustReturn(repository.Switch(b.Context(), "main"))
	commitValue("t.csv", strings.Replace(string(table), "r14,14,0", "r14,14,1", 1))
	for b.Loop() {
		if _, err := repository.Merge(b.Context(), []string{"lab"}, MergeOptions{}); !errors.Is(err, ErrConflict) {
			b.Fatalf("Merge returned %v; expected ErrConflict", err)
		}
	}
}
