package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// commitValue commits one key. The simulation's checks of values do not cover it.
func commitValue(key, value string) step {
	return func(p *process, r *bkv.Repository) error {
		return commitValues(p, r, map[string][]byte{key: []byte(value)}, "set "+key)
	}
}

// expectSyncError syncs with options, which must fail with expected.
func expectSyncError(options bkv.MergeOptions, expected error) step {
	return func(p *process, r *bkv.Repository) error {
		if _, err := r.Sync(p.ctx, bkv.SyncOptions{Merge: options}); !errors.Is(err, expected) {
			return fmt.Errorf("the sync ended with %q, expected %q", fmt.Sprint(err), expected.Error())
		}
		return nil
	}
}

// runSyncWorld runs script on a new pair. Unlike runDirected, it does not require every commit to be saved.
func runSyncWorld(t *testing.T, seed uint64, script func(w *world, first *client)) {
	t.Helper()
	seed += *directedSeedFlag
	result := runWorld(t, seed, nil, func(w *world) {
		w.createRemote(2)
		first := w.addClient()
		w.runCommand(first, "first push", w.commitKeys(2), pushBranch)
		script(w, first)
	})
	if result.Violation != "" {
		t.Fatalf("seed %d: %s", seed, result.Violation)
	}
}

// addClones returns count clones, of which every third is lazy.
func (w *world) addClones(count int) (clones []*client) {
	for index := range count {
		clones = append(clones, w.addClone(index%3 == 2))
	}
	return clones
}

func (w *world) startSyncs(clients []*client) (syncs []*process) {
	for _, c := range clients {
		syncs = append(syncs, w.startCommand(c, "commit, sync", w.commitKeys(1), syncBranch))
	}
	return syncs
}

// requireSavedWithin waits for syncs, which must all be saved within limit of simulated time.
func (w *world) requireSavedWithin(limit time.Duration, syncs []*process) {
	start := w.getElapsed()
	for _, p := range syncs {
		w.requireStatus(p, bkv.PushSaved)
	}
	w.require(w.getElapsed()-start < limit, "the syncs took %s, expected less than %s", w.getElapsed()-start, limit)
}

// requireAbsent requires that the shared branch lacks key.
func (w *world) requireAbsent(key string) {
	w.runCommand(w.addClient(), "clone, get", func(p *process, r *bkv.Repository) error {
		if _, err := r.Get(p.ctx, sharedBranch, key); !errors.Is(err, bkv.ErrNotFound) {
			return fmt.Errorf("get %q: %q, expected ErrNotFound", key, fmt.Sprint(err))
		}
		return nil
	})
}

// loseRace holds the first commit entry of p until winner has pushed its steps, and then delivers it.
func (w *world) loseRace(p *process, winner *client, steps ...step) {
	held := w.holdRequest(p, isCommitAppend)
	w.pauseProcess(p, time.Second)
	w.runCommand(winner, "commit, push", append(steps, pushBranch)...)
	w.deliverRequest(held, delivery{})
}

func TestConflictOfOneSyncBlocksNoOther(t *testing.T) {
	for seed := range uint64(4) {
		runSyncWorld(t, seed, func(w *world, _ *client) {
			rivals, others, conflictCount := w.addClones(3), w.addClones(9), 0
			var racing []*process
			for _, c := range rivals {
				racing = append(racing, w.startCommand(c, "commit, sync", commitValue("disputed", c.name), func(p *process, r *bkv.Repository) error {
					_, err := r.Sync(p.ctx, bkv.SyncOptions{})
					if errors.Is(err, bkv.ErrConflict) {
						p.addCheck(func() { conflictCount++ })
						return nil
					}
					return err
				}))
			}
			w.requireSavedWithin(4*time.Second, w.startSyncs(others))
			for _, p := range racing {
				w.requireSuccess(p)
			}
			w.require(conflictCount == 2, "%d of 3 syncs of one key ended with a conflict, expected 2", conflictCount)
		})
	}
}

func TestDeadOrPausedLeaderCostsOnlyTime(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		// The fault falls on every second request between the leader's offer and its exit.
		for skippedCount, isDone := 0, false; !isDone; skippedCount += 2 {
			runDirected(t, 2, func(w *world, first *client) {
				followers := w.addClones(3)
				leader := w.startSyncs(w.addClones(1))[0]
				w.loseRace(leader, first, w.commitKeys(1))
				held := w.tryHoldRequest(leader, skipMatches(skippedCount, isAnyRequest))
				if isDone = held == nil; isDone {
					w.require(skippedCount > 20, "the leader sent fewer than %d requests", skippedCount)
					return
				}
				if w.deliverRequest(held, delivery{}); isKilled {
					w.killProcess(leader)
				} else {
					w.pauseProcess(leader, 20*time.Second)
				}
				w.requireSavedWithin(4*time.Second, w.startSyncs(followers))
				if w.waitForExit(leader); !isKilled {
					w.require(leader.err == nil || errors.Is(leader.err, bkv.ErrPartial), "the paused leader ended with %v", leader.err)
				}
			})
		}
	}
}

func TestOnlyPermittedCommitsAreMerged(t *testing.T) {
	for name, attempt := range map[string]step{
		"refused push": func(p *process, r *bkv.Repository) error {
			if _, err := r.Push(p.ctx, bkv.PushOptions{}); !errors.Is(err, bkv.ErrRefused) {
				return fmt.Errorf("the push ended with %q, expected ErrRefused", fmt.Sprint(err))
			}
			return nil
		},
		"fast-forward only": expectSyncError(bkv.MergeOptions{FastForwardOnly: true}, bkv.ErrInvalid),
		"conflict":          expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict),
	} {
		t.Run(name, func(t *testing.T) {
			runSyncWorld(t, 0, func(w *world, first *client) {
				others := w.addClones(6)
				loser := w.startCommand(w.addClone(false), name, commitValue("private", "1"), commitValue("disputed", "loser"), attempt)
				w.loseRace(loser, first, commitValue("disputed", "winner"))
				w.requireSuccess(loser)
				// The loser's commit would now merge without a conflict.
				w.runCommand(first, "delete, push", commitValue("disputed", ""), pushBranch)
				w.requireSavedWithin(4*time.Second, w.startSyncs(others))
				w.requireAbsent("private")
			})
		})
	}
}

func TestSustainedContentionStarvesNoSync(t *testing.T) {
	const duration, limit = 6 * time.Second, 4 * time.Second
	runSyncWorld(t, 0, func(w *world, _ *client) {
		clients, end := w.addClones(16), w.getElapsed()+duration
		var longest time.Duration
		var startNext func(c *client, isSync bool)
		startNext = func(c *client, isSync bool) {
			start, steps := w.getElapsed(), []step{w.commitKeys(1), syncBranch}
			if !isSync {
				steps = []step{w.commitKeys(1), pullBranches(sharedBranch), pushBranch}
			}
			p := w.startCommand(c, "commit, save", steps...)
			p.onExit = func() {
				if isSync {
					w.require(p.status == bkv.PushSaved, "the status of %s is %q (%v)", p.name, p.status, p.err)
					longest = max(longest, w.getElapsed()-start)
				}
				if w.getElapsed() < end {
					startNext(c, isSync)
				}
			}
		}
		for index, c := range clients {
			startNext(c, index > 0)
		}
		w.runUntilIdle()
		t.Logf("the longest sync took %s", longest)
		w.require(longest < limit, "the longest sync took %s, expected less than %s", longest, limit)
	})
}
