package remotetest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
)

// NewClone returns a clone of branches, or of all branches if there are none. The caller closes it.
func (r *Remote) NewClone(t *testing.T, isLazy bool, branches ...string) *bkv.Repository {
	t.Helper()
	options := bkv.CloneOptions{Options: r.Options, Lazy: isLazy, Branches: branches}
	repository, _, err := bkv.Clone(t.Context(), r.URLs, t.TempDir(), options)
	if err != nil {
		t.Fatal(err)
	}
	return repository
}

// OpenClone is NewClone for a repository that stays open until the test ends.
func (r *Remote) OpenClone(isLazy bool, branches ...string) *bkv.Repository {
	r.T.Helper()
	repository := r.NewClone(r.T, isLazy, branches...)
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	return repository
}

// CloneFrom clones the given URLs, or the whole remote if there are none. One server of a pair suffices.
func (r *Remote) CloneFrom(urls ...string) *bkv.Repository {
	r.T.Helper()
	if len(urls) == 0 {
		urls = r.URLs
	}
	repository, _, err := bkv.Clone(r.T.Context(), urls, r.T.TempDir(), bkv.CloneOptions{Options: r.Options})
	var expectedErr error
	if len(urls) < len(r.URLs) {
		expectedErr = bkv.ErrPartial
	}
	if !errors.Is(err, expectedErr) {
		r.T.Fatalf("clone %v: %v, expected %v", urls, err, expectedErr)
	}
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	return repository
}

// CloneLazily returns a lazy clone, also while a server has lost data.
func (r *Remote) CloneLazily() *bkv.Repository {
	repository, _, err := bkv.Clone(r.T.Context(), r.URLs, r.T.TempDir(), bkv.CloneOptions{Options: r.Options, Lazy: true})
	var partial *bkv.PartialError
	if !errors.As(err, &partial) {
		MustSucceed(err)
	} else if !errors.Is(errors.Join(slices.Collect(maps.Values(partial.Causes))...), bkv.ErrCorrupt) {
		r.T.Fatalf("the clone is partial, although no server has lost data: %v", err)
	}
	r.T.Cleanup(func() { MustSucceed(repository.Close()) })
	return repository
}

// PushHistory pushes main and two branches, in small and large pushes with merges both ways, and
// returns the clone that did.
func (r *Remote) PushHistory(prefix string) *bkv.Repository {
	ctx, lab := r.T.Context(), r.CloneFrom()
	CommitRandomValues(r.T, lab, prefix+"base", 60, 2000)
	MustReturn(lab.Push(ctx, bkv.PushOptions{}))
	for round := range 3 {
		for _, branch := range []string{prefix + "a", prefix + "b"} {
			MustSucceed(SwitchTo(ctx, lab, branch))
			CommitRandomValues(r.T, lab, fmt.Sprint(branch, round), 3+20*(round%2), 1000)
			if round == 2 {
				MustReturn(lab.Merge(ctx, []string{"main"}, bkv.MergeOptions{}))
			}
			MustReturn(lab.Push(ctx, bkv.PushOptions{}))
		}
		MustSucceed(SwitchTo(ctx, lab, "main"))
		MustReturn(lab.Merge(ctx, []string{prefix + "a"}, bkv.MergeOptions{}))
		CommitRandomValues(r.T, lab, fmt.Sprint(prefix, "main", round), 2, 100)
		MustReturn(lab.Push(ctx, bkv.PushOptions{}))
	}
	return lab
}

// StartUsedPair returns a pair with enough pushes for its entries to record durable positions.
func StartUsedPair(t *testing.T) (*Remote, *bkv.Repository) {
	remote := StartOnHTTP(t, 2)
	repository := remote.CloneFrom()
	for index := range 3 {
		CommitRandomValues(t, repository, fmt.Sprint("push", index), 1, 100)
		MustReturn(repository.Push(t.Context(), bkv.PushOptions{}))
	}
	return remote, repository
}

// RunMaintenanceStep runs the maintenance that a push would start in a new lazy clone.
func (r *Remote) RunMaintenanceStep() {
	r.T.Helper()
	if err := RunMaintenanceStep(r.T.Context(), r.CloneLazily()); err != nil {
		r.T.Fatalf("maintenance: %v", err)
	}
}

// GetHealth returns the health that a new client finds for the server at index.
func (r *Remote) GetHealth(index int) bkv.ServerHealth {
	return MustReturn(bkv.GetRemoteStatus(r.T.Context(), r.URLs, r.Options.Remote))[index].Health
}

// RunMaintenanceStep runs the maintenance steps that are due on the default remote of repository.
func RunMaintenanceStep(ctx context.Context, repository *bkv.Repository) error {
	_, err := repository.PerformMaintenance(ctx, bkv.MaintenanceOptions{Mode: bkv.MaintenanceStep})
	return err
}
