package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// The other server is destroyed at the return, while labs sync. The restored files have their sizes, and zeros or other bytes inside.
func TestReturnedMemberAloneHasEverySavedPushAfterARestoreWithWrongBytes(t *testing.T) {
	t.Parallel()
	for seed := *returnFirstSeed; seed < *returnFirstSeed+*returnSeedCount*2/5; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 11))
			synctest.Test(t, func(t *testing.T) {
				runReturnSchedule(t, seed, func(r *Remote, index int, backup string) {
					returnLosses[1+random.IntN(2)](r, index, backup)
					editFiles(r, index, "packs/*", func(data []byte) []byte {
						if start := random.IntN(len(data) + 1); random.IntN(2) == 0 {
							clear(data[start:min(start+1+random.IntN(4096), len(data))])
						} else if random.IntN(2) == 0 {
							copy(data[start:], data)
						}
						return data
					})
				})
			})
		})
	}
}

const largeValueSize = 20 << 10

// pushLargeValues saves count pushes of one value each, on alternating branches, and returns the values.
func pushLargeValues(t *testing.T, labs []*bkv.Repository, count int) (values []string) {
	for index := range count {
		lab, prefix := labs[index%len(labs)], fmt.Sprint("value", time.Now().UnixNano())
		CommitRandomValues(t, lab, prefix, 1, largeValueSize)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		values = append(values, string(MustReturn(lab.Get(t.Context(), "HEAD", prefix+"/0"))))
		time.Sleep(time.Second)
	}
	return values
}

// returnInSteps runs the shortest steps until the server at index is in service, and then destroys the other one.
func returnInSteps(t *testing.T, servers *Remote, index int) {
	operator := createEmptyClone(servers)
	for stepCount := 0; isFlagged(servers, index); stepCount++ {
		session := MustReturn(OpenBackend(operator, "origin"))
		MustReturn(session.RunStep(t.Context(), backend.Step{Kind: backend.StepHealing, Duration: time.Nanosecond}))
		if session.Close(); stepCount > 200 {
			t.Fatal("the member has not returned to service")
		}
	}
	servers.ReplaceDisk(1-index, "")
}

// The store has 60 pushes, and the limit of the hash is about 10 of them.
func TestReturnInALargeStoreHashesWhatALossMayHaveTouched(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		missedCount, shortIndex int
		corruptIndexes          []int
	}{
		"the newest pushes":                 {corruptIndexes: []int{59, 58, 53}},
		"a chain of damaged pushes":         {corruptIndexes: []int{54, 48, 42, 36, 30, 24}},
		"as many bytes as were missed":      {missedCount: 40, corruptIndexes: []int{27}},
		"the earlier part of a short pack":  {shortIndex: 6, corruptIndexes: []int{0, 3}},
		"nothing else, at a constant cost:": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				servers := newRemote(t, 2)
				AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) {
					environment.Sizes.ReturnHash, environment.Sizes.Pack = 14*largeValueSize, 5*largeValueSize
				})
				var labs []*bkv.Repository
				for index := range 3 {
					labs = append(labs, servers.CloneFrom())
					MustSucceed(SwitchTo(t.Context(), labs[index], fmt.Sprint("lab", index)))
				}
				values := pushLargeValues(t, labs, 60)
				backup := servers.BackUp(1)
				pushLargeValues(t, labs, test.missedCount)
				restoreDisk(servers, 1, backup)
				for _, index := range test.corruptIndexes {
					servers.FindCopies(1, values[index])[0].EditBytes(func(record []byte) { clear(record[100:200]) })
				}
				if test.shortIndex > 0 {
					stored := servers.FindCopies(1, values[test.shortIndex])[0]
					MustSucceed(os.Truncate(stored.Path, stored.Offset))
				}
				expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Start: true}, nil)
				if len(test.corruptIndexes) == 0 {
					result := expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Quick: true}, nil)
					if hashed := result.Servers[1].CheckedBytes; hashed < 9*largeValueSize || hashed > 20*largeValueSize {
						t.Errorf("the repair has hashed %d bytes, expected 9 to 20 values of %d", hashed, largeValueSize)
					}
				}
				returnInSteps(t, servers.WithLinks(NewFastLink()), 1)
				for index, lab := range labs {
					expected, actual := ExportValues(t, lab, "HEAD", ""), ExportValues(t, servers.CloneFrom(servers.URLs[1]), fmt.Sprint("origin/lab", index), "")
					if actual != expected {
						t.Errorf("the returned member has other values on lab%d", index)
					}
				}
			})
		})
	}
}

// Both disks are rolled back between the upload and the entries, and the client is killed before it checks the upload.
func TestMemberDoesNotReturnWithAHeadWhoseUploadBothServersHaveLost(t *testing.T) {
	t.Parallel()
	for _, hashSize := range []int64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			servers := newRemote(t, 2)
			AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.ReturnHash = hashSize })
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var isArmed atomic.Bool
			lab := servers.WithRequestHook(1, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
				err := send(request)
				if isArmed.Load() && IsEntryAppend(request.Path, request.Data) {
					cancel()
				}
				return err
			}).CloneFrom()
			SaveNewCommit(t, lab, "saved")
			backups := []string{servers.BackUp(0), servers.BackUp(1)}
			CommitKey(t, lab, "lost", "value")
			isArmed.Store(true)
			_, _ = lab.Push(ctx, bkv.PushOptions{})
			for index, backup := range backups {
				servers.RestoreFiles(index, backup, "packs/*")
			}
			// A later push keeps the lost head from being the newest move. Only the second server is found to have lost it.
			other := createEmptyClone(servers)
			MustSucceed(SwitchTo(t.Context(), other, "other"))
			time.Sleep(time.Second)
			SaveNewCommit(t, other, "later")
			backup := servers.BackUp(1)
			SaveNewCommit(t, other, "last")
			servers.ReplaceDisk(1, backup)
			MustReturn(other.Fetch(t.Context(), bkv.FetchOptions{Branches: []string{"other"}}))

			if _ = RunMaintenanceStep(t.Context(), createEmptyClone(servers)); !isFlagged(servers, 1) {
				t.Fatal("the member has returned to service with a head that lacks its upload")
			}
			isArmed.Store(false)
			expectRepair(t, lab, bkv.RepairOptions{}, nil)
			MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
			servers.ExpectIntact(lab)
		})
	}
}

// The survivor's snapshot is older than the one that the operator's clone has seen.
func TestAdmissionBesideASurvivorThatWasRolledBack(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "first")
	backup := servers.BackUp(1)
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{Admit: true}, nil)
	MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
	restoreDisk(servers, 0, servers.BackUp(0))
	servers.ReplaceDisk(1, backup)
	expectRepair(t, lab, bkv.RepairOptions{Start: true}, nil)
	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	servers.ExpectIntact(lab)
}

func TestDirectoryWithOnlyAFormatFileIsALostServer(t *testing.T) {
	servers := startRemote(t, 1)
	MustSucceed(os.RemoveAll(listStoreDirectories(servers.Roots[0])[0]))
	_, err := bkv.ListRemote(t.Context(), servers.URLs, servers.Options.Remote)
	if !errors.Is(err, bkv.ErrCorrupt) || !strings.Contains(err.Error(), "store directory is missing") {
		t.Errorf("ListRemote = %v, expected ErrCorrupt for a missing store directory", err)
	}
}

// The absent snapshot is the only sign that the member has lost data.
func TestSettingDoesNotReturnAMemberThatHasLostItsSnapshot(t *testing.T) {
	servers := startRemote(t, 2)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	MustSucceed(os.Remove(servers.GlobFiles(1, "store-*/state")[0]))
	servers.HalveDataFiles(1)
	operator := createEmptyClone(servers)
	_, _ = operator.ConfigureRemote(t.Context(), "origin", "max-push-size", "1GiB") // It may be partial.
	if readSnapshot(servers.Roots[1]).Generation > 0 && !isFlagged(servers, 1) {
		t.Fatal("the setting has returned the member to service")
	}
	expectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
	servers.ExpectIntact(servers.CloneFrom())
}
