package bkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/remote"
)

// startRepairRemote starts a remote whose clients write small parts and packs.
func startRepairRemote(t *testing.T, serverCount int) *testRemote {
	return startRepairRemoteWithFormat(t, serverCount, LatestFormat)
}

func startRepairRemoteWithFormat(t *testing.T, serverCount, version int) *testRemote {
	t.Parallel()
	servers := startRemoteWithFormat(t, serverCount, version)
	servers.options.Remote.adjustEnvironment = func(environment *remote.Environment) {
		environment.Sizes = remote.Sizes{Part: 16 << 10, Pack: 256 << 10, Reserve: 1 << 10}
	}
	return servers
}

// pushHistory pushes main and two branches, in small and large pushes with merges both ways, and
// returns the clone that did.
func (r *testRemote) pushHistory(prefix string) *Repository {
	ctx, lab := r.t.Context(), r.cloneFrom()
	commitRandomValues(r.t, lab, prefix+"base", 60, 2000)
	mustReturn(lab.Push(ctx, PushOptions{}))
	for round := range 3 {
		for _, branch := range []string{prefix + "a", prefix + "b"} {
			mustSucceed(switchTo(ctx, lab, branch))
			commitRandomValues(r.t, lab, fmt.Sprint(branch, round), 3+20*(round%2), 1000)
			if round == 2 {
				mustReturn(lab.Merge(ctx, []string{"main"}, MergeOptions{}))
			}
			mustReturn(lab.Push(ctx, PushOptions{}))
		}
		mustSucceed(switchTo(ctx, lab, "main"))
		mustReturn(lab.Merge(ctx, []string{prefix + "a"}, MergeOptions{}))
		commitRandomValues(r.t, lab, fmt.Sprint(prefix, "main", round), 2, 100)
		mustReturn(lab.Push(ctx, PushOptions{}))
	}
	return lab
}

// replaceDisk empties a server's directory, and fills it from backup unless that is empty.
func (r *testRemote) replaceDisk(index int, backup string) {
	for _, entry := range r.listFiles(index, ".") {
		mustSucceed(os.RemoveAll(filepath.Join(r.roots[index], entry.Name())))
	}
	if backup != "" {
		mustSucceed(os.CopyFS(r.roots[index], os.DirFS(backup)))
	}
}

func (r *testRemote) backUp(index int) string {
	backup := r.t.TempDir()
	mustSucceed(os.CopyFS(backup, os.DirFS(r.roots[index])))
	return backup
}

func (r *testRemote) cloneLazily() *Repository {
	repository, _, err := Clone(r.t.Context(), r.urls, r.t.TempDir(), CloneOptions{Options: r.options, Lazy: true})
	var partial *PartialError
	if !errors.As(err, &partial) {
		mustSucceed(err)
	} else if !errors.Is(errors.Join(slices.Collect(maps.Values(partial.Causes))...), ErrCorrupt) {
		r.t.Fatalf("the clone is partial, although no server has lost data: %v", err)
	}
	r.t.Cleanup(func() { mustSucceed(repository.Close()) })
	return repository
}

func (r *testRemote) globFiles(index int, pattern string) []string {
	return mustReturn(filepath.Glob(filepath.Join(r.roots[index], pattern)))
}

func editFile(path string, edit func([]byte) []byte) {
	mustSucceed(os.Chmod(path, 0o644))
	mustSucceed(os.WriteFile(path, edit(mustReturn(os.ReadFile(path))), 0o644))
}

// damageValue changes a byte of each copy of a value in the files, and returns the last such file.
func damageValue(t *testing.T, paths []string, value string) (damagedPath string) {
	for _, path := range paths {
		editFile(path, func(data []byte) []byte {
			if offset := bytes.Index(data, []byte(value)); offset >= 0 {
				data[offset], damagedPath = data[offset]^1, path
			}
			return data
		})
	}
	if damagedPath == "" {
		t.Fatal("no file holds the value")
	}
	return damagedPath
}

func expectRepair(t *testing.T, repository *Repository, options RepairOptions, expectedErr error) RepairResult {
	t.Helper()
	result, err := repository.Repair(t.Context(), options)
	if !errors.Is(err, expectedErr) {
		t.Fatalf("repair = %v with problems %v, expected %v", err, result.Problems, expectedErr)
	}
	return result
}

// expectIntact checks that the remote passes verification, and that each server alone gives a clone of
// source's branches without a warning.
func (r *testRemote) expectIntact(source *Repository) {
	r.t.Helper()
	ctx := r.t.Context()
	if result, err := source.VerifyRemote(ctx, "", VerifyRemoteOptions{}); err != nil {
		r.t.Fatalf("verify = %v with problems %v", err, result.Problems)
	}
	strict := *r
	strict.options.Remote.OnWarning = func(message string) { r.t.Errorf("unexpected warning: %s", message) }
	for _, url := range r.urls {
		clone := strict.cloneFrom(url)
		mustReturn(clone.Verify(ctx))
		for _, branch := range mustReturn(source.listRefs(branchNamespace)) {
			if head, err := clone.Resolve(ctx, "origin/"+branch.Name); head != branch.Commit {
				r.t.Errorf("%s has %s at %s (%v), expected %s", url, branch.Name, head, err, branch.Commit)
			}
		}
	}
}

// switchTo makes branch current. It creates it, at start or else at the current commit, if necessary.
func switchTo(ctx context.Context, repository *Repository, branch string, start ...string) error {
	if _, err := repository.Switch(ctx, branch); !errors.Is(err, ErrNotFound) {
		return err
	}
	_, err := repository.SwitchToNewBranch(ctx, branch, append(start, "HEAD")[0])
	return err
}

// expectHeads checks that a clone of one server alone has the expected head for each branch.
func (r *testRemote) expectHeads(serverIndex int, expected map[string]Hash) {
	r.t.Helper()
	clone := r.cloneFrom(r.urls[serverIndex])
	for branch, expectedHead := range expected {
		if head, err := clone.Resolve(r.t.Context(), "origin/"+branch); head != expectedHead {
			r.t.Errorf("server %d has %s at %s (%v), expected %s", serverIndex, branch, head, err, expectedHead)
		}
	}
}
