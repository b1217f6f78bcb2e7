package bkv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/fileserver"
)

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
				old := servers.cloneFrom()
				commitRandomValues(t, old, "old", 30, 1000)
				expectPush(t, old, PushSaved, nil)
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
	for seed := range uint64(3) {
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
	if epoch := mustReturn(lab.GetRemoteStatus(t.Context(), ""))[1].Epoch; epoch != 2 {
		t.Errorf("epoch = %d, expected the one that every repair starts", epoch)
	}
	if repaired.DataBytes > 20<<10 || repaired.Servers[1].Loss != "" {
		t.Errorf("the repair sent %d bytes or took the server out of service, expected one part", repaired.DataBytes)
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
		head := mustReturn(servers.cloneFrom(status.URL).Resolve(ctx, "main"))
		hadLoss := status.Epoch != 2 || result.Servers[index].Loss != "" // every repair starts one epoch
		if len(status.BehindRefs) > 0 || hadLoss || head != splitHeads[index] {
			t.Errorf("status = %+v with main at %s, expected no lag, no loss and %s", status, head, splitHeads[index])
		}
	}
	mustReturn(lab.Sync(ctx, SyncOptions{}))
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

func TestCloneFromARestoredServerCostsNoMore(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.cloneFrom()
	commitRandomValues(t, lab, "base", 1, 10)
	expectPush(t, lab, PushSaved, nil)
	const pushCount = 30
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
	servers.options.Remote.AllowPartial = true
	for _, url := range servers.urls {
		clone, result, err := Clone(ctx, []string{url}, t.TempDir(), CloneOptions{Options: servers.options, Branches: []string{"small"}})
		mustSucceed(errors.Join(err, clone.Close()))
		clones = append(clones, result)
	}
	if clones[1].DataBytes != clones[0].DataBytes || clones[1].RequestCount > clones[0].RequestCount {
		t.Errorf("cloning one branch took %+v from the restored server, and %+v from the other", clones[1].TransferCounters, clones[0].TransferCounters)
	}
}

func TestRelayGetsPastDamageOnItsSource(t *testing.T) {
	// Each damages the second of the pushes in a pack, whose files had the given lengths before it.
	damages := map[string]func(data, index []byte, dataStart, indexStart, indexEnd int){
		"header": func(_, index []byte, _, indexStart, _ int) { index[indexStart+9] ^= 1 },
		"table":  func(_, index []byte, _, _, indexEnd int) { index[indexEnd-20] ^= 1 },
		"table and value": func(data, index []byte, dataStart, _, indexEnd int) {
			index[indexEnd-20], data[dataStart+20] = index[indexEnd-20]^1, data[dataStart+20]^1
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			servers := startRepairRemote(t, 2)
			lab := servers.cloneFrom()
			var files [][2][]byte
			for index := range 6 {
				commitRandomValues(t, lab, fmt.Sprint(index), 10, 100)
				expectPush(t, lab, PushSaved, nil)
				paths := servers.globFiles(0, "packs/*")
				files = append(files, [2][]byte{mustReturn(os.ReadFile(paths[0])), mustReturn(os.ReadFile(paths[1]))})
			}
			operator := servers.cloneLazily()
			readAllValues(t, operator, "main~4") // the only other copy of the second push's values
			countBefore := countLocalObjects(t, operator)
			damage(files[5][0], files[5][1], len(files[0][0]), len(files[0][1]), len(files[1][1]))
			for index, path := range servers.globFiles(0, "packs/*") {
				editFile(path, func([]byte) []byte { return files[5][index] })
			}
			servers.replaceDisk(1, "")
			expectRepair(t, operator, RepairOptions{Quick: true}, nil)
			if result, err := VerifyRemote(t.Context(), servers.urls[1:], VerifyRemoteOptions{}, servers.options.Remote); !errors.Is(err, ErrPartial) {
				t.Errorf("verify = %v with problems %v", err, result.Problems)
			}
			if count := countLocalObjects(t, operator) - countBefore; count > 10 {
				t.Errorf("%d objects were downloaded by hash, expected the later pushes to be relayed", count)
			}
			expectRepair(t, operator, RepairOptions{}, nil)
			servers.expectIntact(lab)
		})
	}
}

func countLocalObjects(t *testing.T, repository *Repository) int64 {
	mustSucceed(repository.store.Flush())
	return mustReturn(repository.Verify(t.Context())).ObjectCount
}

func TestVerifyNeedsNoWriteAccessAndToleratesDerivedDamage(t *testing.T) {
	servers := startRepairRemote(t, 2)
	ctx, lab := t.Context(), servers.pushHistory("lab")
	mustReturn(lab.Maintain(ctx, ""))
	commitRandomValues(t, lab, "unindexed", 300, 10)
	expectPush(t, lab, PushSaved, nil)
	var urls []string
	for _, root := range servers.roots {
		server := mustReturn(fileserver.Start(fileserver.Config{Root: root, ReadOnlyTokens: []string{"reader-token-0123456789"}}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	options := RemoteOptions{Token: "reader-token-0123456789"}
	quick := mustReturn(VerifyRemote(ctx, urls, VerifyRemoteOptions{Quick: true}, options))
	if *quick.Comparison != (Comparison{First: urls[0], Second: urls[1]}) || quick.IndexBytes > 16<<10 {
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

func TestEachCloneRestoresWhatItSavedAfterBothServersWereLost(t *testing.T) {
	servers := startRepairRemote(t, 2)
	early := servers.pushHistory("early")
	late := servers.pushHistory("late")
	servers.replaceDisk(0, "")
	servers.replaceDisk(1, "")
	expectRepair(t, early, RepairOptions{}, nil)
	expectRepair(t, late, RepairOptions{Quick: true}, nil)
	servers.expectIntact(late)
}
