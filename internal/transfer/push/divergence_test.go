package push_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

var groupBranches = []string{"main", "other"}

// sharedGroupFixture is a pair on which several labs push groupBranches together.
type sharedGroupFixture struct {
	*Remote
	// downIndex is the index of the unreachable server, or -1.
	downIndex atomic.Int32
	labs      []*bkv.Repository
	// keys has the committed keys of each branch.
	keys map[string][]string
}

func (f *sharedGroupFixture) commitOn(t *testing.T, lab *bkv.Repository, branches ...string) {
	for _, branch := range branches {
		if len(f.keys) > 0 {
			MustSucceed(SwitchTo(t.Context(), lab, branch))
		}
		key := fmt.Sprint(branch, len(f.keys[branch]))
		CommitKey(t, lab, key, key)
		f.keys[branch] = append(f.keys[branch], key)
	}
}

// pushToOneServer commits on branches in the lab at index, and pushes them to the server at index alone.
func (f *sharedGroupFixture) pushToOneServer(t *testing.T, index int, branches ...string) {
	f.commitOn(t, f.labs[index], branches...)
	f.downIndex.Store(int32(1 - index))
	defer f.downIndex.Store(-1)
	if _, err := f.labs[index].Push(t.Context(), bkv.PushOptions{Branches: branches}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
}

// expectConvergence checks that each lab can sync each branch, and that each server then has every key.
func (f *sharedGroupFixture) expectConvergence(t *testing.T) {
	f.downIndex.Store(-1)
	for _, branch := range groupBranches {
		for labIndex, lab := range f.labs {
			MustSucceed(SwitchTo(t.Context(), lab, branch))
			if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
				t.Fatalf("sync of %s in lab %d: %v", branch, labIndex, err)
			}
		}
		lastLab := f.labs[len(f.labs)-1]
		for _, key := range f.keys[branch] {
			ExpectValue(t, lastLab, branch, key, key)
		}
		for index := range f.URLs {
			ExpectRevision(t, lastLab, branch, f.ReadHeads(index)[backend.BranchPrefix+branch])
		}
	}
}

func newSharedGroupFixture(t *testing.T, servers *Remote, labCount int) *sharedGroupFixture {
	f := &sharedGroupFixture{Remote: servers, keys: map[string][]string{}}
	f.downIndex.Store(-1)
	for labIndex := range labCount {
		machine := servers.WithLinks(NewFastLink())
		for index := range servers.URLs {
			machine = machine.WithRequestErrors(index, func(transport.Request) error {
				if int(f.downIndex.Load()) == index {
					return transport.ErrNoConnection
				}
				return nil
			})
		}
		lab := machine.OpenClone(labIndex == 2)
		if f.labs = append(f.labs, lab); labIndex == 0 {
			f.commitOn(t, lab, groupBranches...)
			MustReturn(lab.Push(t.Context(), bkv.PushOptions{Branches: groupBranches}))
		}
	}
	return f
}

func TestSyncMergesBranchesThatHaveDivergedTogether(t *testing.T) {
	for _, course := range []string{"one push each", "later pushes of one branch", "long outage"} {
		t.Run(course, func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f := newSharedGroupFixture(t, servers, 2)
				for index := range f.labs {
					f.pushToOneServer(t, index, groupBranches...)
				}
				for index := 0; course == "later pushes of one branch" && index < len(f.labs); index++ {
					f.pushToOneServer(t, index, "other")
				}
				for index := 0; course == "long outage" && index < 60; index++ {
					f.pushToOneServer(t, index%2, groupBranches...)
				}
				f.expectConvergence(t)
			})
		})
	}
}

func TestSyncOfADivergedBranchDoesNotWaitForTheBacklogOfAnother(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, servers *Remote) {
		f := newSharedGroupFixture(t, servers, 2)
		CommitRandomValues(t, f.labs[0], "large", 1, 6_000_000) // on the branch other
		for index := range f.labs {
			f.pushToOneServer(t, index, groupBranches...)
		}
		slowLink := NewFastLink()
		lab := servers.WithLinks(NewFastLink(), slowLink).OpenClone(true)
		MustSucceed(SwitchTo(t.Context(), lab, "main"))
		slowLink.BytesPerSecond = 50_000
		startTime := time.Now()
		MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
		expectAtMost(t, "the time of the sync", time.Since(startTime), 30*time.Second)
	})
}

func TestLabsThatPushOneGroupThroughRandomOutagesConverge(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, servers *Remote) {
				f, random := newSharedGroupFixture(t, servers, 3), rand.New(rand.NewPCG(seed, 0))
				for range 12 {
					lab, branches := f.labs[random.IntN(len(f.labs))], groupBranches
					if random.IntN(3) == 0 {
						branches = branches[random.IntN(2):][:1]
					}
					f.downIndex.Store(-1)
					f.commitOn(t, lab, branches...)
					downIndex := []int{0, 0, 1, 1, -1}[random.IntN(5)]
					f.downIndex.Store(int32(downIndex))
					var err error
					if len(branches) == 1 && random.IntN(3) > 0 {
						_, err = lab.Sync(t.Context(), bkv.SyncOptions{})
					} else {
						_, err = lab.Push(t.Context(), bkv.PushOptions{Branches: branches})
					}
					if downIndex == -1 && errors.Is(err, bkv.ErrUnreachable) {
						t.Fatalf("both servers are reachable, but the push of %v fails: %v", branches, err)
					}
				}
				f.expectConvergence(t)
			})
		})
	}
}
