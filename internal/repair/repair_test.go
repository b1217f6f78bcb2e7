package repair_test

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

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRepairRestoresALostServer(t *testing.T) {
	losses := map[string]func(r *Remote, backup string){
		"empty disk": func(r *Remote, _ string) { r.ReplaceDisk(0, "") },
		"old disk":   func(r *Remote, backup string) { r.ReplaceDisk(0, backup) },
		"damaged format": func(r *Remote, _ string) {
			EditFile(r.GlobFiles(0, "format")[0], func(data []byte) []byte { return data[1:] })
		},
		"missing record": func(r *Remote, _ string) { MustSucceed(os.Remove(r.GlobFiles(0, "lengths")[0])) },
		"zeroed entries": func(r *Remote, _ string) {
			EditFile(r.GlobFiles(0, "lengths")[0], func(data []byte) []byte { clear(data[len(data)/2:][:900]); return data })
		},
		"missing pack": func(r *Remote, _ string) {
			for _, path := range r.GlobFiles(0, "packs/*")[:2] {
				MustSucceed(os.Remove(path))
			}
		},
		"short data files": func(r *Remote, _ string) {
			for _, path := range r.GlobFiles(0, "packs/*.data") {
				EditFile(path, func(data []byte) []byte { return data[:len(data)-1] })
			}
		},
		"damaged headers": func(r *Remote, _ string) {
			for _, path := range r.GlobFiles(0, "packs/*.index") {
				EditFile(path, func(data []byte) []byte { data[9] ^= 1; return data })
			}
		},
	}
	for name, lose := range losses {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			t.Run(fmt.Sprintf("%s of %d", name, serverCount), func(t *testing.T) {
				servers := StartWithSmallPacks(t, serverCount)
				old := servers.CloneFrom()
				CommitRandomValues(t, old, "old", 30, 1000)
				ExpectPush(t, old, bkv.PushSaved, nil)
				backup := servers.BackUp(0)
				lab := servers.PushHistory("new")
				operator := lab // a single server can only be restored from a clone
				if serverCount == 2 {
					operator = servers.CloneLazily()
				}
				lose(servers, backup)
				if result, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) == 0 {
					t.Errorf("verify = %v with problems %v, expected ErrCorrupt", err, result.Problems)
				}
				ExpectRepair(t, operator, bkv.RepairOptions{Quick: serverCount == 2 && strings.Contains(name, "disk")}, nil)
				if again := ExpectRepair(t, operator, bkv.RepairOptions{}, nil); again.DataBytes != 0 || again.Servers[0].Loss != "" {
					t.Errorf("a second repair sent %d bytes and found the loss %q", again.DataBytes, again.Servers[0].Loss)
				}
				CommitRandomValues(t, lab, "after", 2, 100)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				servers.ExpectIntact(lab)
			})
		}
	}
}

func TestRepairSurvivesRandomDamageAndFaults(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := StartWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 9))
			lab := servers.PushHistory("lab")
			MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			operator := servers.CloneLazily()
			for range 2 {
				index := random.IntN(2)
				paths := slices.Concat(servers.GlobFiles(index, "packs/*"), servers.GlobFiles(index, "lengths"), servers.GlobFiles(index, "buckets/objects/*"))
				paths = slices.DeleteFunc(paths, func(path string) bool { return MustReturn(os.Stat(path)).IsDir() })
				for range 1 + random.IntN(4) {
					EditFile(paths[random.IntN(len(paths))], func(data []byte) []byte {
						start := random.IntN(len(data))
						clear(data[start:min(len(data), start+1+random.IntN(500))])
						return data
					})
				}
				servers.SetFaults(fileserver.Faults{AbortRate: 0.03, LostReplyRate: 0.03, Seed: int64(seed)})
				ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
				servers.SetFaults(fileserver.Faults{})
				servers.ExpectIntact(lab)
			}
		})
	}
}

func TestRepairReportsAnObjectThatNoCopyHas(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	lab, operator := servers.PushHistory("lab"), servers.CloneLazily()
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), ReadAllValues(t, lab, "main")["labbase/7"])
	if result := ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt); len(result.Problems) != 1 || !result.Servers[0].IsInService {
		t.Errorf("result = %+v, expected one problem on a server in service", result)
	}
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestRepairReplacesDamagedLocalObjects(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	servers.PushHistory("lab")
	clone := servers.CloneFrom()
	expected := ReadAllValues(t, clone, "main")
	CorruptValue(t, MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(clone), "packs/*"))), expected["labbase/7"])
	if result := ExpectRepair(t, clone, bkv.RepairOptions{}, nil); result.LocalObjectCount != 1 || !maps.Equal(ReadAllValues(t, clone, "main"), expected) {
		t.Errorf("replaced %d local objects, expected 1 and the same values", result.LocalObjectCount)
	}
}

func TestRepairCatchesUpBothWaysAndLeavesASplit(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	operator := servers.CloneLazily()
	var splitHeads []bkv.Hash
	for index, url := range servers.URLs {
		partial := servers.CloneFrom(url)
		splitHeads = append(splitHeads, CommitRandomValues(t, partial, fmt.Sprint("split", index), 1, 10))
		ExpectPush(t, partial, bkv.PushPartial, bkv.ErrPartial)
		MustSucceed(SwitchTo(ctx, partial, fmt.Sprint("only", index)))
		CommitRandomValues(t, partial, fmt.Sprint("only", index), 5, 100)
		ExpectPush(t, partial, bkv.PushPartial, bkv.ErrPartial)
	}
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[0]; status.Health != bkv.ServerSplit || !slices.Equal(status.BehindRefs, []string{"heads/only1"}) {
		t.Errorf("status = %+v, expected a split and one ref behind", status)
	}
	if comparison := MustReturn(lab.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{Quick: true})).Comparison; comparison.OnlyFirstCount < 7 || comparison.OnlySecondCount < 7 {
		t.Errorf("comparison = %+v, expected at least 7 objects on each side", comparison)
	}
	result := ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	if !slices.Equal(result.Splits, []string{"heads/main"}) || result.DataBytes > 40<<10 {
		t.Errorf("splits = %v after %d bytes, expected main after a few commits", result.Splits, result.DataBytes)
	}
	for index, status := range MustReturn(lab.GetRemoteStatus(ctx, "")) {
		head := MustReturn(servers.CloneFrom(status.URL).Resolve(ctx, "main"))
		hadLoss := status.Epoch != 2 || result.Servers[index].Loss != "" // every repair starts one epoch
		if len(status.BehindRefs) > 0 || hadLoss || head != splitHeads[index] {
			t.Errorf("status = %+v with main at %s, expected no lag, no loss and %s", status, head, splitHeads[index])
		}
	}
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}

func TestSingleServerStaysOutOfServiceUntilItsHeadsAreRestoredOrDiscarded(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	ctx, lab := t.Context(), servers.PushHistory("old")
	backup := servers.BackUp(0)
	other := servers.CloneFrom()
	saved := CommitRandomValues(t, other, "saved", 2, 100)
	ExpectPush(t, other, bkv.PushSaved, nil)
	operator := servers.CloneLazily()
	servers.ReplaceDisk(0, backup)

	if result := ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt); len(result.Problems) != 1 || result.Problems[0].Object != saved {
		t.Errorf("problems = %v, expected the head %s", result.Problems, saved)
	}
	if _, err := lab.ListRemote(ctx, ""); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("listing gave %v, expected ErrCorrupt", err)
	}
	ExpectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	MustReturn(operator.Fetch(ctx, bkv.FetchOptions{}))
	CommitRandomValues(t, lab, "diverging", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)

	// The clone that has the head keeps it as a branch, and can then merge it.
	ExpectRepair(t, other, bkv.RepairOptions{}, nil)
	if head := MustReturn(servers.CloneFrom().Resolve(ctx, fmt.Sprintf("origin/recovered/main-%.8s", saved))); head != saved {
		t.Errorf("the recovered branch is at %s, expected %s", head, saved)
	}
	MustReturn(other.Sync(ctx, bkv.SyncOptions{}))
	servers.ExpectIntact(other)
}

func TestEntriesAfterALostOneAreSalvagedWithoutAClone(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	operator, lab := servers.CloneFrom(), servers.PushHistory("lab")
	EditFile(servers.GlobFiles(0, "lengths")[0], func(data []byte) []byte { clear(data[len(data)/2:][:900]); return data })
	MustSucceed(os.RemoveAll(filepath.Join(servers.Roots[0], "buckets")))
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestRepairTakesOverNoOtherDirectory(t *testing.T) {
	servers, foreign := StartWithSmallPacks(t, 2), StartOnHTTP(t, 1)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	documents, formatless, notes := t.TempDir(), foreign.BackUp(0), t.TempDir()
	MustSucceed(os.WriteFile(filepath.Join(documents, "thesis.txt"), []byte("text"), 0o644))
	MustSucceed(os.WriteFile(filepath.Join(notes, "format"), []byte("text"), 0o644))
	MustSucceed(os.Remove(filepath.Join(formatless, "format")))
	listTree := func(directory string) []string { return MustReturn(filepath.Glob(filepath.Join(directory, "*"))) }
	for _, directory := range []string{documents, formatless, notes, foreign.Roots[0], servers.Roots[0]} {
		before := listTree(directory)
		MustSucceed(lab.SetRemoteURLs(ctx, "origin", servers.URLs[0], directory))
		if _, err := lab.Repair(ctx, bkv.RepairOptions{}); err == nil || !slices.Equal(listTree(directory), before) {
			t.Errorf("repair into %v = %v, and left %v", before, err, listTree(directory))
		}
	}
	servers.URLs[1] = filepath.Join(t.TempDir(), "new")
	MustSucceed(lab.SetRemoteURLs(ctx, "origin", servers.URLs...))
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestLostServerIsNotRestoredWithoutTheOther(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	alone := servers.CloneFrom(servers.URLs[0])
	servers.ReplaceDisk(0, "")
	servers.Servers[1].Close()
	for _, operator := range []*bkv.Repository{lab, alone} {
		if ExpectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt); len(servers.ListFiles(0, ".")) > 0 {
			t.Error("the repair wrote to the empty server")
		}
	}
}

func TestCloneFromARestoredServerCostsNoMore(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.CloneFrom()
	CommitRandomValues(t, lab, "base", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	const pushCount = 30
	valueSizes := map[string]int{"small": 10, "large": 4000}
	for index := range pushCount {
		// No two pushes of small are adjacent. One request would read both, unless the repair has copied them to different packs.
		for _, branch := range []string{"large", "small"} {
			MustSucceed(SwitchTo(ctx, lab, branch, "main"))
			CommitRandomValues(t, lab, fmt.Sprint(branch, index%3, strings.Repeat("/", index/3)), 1, valueSizes[branch])
			ExpectPush(t, lab, bkv.PushSaved, nil)
		}
	}
	operator := servers.CloneLazily()
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	var clones []bkv.FetchResult
	servers.Options.Remote.AllowPartial = true
	for _, url := range servers.URLs {
		clone, result, err := bkv.Clone(ctx, []string{url}, t.TempDir(), bkv.CloneOptions{Options: servers.Options, Branches: []string{"small"}})
		MustSucceed(errors.Join(err, clone.Close()))
		clones = append(clones, result)
	}
	// The hedge of a slow read counts as a request and as a retry.
	if clones[1].DataBytes != clones[0].DataBytes || clones[1].RequestCount-clones[1].RetryCount > clones[0].RequestCount {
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
			servers := StartWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			var files [][2][]byte
			for index := range 6 {
				CommitRandomValues(t, lab, fmt.Sprint(index), 10, 100)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				paths := servers.GlobFiles(0, "packs/*")
				files = append(files, [2][]byte{MustReturn(os.ReadFile(paths[0])), MustReturn(os.ReadFile(paths[1]))})
			}
			operator := servers.CloneLazily()
			ReadAllValues(t, operator, "main~4") // the only other copy of the second push's values
			countBefore := countLocalObjects(t, operator)
			damage(files[5][0], files[5][1], len(files[0][0]), len(files[0][1]), len(files[1][1]))
			for index, path := range servers.GlobFiles(0, "packs/*") {
				EditFile(path, func([]byte) []byte { return files[5][index] })
			}
			servers.ReplaceDisk(1, "")
			ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
			if result, err := bkv.VerifyRemote(t.Context(), servers.URLs[1:], bkv.VerifyRemoteOptions{}, servers.Options.Remote); !errors.Is(err, bkv.ErrPartial) {
				t.Errorf("verify = %v with problems %v", err, result.Problems)
			}
			if count := countLocalObjects(t, operator) - countBefore; count > 10 {
				t.Errorf("%d objects were downloaded by hash, expected the later pushes to be relayed", count)
			}
			ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func countLocalObjects(t *testing.T, repository *bkv.Repository) int64 {
	MustSucceed(GetStore(repository).Flush())
	return MustReturn(repository.Verify(t.Context())).ObjectCount
}

func TestEachCloneRestoresWhatItSavedAfterBothServersWereLost(t *testing.T) {
	servers := StartWithSmallPacks(t, 2)
	early := servers.PushHistory("early")
	late := servers.PushHistory("late")
	servers.ReplaceDisk(0, "")
	servers.ReplaceDisk(1, "")
	ExpectRepair(t, early, bkv.RepairOptions{}, nil)
	ExpectRepair(t, late, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(late)
}
