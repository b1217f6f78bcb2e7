package bkv

import (
	"errors"
	"testing"
)

func TestNoMoveOfTheBranchAbsorbsAStagedValue(t *testing.T) {
	ctx, repository := t.Context(), mustInit(t)
	commitKey(t, repository, "gain", "1.00")
	mustReturn(repository.SwitchToNewBranch(ctx, "experiment", "main"))
	commitKey(t, repository, "gain", "2.00")
	mustReturn(repository.Switch(ctx, "main"))
	mustSucceed(repository.PutBytes(ctx, "gain", []byte("2.00")))

	_, switchErr := repository.Switch(ctx, "experiment")
	_, dryRunErr := repository.Merge(ctx, []string{"experiment"}, MergeOptions{DryRun: true})
	_, mergeErr := repository.Merge(ctx, []string{"experiment"}, MergeOptions{})
	for name, err := range map[string]error{"switch": switchErr, "dry run": dryRunErr, "merge": mergeErr} {
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("%s returned %v, expected ErrInvalid", name, err)
		}
	}
	expectValue(t, repository, "HEAD", "gain", "1.00")
	expectValue(t, repository, Staged, "gain", "2.00")
}
