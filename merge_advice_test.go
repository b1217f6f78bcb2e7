package bkv

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/vfs"
)

// initRepositoryAt returns a repository in memory whose commits have the Unix time in seconds.
func initRepositoryAt(t *testing.T, seconds *int64) *Repository {
	getTime := func() time.Time { return time.Unix(*seconds, 0) }
	repository := mustReturn(Init("/repository", Options{Author: "tester", GetTime: getTime, fileSystem: vfs.NewMemory()}))
	t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

func TestAdviceExcludesTheLabWithAnIncompleteTable(t *testing.T) {
	for _, incomplete := range []string{"", "\n", "id,ga", "id,gain\n", "id,gain\n1,1."} {
		for seconds := range int64(20) { // the time changes the hashes, which decide the order of the heads
			repository := initRepositoryAt(t, &seconds)
			commitKey(t, repository, RulesKey, "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nkey = 'id'\n")
			commitKey(t, repository, "t.csv", "id,gain\n1,1.00\n2,1.00\n")
			for index, table := range []string{"id,gain\n1,1.1\n2,1.00\n", incomplete, "id,gain\n1,1.00\n2,1.2\n"} {
				mustReturn(repository.SwitchToNewBranch(t.Context(), fmt.Sprint("lab/", index), "main"))
				commitKey(t, repository, "t.csv", table)
			}
			mustReturn(repository.Switch(t.Context(), "main"))
			result, err := repository.Merge(t.Context(), []string{"lab/*"}, MergeOptions{})
			if !errors.Is(err, ErrConflict) || !slices.Equal(result.ConflictingBranches, []string{"lab/1"}) {
				t.Errorf("table %q at time %d: ConflictingBranches = %q, %v", incomplete, seconds, result.ConflictingBranches, err)
			}
		}
	}
}
