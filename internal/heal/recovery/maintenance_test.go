package recovery_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/pack"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
)

// runShortestSteps runs steps that each stop as early as they can, until the server at index has been scrubbed from its start.
func runShortestSteps(r *Remote, index int) {
	r.T.Helper()
	const maxStepCount = 1000
	operator, passCount := r.CloneLazily(), 0
	for range maxStepCount {
		session := MustReturn(OpenBackend(operator, "origin"))
		hasMore, err := session.RunStep(r.T.Context(), backend.Step{Kind: backend.StepBounded, Duration: time.Nanosecond})
		if session.Close(); err != nil {
			r.T.Fatalf("step: %v", err)
		} else if hasMore {
			continue
		} else if passCount++; passCount == 2 { // the first pass may have begun before the call
			if percent := MustReturn(operator.GetRemoteStatus(r.T.Context(), ""))[index].ScrubbedPercent; percent != 100 {
				r.T.Fatalf("the steps have ended at %d%% of the scrub", percent)
			}
			return
		}
		advanceClocks(r)
	}
	r.T.Fatalf("work remains after %d steps", maxStepCount)
}

func TestShortestStepsSurviveRandomLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 5))
			lab := servers.PushHistory("lab")
			var backups [2][]string
			for round := range 3 {
				for index := range backups {
					backups[index] = append(backups[index], servers.BackUp(index))
				}
				for pushIndex := range 3 {
					CommitRandomValues(t, lab, fmt.Sprint("round", round, pushIndex), 1+random.IntN(30), 2000)
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
				index := random.IntN(2)
				backup := backups[index][random.IntN(round+1)]
				pattern := []string{"packs/*.data", "packs/*.index", recordsPattern}[random.IntN(3)]
				switch random.IntN(3) {
				case 0:
					t.Logf("old disk on server %d", index)
					servers.ReplaceDisk(index, backup)
				case 1:
					t.Logf("old %s on server %d", pattern, index)
					servers.RestoreFiles(index, backup, pattern)
				case 2:
					t.Logf("corrupt %s on server %d", pattern, index)
					servers.EditFiles(index, pattern, ZeroMiddle)
				}
				servers.GetHealth(index)
				runShortestSteps(servers, index)
				servers.ExpectIntact(servers.CloneFrom())
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // only this clone may have evidence of the loss
				servers.ExpectIntact(lab)
			}
		})
	}
}

func TestCorruptHeaderOfAPartIsRepairedAcrossSteps(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "large", 200, 2000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	path := slices.MaxFunc(servers.GlobFiles(0, "packs/*.data"), func(a, b string) int { return int(sumFileSizes([]string{a}) - sumFileSizes([]string{b})) })
	EditFile(path, func(data []byte) []byte { data[slice.MarkerSize] ^= 1; return data })
	runShortestSteps(servers, 0)
	servers.ExpectIntact(lab)
}

func TestMaintenanceRestoresTwoCopies(t *testing.T) {
	t.Parallel()
	losses := map[string]func(r *Remote, index int, backup string){
		"old disk":        func(r *Remote, index int, backup string) { r.ReplaceDisk(index, backup) },
		"old record":      func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, recordsPattern) },
		"old packs":       func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "packs/*") },
		"old data files":  func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "packs/*.data") },
		"old index files": func(r *Remote, index int, backup string) { r.RestoreFiles(index, backup, "packs/*.index") },
		"corrupt objects": func(r *Remote, index int, _ string) { editFiles(r, index, "packs/*.data", ZeroMiddle) },
		"corrupt indexes": func(r *Remote, index int, _ string) { editFiles(r, index, "packs/*.index", ZeroMiddle) },
		"corrupt record":  func(r *Remote, index int, _ string) { editFiles(r, index, recordsPattern, ZeroMiddle) },
		"corrupt format":  func(r *Remote, index int, _ string) { editFiles(r, index, "format", ZeroMiddle) },
		"no pack directory": func(r *Remote, index int, _ string) {
			MustSucceed(os.RemoveAll(r.GlobFiles(index, "store-*/packs")[0]))
		},
		"admitted empty disk": func(r *Remote, index int, _ string) {
			r.ReplaceDisk(index, "")
			if result := expectRepair(r.T, r.CloneLazily(), bkv.RepairOptions{Start: true}, nil); result.DataBytes > 0 {
				r.T.Errorf("admitting the server copied %d bytes, expected none", result.DataBytes)
			}
		},
	}
	// The next step heals any other loss.
	delays := map[string]time.Duration{
		"corrupt format": time.Hour, "old data files": listingPassDelay, "no pack directory": listingPassDelay,
		"old packs": hashPassDelay, "corrupt objects": hashPassDelay,
	}
	for name, lose := range losses {
		for index := range 2 {
			t.Run(fmt.Sprintf("%s on server %d", name, index), func(t *testing.T) {
				servers := startWithSmallPacks(t, 2)
				lab := servers.PushHistory("old")
				backup := servers.BackUp(index)
				for pushIndex := range 4 {
					CommitRandomValues(t, lab, fmt.Sprint("new", pushIndex), 20, 1000*pushIndex+10)
					ExpectPush(t, lab, bkv.PushSaved, nil)
				}
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
				lose(servers, index, backup)
				advanceClocksBy(servers, delays[name])
				servers.RunMaintenanceStep()
				servers.ExpectIntact(lab)
				CommitRandomValues(t, lab, "after", 2, 100)
				ExpectPush(t, lab, bkv.PushSaved, nil)
			})
		}
	}
}

func TestMaintenanceSurvivesRandomLosses(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			servers, random := startWithSmallPacks(t, 2), rand.New(rand.NewPCG(seed, 3))
			lab := servers.PushHistory("lab")
			for round := range 3 {
				index := random.IntN(2)
				paths := slices.Concat(servers.GlobFiles(index, "packs/*.data"), servers.GlobFiles(index, "packs/*.index"),
					servers.GlobFiles(index, recordsPattern), servers.GlobFiles(index, "buckets/*"))
				paths = slices.DeleteFunc(paths, func(path string) bool { return MustReturn(os.Stat(path)).IsDir() })
				for range 1 + random.IntN(5) {
					EditFile(paths[random.IntN(len(paths))], func(data []byte) []byte {
						start := random.IntN(len(data) + 1)
						if random.IntN(3) == 0 {
							return data[:start]
						}
						clear(data[start:min(len(data), start+1+random.IntN(500))])
						return data
					})
				}
				runScrub(servers)
				servers.ExpectIntact(lab)
				CommitRandomValues(t, lab, fmt.Sprint("round", round), 30, 2000)
				ExpectPush(t, lab, bkv.PushSaved, nil)
				MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			}
		})
	}
}

func TestMaintenanceCopiesPartialPushesInBothDirections(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	for index, url := range servers.URLs {
		author := servers.CloneFrom(url)
		MustSucceed(SwitchTo(ctx, author, fmt.Sprint("only", index)))
		for pushIndex := range 3 {
			CommitRandomValues(t, author, fmt.Sprint("only", index, pushIndex), 20, 2000)
			ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
		}
	}
	servers.RunMaintenanceStep()
	for index, status := range MustReturn(lab.GetRemoteStatus(ctx, "")) {
		if status.Health != bkv.ServerHealthy || status.Epoch != 1 || status.ScrubbedPercent != 100 || status.ReplicatedPercent != 100 {
			t.Errorf("status = %+v, expected a healthy server in epoch 1 with maintenance complete", status)
		}
		revision := fmt.Sprint("origin/only", 1-index)
		if !maps.Equal(ReadAllValues(t, servers.CloneFrom(status.URL), revision), ReadAllValues(t, servers.CloneFrom(), revision)) {
			t.Errorf("server %d has other values at %s", index, revision)
		}
	}
}

func TestMaintenanceCopiesNothingThatALaterPushHasSent(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx, lab := t.Context(), servers.PushHistory("lab")
	servers.Servers[1].IsDown.Store(true)
	first := CommitRandomValues(t, lab, "outage", 100, 2000)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	analyst := servers.CloneFrom(servers.URLs[0])
	MustSucceed(SwitchTo(ctx, analyst, "analysis", first.String()))
	CommitRandomValues(t, analyst, "analysis", 1, 10)
	ExpectPush(t, analyst, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	CommitRandomValues(t, lab, "later", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)

	before := MustReturn(lab.GetRemoteStatus(ctx, ""))[1].CommittedBytes
	servers.RunMaintenanceStep()
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[1]; status.Health != bkv.ServerHealthy || status.CommittedBytes-before > 20_000 {
		t.Errorf("health = %s after %d bytes, expected only the analyst's commit to be copied", status.Health, status.CommittedBytes-before)
	}
}

func TestCorruptionOfOldEntriesOnBothServersStopsNoPush(t *testing.T) {
	t.Parallel()
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", isRepair), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			lab := servers.PushHistory("lab")
			MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
			for index := range 2 {
				editFiles(servers, index, mainRecordPattern, func(data []byte) []byte { clear(data[len(data)/8:][:900]); return data })
			}
			CommitRandomValues(t, lab, "later", 1, 10)
			ExpectPush(t, lab, bkv.PushSaved, nil)
			if isRepair {
				expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{}, nil)
			} else {
				runScrub(servers)
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestAuthorRestoresAPartialPushThatNoServerHas(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	servers.PushHistory("lab")
	author, backup := servers.CloneFrom(), servers.BackUp(0)
	servers.Servers[1].IsDown.Store(true)
	CommitRandomValues(t, author, "partial", 3, 100)
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	servers.Servers[1].IsDown.Store(false)
	servers.RestoreFiles(0, backup, "packs/*")

	servers.RunMaintenanceStep()
	if heads := servers.ReadHeads(0); !maps.Equal(heads, servers.ReadHeads(1)) || servers.GetHealth(0) != bkv.ServerHealthy {
		t.Errorf("the first server has %v, expected it in service with the heads of the second", heads)
	}
	MustReturn(author.Fetch(t.Context(), bkv.FetchOptions{}))
	servers.ExpectIntact(author)
}

func TestSecondRepairIgnoresPositionsFromBeforeTheFirst(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	lab := servers.PushHistory("lab")
	servers.ReplaceDisk(0, "")
	expectRepair(t, servers.CloneLazily(), bkv.RepairOptions{Quick: true}, nil)
	CommitRandomValues(t, lab, "later", 1, 10)
	ExpectPush(t, lab, bkv.PushSaved, nil)

	before := sumFileSizes(servers.GlobFiles(0, "packs/*"))
	MustSucceed(os.Remove(servers.GlobFiles(0, "packs/*.data")[0])) // only the later push has one
	MustSucceed(os.RemoveAll(servers.GlobFiles(0, "store-*/buckets")[0]))
	servers.RunMaintenanceStep()
	servers.ExpectIntact(lab)
	if growth := sumFileSizes(servers.GlobFiles(0, "packs/*")) - before; growth > before/10 {
		t.Errorf("the server has grown by %d of %d bytes, expected only the lost push", growth, before)
	}
}

func TestPartialPushSurvivesCorruptionOfEarlierEntries(t *testing.T) {
	t.Parallel()
	for _, isRepair := range []bool{false, true} {
		t.Run(fmt.Sprint("repair ", isRepair), func(t *testing.T) {
			servers := startWithSmallPacks(t, 2)
			servers.PushHistory("lab")
			operator, author := servers.CloneLazily(), servers.CloneFrom(servers.URLs[0])
			start := sumFileSizes(servers.GlobFiles(0, mainRecordPattern))
			for index := range 6 {
				CommitRandomValues(t, author, fmt.Sprint("partial", index), 1, 10)
				ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
			}
			if _, err := author.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}); !errors.Is(err, bkv.ErrPartial) {
				t.Fatalf("maintenance of one server = %v, expected %v", err, bkv.ErrPartial)
			}
			editFiles(servers, 0, mainRecordPattern, func(data []byte) []byte {
				clear(data[start:][:900])
				return data
			})
			if isRepair {
				expectRepair(t, operator, bkv.RepairOptions{}, nil)
			} else {
				MustSucceed(RunMaintenanceStep(t.Context(), operator))
			}
			MustSucceed(author.SetRemoteURLs(t.Context(), "origin", servers.URLs...))
			servers.ExpectIntact(author)
		})
	}
}

// A push links to each part of an interrupted push from which it needs an object. Such a part may also
// have later commits, whose values are in parts to which the push does not link.
func TestCommitInAReusedPartIsCopiedWithItsValues(t *testing.T) {
	servers := startWithSmallPacks(t, 2)
	ctx := t.Context()
	var refusesUpdates atomic.Bool
	lab := servers.WithAppendHook(0, func(path string, data []byte) error {
		if refusesUpdates.Load() && IsEntryAppend(path, data) {
			return transport.ErrRejected
		}
		return nil
	}).CloneFrom(servers.URLs[0])
	var commits []bkv.Hash
	for index := range 60 {
		random := rand.NewChaCha8([32]byte{byte(index)})
		content := make([]byte, 8000)
		MustReturn(random.Read(content))
		MustSucceed(lab.PutBytes(ctx, fmt.Sprint(index), content))
		message := "short"
		if index > 20 { // these fill further parts, so that the part with the first commits is committed
			message = fmt.Sprintf("%x", content)
		}
		commits = append(commits, MustReturn(lab.Commit(ctx, message)))
	}
	refusesUpdates.Store(true)
	if _, err := lab.Push(ctx, bkv.PushOptions{}); !errors.Is(err, transport.ErrRejected) {
		t.Fatalf("push = %v, expected the injected error", err)
	}
	refusesUpdates.Store(false)

	MustSucceed(SwitchTo(ctx, lab, "early", commits[6].String()))
	CommitRandomValues(t, lab, "early", 1, 10)
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	servers.RunMaintenanceStep()
	MustSucceed(SwitchTo(ctx, lab, "late", commits[20].String()))
	ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
	servers.RunMaintenanceStep()
	if values := ReadAllValues(t, servers.CloneFrom(servers.URLs[1]), "origin/late"); len(values) != 21 {
		t.Errorf("the second server has %d values, expected 21", len(values))
	}
}

// The pushes after the lost value cannot be copied.
func TestShortStepsDoNotRestartAReplicationForEver(t *testing.T) {
	const laterPushCount, maxStepCount = 40, 150
	servers := startRemote(t, 2)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
		environment.Sizes.Part = 4096
	})
	author := servers.OpenClone(false)
	SaveNewCommit(t, author, "base")
	operator := servers.OpenClone(false)
	backup := servers.BackUp(0)
	PushCommits(t, author, "earlier", 30, 1)
	SaveNewCommit(t, author, "lost")
	PushCommits(t, author, "later", laterPushCount, 1)
	CorruptValue(t, servers.GlobFiles(1, "packs/*.data"), ReadAllValues(t, author, "main")["lost/0"])
	servers.ReplaceDisk(0, backup)

	for stepCount, hasMore := 0, true; hasMore; stepCount++ {
		if stepCount == maxStepCount {
			t.Fatalf("work remains after %d steps", stepCount)
		}
		session := MustReturn(OpenBackend(operator, "origin"))
		var err error
		hasMore, err = session.RunStep(t.Context(), backend.Step{Kind: backend.StepBounded, Duration: time.Nanosecond})
		if session.Close(); err != nil && (!errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), "no intact copy")) {
			t.Fatalf("step = %v, expected no error but the report of the lost value", err)
		}
	}
	expectRepair(t, author, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(author)
}

func TestHealingOfASmallPushReadsNoTableOfAnEarlierLargeUpload(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "import", 150_000, 8)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	tableBytes := pack.GetTableSize(len(servers.ListRecords(0)))
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{})) // It scrubs and indexes the upload.
	for stepIndex := range 3 {
		servers.Servers[0].IsDown.Store(true)
		CommitRandomValues(t, lab, fmt.Sprint("small", stepIndex), 1, 8)
		ExpectPush(t, lab, bkv.PushPartial, bkv.ErrPartial)
		servers.Servers[0].IsDown.Store(false)
		_, byteCount := servers.CountReads(func() { MustSucceed(RunMaintenanceStep(t.Context(), lab)) })
		t.Logf("step %d read %d bytes; the tables have %d", stepIndex, byteCount, tableBytes)
		if health := servers.GetHealth(0); health != bkv.ServerHealthy {
			t.Fatalf("health after step %d = %q, expected %q", stepIndex, health, bkv.ServerHealthy)
		}
		// The first step may finish the index of the large upload.
		if stepIndex > 0 && byteCount > tableBytes/2 {
			t.Errorf("step %d read %d bytes, expected at most %d", stepIndex, byteCount, tableBytes/2)
		}
	}
}

func TestRepairIgnoresCursorsWithImpossibleValues(t *testing.T) {
	t.Parallel()
	type fields = map[string]any
	for _, number := range []int64{math.MaxInt64, math.MinInt64} {
		cursors := fields{"Generation": 0, "Feeds": []fields{{"End": number}}}
		for name, content := range map[string]fields{
			"replication": {"Cursors": []fields{cursors, cursors}},
			"scrub":       {"IsHashing": true, "Sequence": number, "LostCount": number, "Percent": number, "NextDirectory": "~"},
			"sweeps":      {"LocksPause": number, "NotesPause": number, "WitnessCount": number},
			"notes":       {"FeedSizes": []int64{number}},
			"copy":        {"MissedCount": number, "StartCount": number},
		} {
			t.Run(fmt.Sprint(name, " ", number), func(t *testing.T) {
				servers := startWithSmallPacks(t, 2)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				lab := servers.CloneFrom()
				PushCommits(t, lab, "saved", 3, 100)
				for index, root := range servers.Roots {
					file := maps.Clone(content)
					file["Epoch"] = readSnapshot(root).Members[index].Epoch
					encoded := MustReturn(json.Marshal(file))
					path := filepath.Join(listStoreDirectories(root)[0], "buckets", name)
					MustSucceed(os.WriteFile(path, append([]byte(codec.ComputeDigest(encoded).String()), encoded...), 0o644))
				}
				editFiles(servers, 1, "packs/*.data", ZeroMiddle)
				servers.HalveDataFiles(0)
				if _, err := lab.PerformMaintenance(ctx, bkv.MaintenanceOptions{}); err != nil {
					t.Fatalf("maintain: %v", err)
				}
				servers.ExpectIntact(lab)
			})
		}
	}
}

// startWithBrokenOlderMove returns a pair whose second server has an unsaved move without its slice, followed by a saved one.
func startWithBrokenOlderMove(t *testing.T) (*Remote, *bkv.Repository) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	saved, author := servers.GlobFiles(1, "packs/*"), servers.CloneFrom(servers.URLs[1])
	// Both clones make the same commit, so the saved push has no link to the unsaved one.
	unsaved := CommitKey(t, author, "key", "value")
	MustSucceed(author.AddRemote(t.Context(), "exchange", newRemote(t, 1).URLs...))
	MustReturn(author.Push(t.Context(), bkv.PushOptions{Remote: "exchange"}))
	ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	lost := slices.DeleteFunc(servers.GlobFiles(1, "packs/*"), func(path string) bool { return slices.Contains(saved, path) })
	MustSucceed(lab.AddRemote(t.Context(), "exchange", MustReturn(author.GetRemote("exchange")).URLs...))
	MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{Remote: "exchange"}))
	MustReturn(lab.Merge(t.Context(), []string{unsaved.String()}, bkv.MergeOptions{}))
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, lab, "later")
	servers.Servers[1].IsDown.Store(false)
	servers.RunMaintenanceStep()
	for _, path := range lost {
		MustSucceed(os.Remove(path))
	}
	if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt for the older move", err)
	}
	return servers, lab
}

func TestReturnToServiceListsAnOlderMoveWithoutItsSlice(t *testing.T) {
	t.Parallel()
	for _, options := range []bkv.RepairOptions{{Quick: true}, {Start: true}} {
		t.Run(fmt.Sprint("by a step ", options.Start), func(t *testing.T) {
			servers, lab := startWithBrokenOlderMove(t)
			renameStore(servers.Roots[1])
			if expectRepair(t, createEmptyClone(servers), options, nil); options.Start {
				session := MustReturn(OpenBackend(lab, "origin"))
				defer session.Close()
				MustReturn(session.RunStep(t.Context(), backend.Step{Kind: backend.StepHealing, Duration: time.Minute})) // without a scrub
			}
			servers.ExpectIntact(lab)
		})
	}
}

func TestMaintenanceListsAnOlderMoveWithoutItsSlice(t *testing.T) {
	servers, lab := startWithBrokenOlderMove(t)
	runScrub(servers)
	servers.ExpectIntact(lab)
	if status := MustReturn(lab.GetRemoteStatus(t.Context(), ""))[1]; status.MissingCommitCount > 0 {
		t.Errorf("status = %+v, expected no missing commit", status)
	}
}

func TestMaintenanceHealsAServerWithoutItsPackDirectory(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	servers.Servers[1].IsDown.Store(true)
	PushPartially(t, lab, "partial")
	servers.Servers[1].IsDown.Store(false)
	MustSucceed(os.RemoveAll(servers.GlobFiles(1, "store-*/packs")[0]))
	MustReturn(lab.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	servers.ExpectIntact(lab)
}

func TestStepReturnsAMemberWhoseUnsavedMovesExceedTheComparedOnes(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	PushCommits(t, lab, "saved", 3, 1)
	saved, author := servers.GlobFiles(1, "packs/*"), servers.CloneFrom(servers.URLs[1])
	for index := range 70 {
		CommitKeys(t, author, "unsaved", index, index+1)
		ExpectPush(t, author, bkv.PushPartial, bkv.ErrPartial)
	}
	for _, path := range servers.GlobFiles(1, "packs/*") {
		if !slices.Contains(saved, path) {
			MustSucceed(os.Remove(path))
		}
	}
	renameStore(servers.Roots[1])
	expectRepair(t, lab, bkv.RepairOptions{Start: true}, nil)
	session := MustReturn(OpenBackend(lab, "origin"))
	defer session.Close()
	MustReturn(session.RunStep(t.Context(), backend.Step{Kind: backend.StepHealing, Duration: time.Minute}))
	servers.ExpectIntact(lab)
}

func TestScrubHealsAServerWithZeroedEarlierEntries(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	PushCommits(t, lab, "lab", 12, 1)
	EditFile(servers.GetRecordPath(0, "heads/main"), ZeroMiddle)
	if _, err := lab.VerifyRemote(t.Context(), "", bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("verify = %v, expected ErrCorrupt", err)
	}
	runScrub(servers)
	servers.ExpectIntact(servers.CloneFrom())
}
