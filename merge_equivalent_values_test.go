package bkv

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A content that starts with "+" is imported as an append-only file, and "-" deletes the key.
func TestMergeTreatsSegmentsAsTheirContent(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ base, ours, theirs, expected string }{
		{"-", "+a\n", "a\n", "a\n"},
		{"old\n", "+a\n", "a\n", "a\n"},
		{"a\n", "+a\n", "b\n", "b\n"},
		{"+a\n", "a\n", "+a\nb\n", "a\nb\n"},
		{"+a\n", "a\n", "-", ""},
		{"a\n", "+a\nb\n", "a\nc\n", "conflict"},
	} {
		ctx, repository := t.Context(), initRepositoryAt(t, new(int64(1)))
		commitContent := func(content string) {
			if _, isPresent := readAllValues(t, repository, "HEAD")["run.log"]; isPresent {
				mustSucceed(repository.Delete(ctx, "run.log"))
			}
			if directory := t.TempDir(); content[0] == '+' {
				mustSucceed(os.WriteFile(filepath.Join(directory, "run.log"), []byte(content[1:]), 0o666))
				mustReturn(repository.ImportDirectory(ctx, directory, ImportOptions{AppendOnly: []string{"*.log"}, Force: true, AddNew: true}))
			} else if content != "-" {
				mustSucceed(repository.PutBytes(ctx, "run.log", []byte(content)))
			}
			commitKey(t, repository, "marker"+filepath.Base(t.TempDir()), "1")
		}
		commitKey(t, repository, "root", "1")
		commitContent(test.base)
		mustReturn(repository.CreateBranch(ctx, "lab", "main"))
		commitContent(test.ours)
		mustReturn(repository.Switch(ctx, "lab"))
		commitContent(test.theirs)
		_, err := repository.Merge(ctx, []string{"main"}, MergeOptions{})
		actual := readAllValues(t, repository, "HEAD")["run.log"]
		if errors.Is(err, ErrConflict) {
			actual, err = "conflict", nil
		}
		if err != nil || actual != test.expected {
			t.Errorf("%+q: the merge has %q and the error %v", test, actual, err)
		}
	}
}
