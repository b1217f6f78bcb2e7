package bkv

import (
	"errors"
	"slices"
	"testing"
)

func FuzzResolve(f *testing.F) {
	repository := mustInit(f)
	var commits []Hash
	for _, content := range []string{"1", "2", "3"} {
		mustSucceed(repository.PutBytes(f.Context(), "gain", []byte(content)))
		commits = append(commits, mustReturn(repository.Commit(f.Context(), content)))
	}
	for _, revision := range []string{"HEAD~1^", "refs/heads/main^0", "main@{3 days ago}", "@{2027-01-31 14:00}", commits[0].String()[:5]} {
		f.Add(revision)
	}
	f.Fuzz(func(t *testing.T, revision string) {
		commit, err := repository.Resolve(t.Context(), revision)
		if isResolved := err == nil && slices.Contains(commits, commit); !isResolved && !errors.Is(err, ErrInvalid) && !errors.Is(err, ErrNotFound) {
			t.Errorf("Resolve(%q) = %v, %v; expected a commit, ErrInvalid or ErrNotFound", revision, commit, err)
		}
	})
}
