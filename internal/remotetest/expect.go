package remotetest

import (
	"errors"
	"iter"
	"maps"
	"testing"

	"github.com/cuvela/bkv"
)

// MustSucceed panics unless err is nil.
func MustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// MustReturn returns result, or panics with err.
func MustReturn[T any](result T, err error) T {
	MustSucceed(err)
	return result
}

// CollectItems returns the items of sequence, or panics with its error.
func CollectItems[T any](sequence iter.Seq2[T, error]) (items []T) {
	for item, err := range sequence {
		items = append(items, MustReturn(item, err))
	}
	return items
}

// ExpectPush pushes the current branch, and checks the result.
func ExpectPush(t *testing.T, repository *bkv.Repository, expectedStatus bkv.PushStatus, expectedErr error) bkv.PushResult {
	t.Helper()
	result, err := repository.Push(t.Context(), bkv.PushOptions{})
	if result.Status != expectedStatus || !errors.Is(err, expectedErr) {
		t.Fatalf("push = %q, %v; expected %q, %v", result.Status, err, expectedStatus, expectedErr)
	}
	return result
}

// ExpectRepair runs AnnounceReplacements and a repair, and checks its error.
func ExpectRepair(t *testing.T, repository *bkv.Repository, options bkv.RepairOptions, expectedErr error) bkv.RepairResult {
	t.Helper()
	options.Admit = AnnounceReplacements(repository, options.Remote) || options.Admit
	options.RolledBack = options.Admit // The tests also restore servers under their old identities.
	result, err := repository.Repair(t.Context(), options)
	if !errors.Is(err, expectedErr) {
		t.Fatalf("repair = %v with problems %v, expected %v", err, result.Problems, expectedErr)
	}
	return result
}

// ExpectRevision checks the commit that revision resolves to.
func ExpectRevision(t *testing.T, repository *bkv.Repository, revision string, expected bkv.Hash) {
	t.Helper()
	if commit, err := repository.Resolve(t.Context(), revision); commit != expected {
		t.Errorf("%s is %.12s (%v), expected %.12s", revision, commit, err, expected)
	}
}

// ExpectValue checks the value of key at revision.
func ExpectValue(t *testing.T, repository *bkv.Repository, revision, key, expected string) {
	t.Helper()
	if value, err := repository.Get(t.Context(), revision, key); err != nil || string(value) != expected {
		t.Fatalf("get %q at %s = %.40q, %v; expected %.40q", key, revision, value, err, expected)
	}
}

// ExpectIntact checks that the remote passes verification, and that each server alone gives a clone of
// source's branches without a warning.
func (r *Remote) ExpectIntact(source *bkv.Repository) {
	r.T.Helper()
	ctx := r.T.Context()
	if result, err := source.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); err != nil {
		r.T.Fatalf("verify = %v with problems %v", err, result.Problems)
	}
	strict := *r
	strict.Options.Remote.OnWarning = func(message string) { r.T.Errorf("unexpected warning: %s", message) }
	for _, url := range r.URLs {
		clone := strict.CloneFrom(url)
		MustReturn(clone.Verify(ctx))
		for _, branch := range MustReturn(source.ListBranches()) {
			if head, err := clone.Resolve(ctx, "origin/"+branch.Name); head != branch.Commit {
				r.T.Errorf("%s has %s at %s (%v), expected %s", url, branch.Name, head, err, branch.Commit)
			}
		}
	}
}

// ExpectHeads checks that a clone of one server alone has the expected head for each branch.
func (r *Remote) ExpectHeads(serverIndex int, expected map[string]bkv.Hash) {
	r.T.Helper()
	clone := r.CloneFrom(r.URLs[serverIndex])
	for branch, expectedHead := range expected {
		if head, err := clone.Resolve(r.T.Context(), "origin/"+branch); head != expectedHead {
			r.T.Errorf("server %d has %s at %s (%v), expected %s", serverIndex, branch, head, err, expectedHead)
		}
	}
}

// ExpectOnEachServer checks that a fresh clone of each server alone has the values of source's branch.
func (r *Remote) ExpectOnEachServer(source *bkv.Repository, branch string) {
	r.T.Helper()
	expected := ReadAllValues(r.T, source, branch)
	for _, url := range r.URLs {
		if actual := ReadAllValues(r.T, r.CloneFrom(url), "origin/"+branch); !maps.Equal(actual, expected) {
			r.T.Errorf("%s has %d values on %s, which differ from the %d expected", url, len(actual), branch, len(expected))
		}
	}
}
