package bkv_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestCloneDoesNotReconfigureAnInterruptedCloneThatIsInUse(t *testing.T) {
	servers, other, ctx, directory := StartOnHTTP(t, 1), StartOnHTTP(t, 1), t.Context(), t.TempDir()
	SaveNewCommit(t, servers.CloneFrom(), "key")
	failing := servers.WithReadHook(0, func(string) error { return transport.ErrRejected })
	MustSucceed(MustReturn(bkv.Init(directory, servers.Options)).Close())
	if _, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: failing.Options}); err == nil {
		t.Fatal("the first clone succeeded")
	}
	used := MustReturn(bkv.Open(directory, servers.Options))
	defer used.Close()
	MustReturn(used.Pull(ctx, bkv.PullOptions{}))
	MustSucceed(used.AddRemote(ctx, "backup", other.URLs...))
	for _, step := range []struct {
		urls        []string
		expectedErr error
	}{{other.URLs, bkv.ErrExists}, {servers.URLs, nil}} {
		clone, _, err := bkv.Clone(ctx, step.urls, directory, bkv.CloneOptions{Options: servers.Options})
		if err == nil {
			MustSucceed(clone.Close())
		}
		if !errors.Is(err, step.expectedErr) {
			t.Errorf("Clone(%q) = %v, expected %v", step.urls, err, step.expectedErr)
		}
		for name, expected := range map[string][]string{"origin": servers.URLs, "backup": other.URLs} {
			if actual, err := used.GetRemote(name); !slices.Equal(actual.URLs, expected) {
				t.Errorf("remote %s has the URLs %q (%v), expected %q", name, actual.URLs, err, expected)
			}
		}
	}
}

func TestInterruptedCloneMergesTheUnrelatedBranchesOfItsOrigin(t *testing.T) {
	servers, ctx, directory := StartOnHTTP(t, 1), t.Context(), t.TempDir()
	for index, lab := range []*bkv.Repository{servers.CloneFrom(), servers.CloneFrom()} {
		MustSucceed(SwitchTo(ctx, lab, fmt.Sprint("lab/", index)))
		SaveNewCommit(t, lab, fmt.Sprint("key", index))
	}
	failing := servers.WithReadHook(0, func(string) error { return transport.ErrRejected })
	MustSucceed(MustReturn(bkv.Init(directory, servers.Options)).Close())
	if _, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: failing.Options}); err == nil {
		t.Fatal("the clone succeeded")
	}
	used := MustReturn(bkv.Open(directory, servers.Options))
	defer used.Close()
	MustReturn(used.Fetch(ctx, bkv.FetchOptions{}))
	if _, err := used.Merge(ctx, []string{"origin/lab/*"}, bkv.MergeOptions{}); err != nil {
		t.Errorf("merge = %v", err)
	}
}
