package bkv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/fileserver"
	"github.com/cuvela/bkv/internal/remote"
)

// startRepairRemote starts a remote whose clients write small parts and packs.
func startRepairRemote(t *testing.T, serverCount int) *testRemote {
	t.Parallel()
	servers := startTestRemote(t, serverCount)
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
	mustSucceed(err)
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

func TestRepairRestoresALostServer(t *testing.T) {
	losses := map[string]func(r *testRemote, backup string){
		"empty disk": func(r *testRemote, _ string) { r.replaceDisk(0, "") },
		"old disk":   func(r *testRemote, backup string) { r.replaceDisk(0, backup) },
		"damaged format": func(r *testRemote, _ string) {
			editFile(r.globFiles(0, "format")[0], func(data []byte) []byte { return data[1:] })
		},
		"missing record": func(r *testRemote, _ string) { mustSucceed(os.Remove(r.globFiles(0, "lengths")[0])) },
		"zeroed entries": func(r *testRemote, _ string) {
			editFile(r.globFiles(0, "lengths")[0], func(data []byte) []byte { clear(data[len(data)/2:][:900]); return data })
		},
		"missing pack": func(r *testRemote, _ string) {
			for _, path := range r.globFiles(0, "packs/*")[:2] {
				mustSucceed(os.Remove(path))
			}
		},
		"short data files": func(r *testRemote, _ string) {
			for _, path := range r.globFiles(0, "packs/*.data") {
				editFile(path, func(data []byte) []byte { return data[:len(data)-1] })
			}
		},
		"damaged headers": func(r *testRemote, _ string) {
			for _, path := range r.globFiles(0, "packs/*.index") {
				editFile(path, func(data []byte) []byte { data[9] ^= 1; return data })
			}
		},
	}
	for name, lose := range losses {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			t.Run(fmt.Sprintf("%s of %d", name, serverCount), func(t *testing.T) {
				servers := startRepairRemote(t, serverCount)
				servers.pushHistory("old")
				backup := servers.backUp(0)
				lab := servers.pushHistory("new")
				operator := lab // a single server can only be restored from a clone
				if serverCount == 2 {
					operator = servers.cloneLazily()
				}
				lose(servers, backup)
				if result, err := lab.VerifyRemote(t.Context(), "", VerifyRemoteOptions{}); !errors.Is(err, ErrCorrupt) || len(result.Problems) == 0 {
					t.Errorf("verify = %v with problems %v, expected ErrCorrupt", err, result.Problems)
				}
				expectRepair(t, operator, RepairOptions{Quick: serverCount == 2 && strings.Contains(name, "disk")}, nil)
				servers.expectIntact(lab)
				if again := expectRepair(t, operator, RepairOptions{}, nil); again.DataBytes != 0 || again.Servers[0].Loss != "" {
					t.Errorf("a second repair sent %d bytes and found the loss %q", again.DataBytes, again.Servers[0].Loss)
				}
				commitRandomValues(t, lab, "after", 2, 100)
				expectPush(t, lab, PushSaved, nil)
				servers.expectIntact(lab)
			})
		}
	}
}

func TestRepairSurvivesRandomDamageAndFaults(t *testing.T) {
	for seed := range uint64(getRepairSeedCount()) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startRepairRemote(t, 2), rand.New(rand.NewPCG(seed, 9))
			lab := servers.pushHistory("lab")
			mustReturn(lab.Maintain(t.Context(), ""))
			operator := servers.cloneLazily()
			for range 2 {
				index := random.IntN(2)
				paths := slices.Concat(servers.globFiles(index, "packs/*"), servers.globFiles(index, "lengths"), servers.globFiles(index, "buckets/objects/*"))
				for range 1 + random.IntN(4) {
					editFile(paths[random.IntN(len(paths))], func(data []byte) []byte {
						start := random.IntN(len(data))
						clear(data[start:min(len(data), start+1+random.IntN(500))])
						return data
					})
				}
				servers.setFaults(fileserver.Faults{AbortRate: 0.03, LostReplyRate: 0.03, Seed: int64(seed)})
				expectRepair(t, operator, RepairOptions{}, nil)
				servers.setFaults(fileserver.Faults{})
				servers.expectIntact(lab)
			}
		})
	}
}

func getRepairSeedCount() int { return 4 }

func TestVerifyNamesADamagedObjectAndRepairReplacesOnlyItsSlice(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	path := damageValue(t, servers.globFiles(1, "packs/*.data"), readAllValues(t, lab, "main")["labbase/7"])
	result, err := VerifyRemote(t.Context(), servers.urls, VerifyRemoteOptions{}, servers.options.Remote)
	if !errors.Is(err, ErrCorrupt) || len(result.Problems) != 1 {
		t.Fatalf("verify = %v with problems %v, expected one", err, result.Problems)
	}
	if problem := result.Problems[0]; problem.URL != servers.urls[1] || !strings.HasSuffix(filepath.ToSlash(path), problem.Path) || problem.Object.IsZero() {
		t.Errorf("problem = %+v, expected an object in %s", problem, path)
	}
	repaired := expectRepair(t, servers.cloneLazily(), RepairOptions{}, nil)
	if repaired.DataBytes > 20<<10 || mustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch != 1 {
		t.Errorf("the repair sent %d bytes or started an epoch, expected one part", repaired.DataBytes)
	}
	servers.expectIntact(lab)
}

func TestRepairReportsAnObjectThatNoCopyHas(t *testing.T) {
	servers := startRepairRemote(t, 1)
	lab, operator := servers.pushHistory("lab"), servers.cloneLazily()
	damageValue(t, servers.globFiles(0, "packs/*.data"), readAllValues(t, lab, "main")["labbase/7"])
	if result := expectRepair(t, operator, RepairOptions{}, ErrCorrupt); len(result.Problems) != 1 || !result.Servers[0].IsInService {
		t.Errorf("result = %+v, expected one problem on a server in service", result)
	}
	expectRepair(t, lab, RepairOptions{}, nil)
	servers.expectIntact(lab)
}

func TestRepairReplacesDamagedLocalObjects(t *testing.T) {
	servers := startRepairRemote(t, 1)
	servers.pushHistory("lab")
	clone := servers.cloneFrom()
	expected := readAllValues(t, clone, "main")
	damageValue(t, mustReturn(filepath.Glob(filepath.Join(getStoreDirectory(clone.directory), "packs/*"))), expected["labbase/7"])
	if result := expectRepair(t, clone, RepairOptions{}, nil); result.LocalObjectCount != 1 || !maps.Equal(readAllValues(t, clone, "main"), expected) {
		t.Errorf("replaced %d local objects, expected 1 and the same values", result.LocalObjectCount)
	}
}

func TestRepairCatchesUpBothWaysAndLeavesASplit(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	operator := servers.cloneLazily()
	var splitHeads []Hash
	for index, url := range servers.urls {
		partial := servers.cloneFrom(url)
		splitHeads = append(splitHeads, commitRandomValues(t, partial, fmt.Sprint("split", index), 1, 10))
		expectPush(t, partial, PushPartial, ErrPartial)
		mustSucceed(switchTo(ctx, partial, fmt.Sprint("only", index)))
		commitRandomValues(t, partial, fmt.Sprint("only", index), 5, 100)
		expectPush(t, partial, PushPartial, ErrPartial)
	}
	if status := mustReturn(lab.GetRemoteStatus(ctx, ""))[0]; status.Health != ServerSplit || !slices.Equal(status.BehindRefs, []string{"heads/only1"}) {
		t.Errorf("status = %+v, expected a split and one ref behind", status)
	}
	if comparison := mustReturn(lab.VerifyRemote(ctx, "", VerifyRemoteOptions{Quick: true})).Comparison; comparison.OnlyFirstCount < 7 || comparison.OnlySecondCount < 7 {
		t.Errorf("comparison = %+v, expected at least 7 objects on each side", comparison)
	}
	result := expectRepair(t, operator, RepairOptions{Quick: true}, nil)
	if !slices.Equal(result.Splits, []string{"heads/main"}) || result.DataBytes > 40<<10 {
		t.Errorf("splits = %v after %d bytes, expected main after a few commits", result.Splits, result.DataBytes)
	}
	for index, status := range mustReturn(lab.GetRemoteStatus(ctx, "")) {
		if head := mustReturn(servers.cloneFrom(status.URL).Resolve(ctx, "main")); len(status.BehindRefs) > 0 || status.Epoch != 1 || head != splitHeads[index] {
			t.Errorf("status = %+v with main at %s, expected no lag, epoch 1 and %s", status, head, splitHeads[index])
		}
	}
	mustReturn(lab.Sync(ctx, SyncOptions{}))
	servers.expectIntact(lab)
}

// openInterrupting returns a lazy clone whose transfers call interrupt once, after byteCount bytes.
func (r *testRemote) openInterrupting(byteCount int64, interrupt func()) *Repository {
	var isArmed atomic.Bool
	interrupting := *r
	interrupting.options.Remote.OnProgress = func(transferredBytes, _ int64) {
		if transferredBytes > byteCount && isArmed.CompareAndSwap(true, false) {
			interrupt()
		}
	}
	defer isArmed.Store(true)
	return interrupting.cloneLazily()
}

func TestInterruptedRepairContinues(t *testing.T) {
	for name, pushCount := range map[string]int{"one push": 1, "many pushes": 40} {
		t.Run(name, func(t *testing.T) {
			const totalBytes = 2_000_000
			servers := startRepairRemote(t, 2)
			lab := servers.cloneFrom()
			for index := range pushCount {
				commitRandomValues(t, lab, fmt.Sprint(index), totalBytes/2000/pushCount, 2000)
				expectPush(t, lab, PushSaved, nil)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			operator := servers.openInterrupting(totalBytes*3/4, cancel)
			servers.replaceDisk(1, "")
			if _, err := operator.Repair(ctx, RepairOptions{}); !errors.Is(err, context.Canceled) {
				t.Fatalf("repair = %v, expected the interruption", err)
			}
			if _, err := ListRemote(t.Context(), servers.urls[1:], servers.options.Remote); !errors.Is(err, ErrCorrupt) {
				t.Errorf("listing the unfinished server gave %v, expected ErrCorrupt", err)
			}
			result := expectRepair(t, servers.cloneLazily(), RepairOptions{}, nil)
			if epoch := mustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch; result.DataBytes > totalBytes*6/10 || epoch != 2 {
				t.Errorf("the second run sent %d bytes in epoch %d, expected about a quarter of %d in epoch 2", result.DataBytes, epoch, totalBytes)
			}
			servers.expectIntact(lab)
		})
	}
}

func TestSecondLossDuringRepair(t *testing.T) {
	for lostIndex, expectedErr := range []error{nil, ErrCorrupt} {
		t.Run(fmt.Sprint("server ", lostIndex), func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.pushHistory("lab")
			operator := servers.openInterrupting(60<<10, func() {
				// A rename is atomic, as the loss of a disk is.
				for _, name := range []string{"format", "lengths", "packs"} {
					mustSucceed(os.Rename(filepath.Join(servers.roots[lostIndex], name), filepath.Join(t.TempDir(), name)))
				}
			})
			servers.replaceDisk(0, "")
			if expectRepair(t, operator, RepairOptions{}, expectedErr); expectedErr != nil {
				if _, err := ListRemote(t.Context(), servers.urls, servers.options.Remote); !errors.Is(err, ErrCorrupt) {
					t.Errorf("listing gave %v, expected ErrCorrupt", err)
				}
				expectRepair(t, lab, RepairOptions{}, nil)
			}
			servers.expectIntact(lab)
		})
	}
}

func TestConcurrentRepairsBesidePushes(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	operators := []*Repository{lab, servers.cloneLazily(), servers.cloneLazily()}
	servers.replaceDisk(0, "")
	var repairs sync.WaitGroup
	for _, operator := range operators {
		repairs.Go(func() {
			if result, err := operator.Repair(t.Context(), RepairOptions{}); err != nil {
				t.Errorf("repair = %v with problems %v", err, result.Problems)
			}
		})
	}
	for index := range 10 {
		commitRandomValues(t, lab, fmt.Sprint("during", index), 2, 100)
		if _, err := lab.Push(t.Context(), PushOptions{}); err != nil && !errors.Is(err, ErrPartial) {
			t.Errorf("push: %v", err)
		}
	}
	repairs.Wait()
	expectRepair(t, lab, RepairOptions{Quick: true}, nil)
	servers.expectIntact(lab)
}

func TestSingleServerStaysOutOfServiceUntilItsHeadsAreRestoredOrGivenUp(t *testing.T) {
	servers := startRepairRemote(t, 1)
	ctx, lab := t.Context(), servers.pushHistory("old")
	backup := servers.backUp(0)
	other := servers.cloneFrom()
	saved := commitRandomValues(t, other, "saved", 2, 100)
	expectPush(t, other, PushSaved, nil)
	operator := servers.cloneLazily()
	servers.replaceDisk(0, backup)

	if result := expectRepair(t, operator, RepairOptions{}, ErrCorrupt); len(result.Problems) != 1 || result.Problems[0].Object != saved {
		t.Errorf("problems = %v, expected the head %s", result.Problems, saved)
	}
	if _, err := lab.ListRemote(ctx, ""); !errors.Is(err, ErrCorrupt) {
		t.Errorf("listing gave %v, expected ErrCorrupt", err)
	}
	expectRepair(t, operator, RepairOptions{AcceptLoss: true}, nil)
	mustReturn(operator.Fetch(ctx, FetchOptions{}))
	commitRandomValues(t, lab, "diverging", 1, 10)
	expectPush(t, lab, PushSaved, nil)

	// The clone that has the head keeps it as a branch, and can then merge it.
	expectRepair(t, other, RepairOptions{}, nil)
	if head := mustReturn(servers.cloneFrom().Resolve(ctx, fmt.Sprintf("origin/recovered/main-%.8s", saved))); head != saved {
		t.Errorf("the recovered branch is at %s, expected %s", head, saved)
	}
	mustReturn(other.Sync(ctx, SyncOptions{}))
	servers.expectIntact(other)
}

func TestEntriesAfterALostOneAreSalvagedWithoutAClone(t *testing.T) {
	servers := startRepairRemote(t, 1)
	operator, lab := servers.cloneFrom(), servers.pushHistory("lab")
	editFile(servers.globFiles(0, "lengths")[0], func(data []byte) []byte { clear(data[len(data)/2:][:900]); return data })
	mustSucceed(os.RemoveAll(filepath.Join(servers.roots[0], "buckets")))
	expectRepair(t, operator, RepairOptions{}, nil)
	servers.expectIntact(lab)
}

func TestRepairTakesOverNoOtherDirectory(t *testing.T) {
	servers, foreign := startRepairRemote(t, 2), startTestRemote(t, 1)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	documents, formatless, notes := t.TempDir(), foreign.backUp(0), t.TempDir()
	mustSucceed(os.WriteFile(filepath.Join(documents, "thesis.txt"), []byte("text"), 0o644))
	mustSucceed(os.WriteFile(filepath.Join(notes, "format"), []byte("text"), 0o644))
	mustSucceed(os.Remove(filepath.Join(formatless, "format")))
	listTree := func(directory string) []string { return mustReturn(filepath.Glob(filepath.Join(directory, "*"))) }
	for _, directory := range []string{documents, formatless, notes, foreign.roots[0], servers.roots[0]} {
		before := listTree(directory)
		mustSucceed(lab.SetRemoteURLs(ctx, "origin", servers.urls[0], directory))
		if _, err := lab.Repair(ctx, RepairOptions{}); err == nil || !slices.Equal(listTree(directory), before) {
			t.Errorf("repair into %v = %v, and left %v", before, err, listTree(directory))
		}
	}
	servers.urls[1] = filepath.Join(t.TempDir(), "new")
	mustSucceed(lab.SetRemoteURLs(ctx, "origin", servers.urls...))
	expectRepair(t, lab, RepairOptions{}, nil)
	servers.expectIntact(lab)
}

func TestLostServerIsNotRestoredWithoutTheOther(t *testing.T) {
	servers := startRepairRemote(t, 2)
	lab := servers.pushHistory("lab")
	alone := servers.cloneFrom(servers.urls[0])
	servers.replaceDisk(0, "")
	servers.servers[1].Close()
	for _, operator := range []*Repository{lab, alone} {
		if expectRepair(t, operator, RepairOptions{}, ErrCorrupt); len(servers.listFiles(0, ".")) > 0 {
			t.Error("the repair wrote to the empty server")
		}
	}
}

func TestRelayMergesSmallSlicesAndKeepsBranchesApart(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.cloneFrom()
	commitRandomValues(t, lab, "base", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	const pushCount = 60
	for index := range pushCount {
		for branch, valueSize := range map[string]int{"small": 10, "large": 4000} {
			mustSucceed(switchTo(ctx, lab, branch, "main"))
			commitRandomValues(t, lab, fmt.Sprint(branch, index%3, strings.Repeat("/", index/3)), 1, valueSize)
			expectPush(t, lab, PushSaved, nil)
		}
	}
	operator := servers.cloneLazily()
	servers.replaceDisk(1, "")
	expectRepair(t, operator, RepairOptions{Quick: true}, nil)
	var clones []FetchResult
	for _, url := range servers.urls {
		clone, result, err := Clone(ctx, []string{url}, t.TempDir(), CloneOptions{Options: servers.options, Branches: []string{"small"}})
		mustSucceed(errors.Join(err, clone.Close()))
		clones = append(clones, result)
	}
	if clones[1].DataBytes != clones[0].DataBytes || clones[1].RequestCount > 30 {
		t.Errorf("cloning one branch took %+v from the restored server, and %+v from the other", clones[1].TransferCounters, clones[0].TransferCounters)
	}
}

func TestVerifyNeedsNoWriteAccessAndToleratesDerivedDamage(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	mustReturn(lab.Maintain(ctx, ""))
	var urls []string
	for _, root := range servers.roots {
		server := mustReturn(fileserver.Start(fileserver.Config{Root: root, ReadOnlyTokens: []string{"reader-token-0123456789"}}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	options := RemoteOptions{Token: "reader-token-0123456789"}
	quick := mustReturn(VerifyRemote(ctx, urls, VerifyRemoteOptions{Quick: true}, options))
	if *quick.Comparison != (Comparison{First: urls[0], Second: urls[1]}) || quick.IndexBytes > 8<<10 {
		t.Errorf("comparison = %+v after %d bytes, expected equal sets after a few kilobytes", quick.Comparison, quick.IndexBytes)
	}
	for _, path := range slices.Concat(servers.globFiles(0, "buckets/check*"), servers.globFiles(0, "buckets/objects/*")) {
		editFile(path, func(data []byte) []byte { return data[:len(data)/2] })
	}
	for _, path := range append(servers.globFiles(0, "packs/*"), servers.globFiles(0, "lengths")...) {
		editFile(path, func(data []byte) []byte { return append(data, "\xfetail"...) })
	}
	if result, err := VerifyRemote(ctx, urls, VerifyRemoteOptions{}, options); err != nil || result.CommitCount == 0 {
		t.Errorf("verify = %+v, %v; expected no problem", result, err)
	}
	if status := mustReturn(GetRemoteStatus(ctx, urls, options))[0]; status.Health != ServerHealthy || status.UncommittedBytes != int64(5*2*status.PackCount) {
		t.Errorf("status = %+v, expected 5 uncommitted bytes in each pack file", status)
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
