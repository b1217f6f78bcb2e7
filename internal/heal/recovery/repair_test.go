package recovery_test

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
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/store"
	"github.com/cuvela/bkv/internal/transport"
)

func TestRepairRestoresALostServer(t *testing.T) {
	t.Parallel()
	losses := map[string]func(r *Remote, backup string){
		"empty disk": func(r *Remote, _ string) { r.ReplaceDisk(0, "") },
		"old disk":   func(r *Remote, backup string) { r.ReplaceDisk(0, backup) },
		"damaged format": func(r *Remote, _ string) {
			EditFile(r.GlobFiles(0, "format")[0], func(data []byte) []byte { return data[1:] })
		},
		"missing record": func(r *Remote, _ string) { MustSucceed(os.Remove(r.GetRecordPath(0, "heads/main"))) },
		"zeroed entries": func(r *Remote, _ string) {
			EditFile(r.GetRecordPath(0, "heads/main"), func(data []byte) []byte { clear(data[len(data)/2:][:900]); return data })
		},
		"missing pack": func(r *Remote, _ string) {
			for _, path := range r.GlobFiles(0, "packs/*.data")[:2] {
				MustSucceed(os.Remove(path))
			}
		},
		"short data files": func(r *Remote, _ string) {
			for _, path := range r.GlobFiles(0, "packs/*.data") {
				EditFile(path, func(data []byte) []byte { return data[:len(data)-1] })
			}
		},
		"damaged headers": func(r *Remote, _ string) {
			for _, path := range r.GlobFiles(0, "packs/*.data") {
				EditFile(path, func(data []byte) []byte { data[slice.MarkerSize] ^= 1; return data })
			}
		},
	}
	for name, lose := range losses {
		for serverCount := 1; serverCount <= 2; serverCount++ {
			t.Run(fmt.Sprintf("%s of %d", name, serverCount), func(t *testing.T) {
				servers := startWithSmallPacks(t, serverCount)
				old := servers.CloneFrom()
				CommitRandomValues(t, old, "old", 30, 1000)
				ExpectPush(t, old, bkv.PushSaved, nil)
				backup := servers.BackUp(0)
				lab := servers.PushHistory("new")
				operator := lab // a single server can only be restored from a clone
				if serverCount == 2 {
					operator = servers.CloneLazily()
				}
				format := MustReturn(os.ReadFile(servers.GlobFiles(0, "format")[0]))
				lose(servers, backup)
				if result, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) || len(result.Problems) == 0 {
					t.Errorf("verify = %v with problems %v, expected ErrCorrupt", err, result.Problems)
				}
				expectRepair(t, operator, bkv.RepairOptions{Quick: serverCount == 2 && strings.Contains(name, "disk")}, nil)
				if again := expectRepair(t, operator, bkv.RepairOptions{}, nil); again.DataBytes != 0 || again.Servers[0].Loss != "" {
					t.Errorf("a second repair sent %d bytes and found the loss %q", again.DataBytes, again.Servers[0].Loss)
				}
				if actual := MustReturn(os.ReadFile(servers.GlobFiles(0, "format")[0])); !bytes.Equal(actual, format) {
					t.Errorf("the format file is %q, expected %q", actual, format)
				}
				CommitRandomValues(t, lab, "after", 2, 100)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				servers.ExpectIntact(lab)
			})
		}
	}
}

func TestRepairSurvivesRandomDamageAndFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startOnHTTP(t, 2), rand.New(rand.NewPCG(seed, 9))
			lab := servers.PushHistory("lab")
			MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			operator := servers.CloneLazily()
			for range 2 {
				index := random.IntN(2)
				paths := slices.Concat(servers.GlobFiles(index, "packs/*"), servers.GlobFiles(index, recordsPattern), servers.GlobFiles(index, "buckets/*/*"))
				paths = slices.DeleteFunc(paths, func(path string) bool { return MustReturn(os.Stat(path)).IsDir() || sumFileSizes([]string{path}) == 0 })
				for range 1 + random.IntN(4) {
					EditFile(paths[random.IntN(len(paths))], func(data []byte) []byte {
						start := random.IntN(len(data))
						clear(data[start:min(len(data), start+1+random.IntN(500))])
						return data
					})
				}
				servers.SetFaults(fileserver.Faults{AbortRate: 0.03, LostReplyRate: 0.03, Seed: int64(seed)})
				expectRepair(t, operator, bkv.RepairOptions{}, nil)
				servers.SetFaults(fileserver.Faults{})
				servers.ExpectIntact(lab)
			}
		})
	}
}

func TestRepairReplacesDamagedLocalObjects(t *testing.T) {
	servers := startOnHTTP(t, 1)
	servers.PushHistory("lab")
	clone := servers.CloneFrom()
	expected := ReadAllValues(t, clone, "main")
	CorruptValue(t, MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(clone), "packs/*"))), expected["labbase/7"])
	if result := expectRepair(t, clone, bkv.RepairOptions{}, nil); result.LocalObjectCount != 1 || !maps.Equal(ReadAllValues(t, clone, "main"), expected) {
		t.Errorf("replaced %d local objects, expected 1 and the same values", result.LocalObjectCount)
	}
}

func TestRepairDiscardsACorruptLocalObjectOnlyWhileNothingRefersToIt(t *testing.T) {
	servers := startOnHTTP(t, 1)
	ctx, lab, value := t.Context(), servers.CloneFrom(), getVersion("draft")
	SaveNewCommit(t, lab, "first")
	MustSucceed(SwitchTo(ctx, lab, "draft"))
	draft := CommitKey(t, lab, "draft", value)
	MustSucceed(SwitchTo(ctx, lab, "main"))
	CorruptValue(t, MustReturn(filepath.Glob(filepath.Join(GetStoreDirectory(lab), "packs/*"))), value)
	expectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)

	MustSucceed(GetStore(lab).Local.UpdateRefs([]store.RefUpdate{{Name: "heads/draft"}}))
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	MustReturn(lab.Verify(ctx))
	MustSucceed(GetStore(lab).Local.UpdateRefs([]store.RefUpdate{{Name: "heads/draft", New: draft}}))
	if _, err := lab.Verify(ctx); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("verify = %v after the object has got a ref again, expected ErrCorrupt", err)
	}
}

func TestRepairCatchesUpBothWaysAndLeavesASplit(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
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
	result := expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	if !slices.Equal(result.Splits, []string{"heads/main"}) || result.DataBytes > 40<<10 {
		t.Errorf("splits = %v after %d bytes, expected main after a few commits", result.Splits, result.DataBytes)
	}
	for index, status := range MustReturn(lab.GetRemoteStatus(ctx, "")) {
		head := MustReturn(servers.CloneFrom(status.URL).Resolve(ctx, "main"))
		hadLoss := status.Epoch != 1 || result.Servers[index].Loss != ""
		if len(status.BehindRefs) > 0 || hadLoss || head != splitHeads[index] {
			t.Errorf("status = %+v with main at %s, expected no lag, no loss and %s", status, head, splitHeads[index])
		}
	}
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	servers.ExpectIntact(lab)
}

func TestCloneFromARestoredServerCostsNoMore(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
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
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	var clones []bkv.FetchResult
	servers.Options.Remote.AllowPartial = true
	for _, url := range servers.URLs {
		clone, result, err := bkv.Clone(ctx, []string{url}, t.TempDir(), bkv.CloneOptions{Options: servers.Options, Branches: []string{"small"}})
		MustSucceed(errors.Join(err, clone.Close()))
		clones = append(clones, result)
	}
	// The one pack is in a range file there. A reader finds that after the data file, the side file and the list of names.
	const lookupRequestCount = 3
	// The hedge of a slow read counts as a request and as a retry.
	if clones[1].DataBytes != clones[0].DataBytes || clones[1].RequestCount-clones[1].RetryCount > clones[0].RequestCount+lookupRequestCount {
		t.Errorf("cloning one branch took %+v from the restored server, and %+v from the other", clones[1].TransferCounters, clones[0].TransferCounters)
	}
}

func TestRelayGetsPastDamageOnItsSource(t *testing.T) {
	t.Parallel()
	// Each damages the second of the slices in a data file, which is data[start:end].
	for name, damage := range map[string]func(data []byte, start, end int){
		"header":          func(data []byte, start, _ int) { data[start+slice.MarkerSize] ^= 1 },
		"table":           func(data []byte, _, end int) { data[end-slice.TrailerSize-20] ^= 1 },
		"table and value": func(data []byte, start, end int) { data[end-slice.TrailerSize-20] ^= 1; data[(start+end)/2] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.CloneFrom()
			var ends []int
			for index := range 6 {
				CommitRandomValues(t, lab, fmt.Sprint(index), 10, 100)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				ends = append(ends, int(sumFileSizes(servers.GlobFiles(0, "packs/*.data"))))
			}
			operator := servers.CloneLazily()
			ReadAllValues(t, operator, "main~4") // the only other copy of the second push's values
			countBefore := countLocalObjects(t, operator)
			editFiles(servers, 0, "packs/*.data", func(data []byte) []byte { damage(data, ends[0], ends[1]); return data })
			servers.ReplaceDisk(1, "")
			expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
			if result, err := bkv.VerifyRemote(t.Context(), servers.URLs[1:], bkv.VerifyRemoteOptions{}, servers.Options.Remote); !errors.Is(err, bkv.ErrPartial) {
				t.Errorf("verify = %v with problems %v", err, result.Problems)
			}
			if count := countLocalObjects(t, operator) - countBefore; count > 10 {
				t.Errorf("%d objects were downloaded by hash, expected the later pushes to be relayed", count)
			}
			expectRepair(t, operator, bkv.RepairOptions{}, nil)
			servers.ExpectIntact(lab)
		})
	}
}

func countLocalObjects(t *testing.T, repository *bkv.Repository) int64 {
	MustSucceed(GetStore(repository).Flush())
	return MustReturn(repository.Verify(t.Context())).ObjectCount
}

func TestRepairCopiesThePushesThatALostValueHasBlocked(t *testing.T) {
	t.Parallel()
	servers := newRemote(t, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
		environment.Sizes.Part = 4096
	})
	author := servers.OpenClone(false)
	SaveNewCommit(t, author, "base")
	operator := servers.OpenClone(false)
	SaveNewCommit(t, author, "lost")
	PushCommits(t, author, "later", 80, 1)
	CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, author, "main")["lost/0"])
	servers.ReplaceDisk(0, "")

	expectRepair(t, operator, bkv.RepairOptions{}, bkv.ErrCorrupt)
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
	servers.ExpectOnEachServer(author, "main")
}

// One of the two commits of a partial push is corrupt on the only server that has it.
func TestAuthorRestoresACorruptPartialPushOfTwoBranches(t *testing.T) {
	t.Parallel()
	ctx, servers := t.Context(), newRemote(t, 2)
	lab := servers.OpenClone(false)
	SaveNewCommit(t, lab, "base")
	healer := servers.OpenClone(false)
	MustSucceed(SwitchTo(ctx, lab, "right", "main"))
	right := CommitKey(t, lab, "right", "intact value")
	MustSucceed(SwitchTo(ctx, lab, "main"))
	left := CommitKey(t, lab, "left", "corrupt value")
	servers.Servers[1].IsDown.Store(true)
	if _, err := lab.Push(ctx, bkv.PushOptions{Branches: []string{"main", "right"}}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	servers.Servers[1].IsDown.Store(false)
	CorruptValue(t, servers.GlobFiles(0, "packs/*.data"), "corrupt value")

	MustSucceed(RunMaintenanceStep(ctx, healer))
	expectRepair(t, servers.OpenClone(false, "right"), bkv.RepairOptions{}, nil) // The step has removed the unsaved head.
	if heads := servers.ReadHeads(1); heads["heads/main"] == left {
		t.Error("the second server has a head whose value is lost")
	}
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectHeads(1, map[string]bkv.Hash{"main": left, "right": right})
}

func TestQuickRepairHashesAPackThatAnUploadHasExtended(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "first", 1, 100)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	backup := servers.BackUp(0)
	CommitRandomValues(t, lab, "second", 1, 100)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	servers.RestoreFiles(0, backup, "packs/*.data")
	CommitRandomValues(t, lab, "third", 1, 9000)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(lab)
}

func TestRepairSplitsSlicesThatNoConnectionOutlasts(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3_000_000, 8_000_000} { // one slice; parts
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				link := NewFastLink()
				lab := r.CloneThrough(NewFastLink(), link)
				CommitBytes(t, lab, size)
				MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				link.ResetInterval = 500_000
				// The second repair copies the split slices back.
				for _, root := range []string{r.Roots[1], r.Roots[0]} {
					MustSucceed(os.RemoveAll(root))
					MustSucceed(os.Mkdir(root, 0o777))
					expectRepair(t, lab, bkv.RepairOptions{}, nil)
					r.ExpectSaved(lab)
				}
			})
		})
	}
}

// shortConnectionTransport resets the connection during each replace of more than 30,000 bytes.
type shortConnectionTransport struct {
	transport.Transport
	resetCount *atomic.Int64
}

func (s shortConnectionTransport) Replace(ctx context.Context, path string, data []byte) error {
	if len(data) > 30_000 {
		s.resetCount.Add(1)
		return errors.New("connection reset")
	}
	return s.Transport.Replace(ctx, path, data)
}

func TestRepairEndsIfNoConnectionOutlastsADerivedFile(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, lab, "result")
		var resetCount atomic.Int64
		operator := r.WithLinks(NewFastLink()).WithTransport(0, func(server transport.Transport) transport.Transport {
			return shortConnectionTransport{server, &resetCount}
		}).OpenClone(false)
		for index := range 1000 {
			MustReturn(lab.CreateTag(t.Context(), fmt.Sprint(index, strings.Repeat("x", 200)), "HEAD"))
		}
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{Tags: true}))
		if expectRepair(t, operator, bkv.RepairOptions{}, nil); resetCount.Load() == 0 {
			t.Error("no write has exceeded the length of a connection")
		}
		r.ExpectSaved(lab)
	})
}

// A paused push's entry reaches a server after its rollback in place, and a paused truncate then cuts one of its parts.
func TestPartsOfAnUnconfirmedLastUploadAreWrittenAgainAfterARollback(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	confirmed := servers.GlobFiles(1, "packs/*.data")
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab, "paused")
	servers.Servers[0].IsDown.Store(false)
	parts, backup, other := servers.GlobFiles(1, "packs/*.data"), servers.BackUp(1), servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), other, "other"))
	SaveNewCommit(t, other, "lost")
	servers.ReplaceDisk(1, backup)
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
	if parts = slices.DeleteFunc(parts, func(path string) bool { return slices.Contains(confirmed, path) }); len(parts) < 2 {
		t.Fatalf("the upload has the parts %q, expected several", parts)
	}
	for _, path := range parts {
		MustSucceed(os.Truncate(path, 0))
	}
	servers.ExpectIntact(lab)
}

// A copied clone has put a slice of the same length at the same offset. The other server has the saved one in its data file, or in a copy.
func TestAnotherSliceAtTheSameOffsetDoesNotHideALostOne(t *testing.T) {
	t.Parallel()
	for _, isCopied := range []bool{false, true} {
		t.Run(fmt.Sprint("copied ", isCopied), func(t *testing.T) {
			servers := startRemote(t, 2)
			PushCommits(t, servers.CloneFrom(), "saved", 2, 1)
			if isCopied {
				servers.ReplaceDisk(0, "")
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
			}
			path, lab := servers.GlobFiles(1, "packs/*.data")[0], servers.CloneFrom()
			SaveNewCommit(t, lab, "later")
			EditFile(path, func(data []byte) []byte {
				first, _ := slice.DecodeMarker(data)
				rival, _ := slice.DecodeMarker(data[first.Length:])
				rival.Digest[0] ^= 1
				copy(data[first.Length:], slice.EncodeMarker(rival))
				copy(data[len(data)-slice.TrailerSize:], slice.EncodeTrailer(rival))
				return data
			})
			renameStore(servers.Roots[1])
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
			servers.ExpectIntact(lab)
		})
	}
}
