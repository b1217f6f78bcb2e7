package branchsync_test

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

const maxOvertakeCount = 40

// syncBesideFasterWriter runs a sync with a resolution. Another client changes the resolved key before each of its first maxOvertakeCount entries.
// That client sees no reservation, since it cannot read the offers file.
func syncBesideFasterWriter(t *testing.T) (slow *bkv.Repository, overtakeCount int, err error) {
	servers := StartLocal(t, 1)
	fast := servers.WithReadHook(0, func(path string) error {
		if strings.Contains(path, "/offers/") {
			return fs.ErrNotExist
		}
		return nil
	}).CloneFrom()
	SaveNewCommit(t, fast, "base")
	slow = servers.WithAppendHook(0, func(path string, data []byte) error {
		if IsEntryAppend(path, data) && overtakeCount < maxOvertakeCount {
			overtakeCount++
			CommitKey(t, fast, "status", fmt.Sprint(overtakeCount))
			ExpectPush(t, fast, bkv.PushSaved, nil)
		}
		return nil
	}).CloneFrom()
	CommitKey(t, slow, "status", "slow")
	_, err = slow.Sync(t.Context(), bkv.SyncOptions{Merge: bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "status", Take: bkv.TakeOurs}}}})
	return slow, overtakeCount, err
}

func TestSyncWithResolutionsEndsBesideAFasterWriter(t *testing.T) {
	slow, overtakeCount, err := syncBesideFasterWriter(t)
	if !errors.Is(err, bkv.ErrRefused) || overtakeCount == maxOvertakeCount {
		t.Errorf("the sync returned %v after %d pushes of the other client, expected ErrRefused", err, overtakeCount)
	}
	ExpectValue(t, slow, "HEAD", "status", "slow")
}

// Another client begins a change of the resolved key before each entry of the sync, and that entry waits for it unless it yields.
func TestSyncWithResolutionsIsSavedBesideAFasterWriter(t *testing.T) {
	for name, publish := range map[string]func(*bkv.Repository) error{
		"push": func(fast *bkv.Repository) error {
			_, err := fast.Push(t.Context(), bkv.PushOptions{})
			return err
		},
		"sync": func(fast *bkv.Repository) error {
			_, err := fast.Sync(t.Context(), bkv.SyncOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			const yieldTimeout = 2 * time.Second
			servers, overtakeCount := StartLocal(t, 1), 0
			fast, idle := servers.CloneFrom(), make(chan error, 1)
			SaveNewCommit(t, fast, "base")
			idle <- nil
			slow := servers.WithAppendHook(0, func(path string, data []byte) error {
				if !IsEntryAppend(path, data) || len(idle) == 0 {
					return nil
				}
				if err := <-idle; err != nil {
					idle <- err
					return nil
				}
				overtakeCount++
				CommitKey(t, fast, "status", fmt.Sprint(overtakeCount))
				go func() { idle <- publish(fast) }()
				select {
				case err := <-idle:
					idle <- err
				case <-time.After(yieldTimeout):
				}
				return nil
			}).CloneFrom()
			CommitKey(t, slow, "status", "slow")
			if _, err := slow.Sync(t.Context(), bkv.SyncOptions{Merge: bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "status", Take: bkv.TakeOurs}}}}); err != nil {
				t.Errorf("the sync returned %v after %d changes of the other client", err, overtakeCount)
			}
			if err := <-idle; err != nil && !errors.Is(err, bkv.ErrRefused) && !errors.Is(err, bkv.ErrConflict) {
				t.Errorf("the other client's last %s returned %v, expected a refusal or a conflict", name, err)
			}
			ExpectValue(t, servers.CloneFrom(), "main", "status", "slow")
		})
	}
}

// syncBesidePeriodicWriter returns the error of a sync with a resolution, under a simulated clock. Another client changes the resolved key
// after every three of its round trips, and sends it by push or by sync, until that fails or the first sync has ended.
func syncBesidePeriodicWriter(t *testing.T, servers *Remote, roundTripTime time.Duration, usesSync bool) error {
	fast, link := servers.CloneThrough(NewFastLink()), NewFastLink()
	SaveNewCommit(t, fast, "base")
	slow := servers.CloneThrough(link)
	link.RoundTripTime = roundTripTime
	CommitKey(t, slow, "status", "slow")
	result := make(chan error, 1)
	go func() {
		_, err := slow.Sync(t.Context(), bkv.SyncOptions{Merge: bkv.MergeOptions{Resolutions: []bkv.Resolution{{Key: "status", Take: bkv.TakeOurs}}}})
		result <- err
	}()
	var err error
	for index := 0; err == nil && len(result) == 0; index++ {
		if CommitKey(t, fast, "status", fmt.Sprint(index)); usesSync {
			_, err = fast.Sync(t.Context(), bkv.SyncOptions{})
		} else {
			_, err = fast.Push(t.Context(), bkv.PushOptions{})
		}
		time.Sleep(3 * roundTripTime)
	}
	if err != nil && !errors.Is(err, bkv.ErrRefused) && !errors.Is(err, bkv.ErrConflict) {
		t.Errorf("the other client has failed with %v, expected a refusal or a conflict", err)
	}
	return <-result
}

func TestSyncWithResolutionsIsSavedOverASlowLinkBesideAPeriodicWriter(t *testing.T) {
	for _, usesSync := range []bool{false, true} {
		t.Run(fmt.Sprint("usesSync=", usesSync), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				if err := syncBesidePeriodicWriter(t, servers, 300*time.Millisecond, usesSync); err != nil {
					t.Fatal(err)
				}
				ExpectValue(t, servers.CloneThrough(NewFastLink()), "main", "status", "slow")
			})
		})
	}
}

// A push waits at most 30 s for a reservation, and each round of this sync takes longer.
func TestKnownIssueSyncWithResolutionsAndLongRoundsIsRefusedBesideAFasterWriter(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		knownissue.ExpectFailure(t, "CO9", "has moved during each of 8 rounds", syncBesidePeriodicWriter(t, servers, 5*time.Second, false))
	})
}
