package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
)

// The auditor checks the status. The record grows by several windows and a maintenance step runs, and a rival may take the branch.
func TestSlowPushReportsItsOutcomeAfterOtherPushes(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		for _, hasRival := range []bool{false, true} {
			forEachRequest(t, serverCount, (*request).isWrite, func(w *world, lab *client, hold func(*process) *request) {
				other, p := w.addClone(false), w.startPush(lab, 3)
				held := hold(p)
				if held == nil {
					return
				}
				w.pauseProcess(p, 20*time.Second)
				w.deliverRequest(held, delivery{})
				for range 6 {
					if hasRival {
						w.runCommand(other, "commit, sync", w.commitKeys(1), syncBranch)
					} else {
						w.pushOwnBranch(other)
					}
				}
				w.runCommand(other, "maintain", runCompleteUpkeep)
				w.require(w.waitForExit(p).status == bkv.PushSaved || hasRival, "the status of %s is %q (%v), expected saved", p.name, p.status, p.err)
			})
		}
	}
}

// The sync's first push meets a failing first server, and a second one that refuses it.
func TestSyncPullsAfterAPushToAFailingServer(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		w.requireStatus(w.startPush(w.addClone(false), 1), bkv.PushSaved)
		p := w.startCommand(author, "commit, sync", w.commitKeys(1), syncBranch)
		held := w.holdRequest(p, matchServer(0, (*request).isWrite))
		w.refuseConnections(author, w.servers[0])
		w.deliverRequest(held, delivery{isRefused: true})
		w.requireStatus(p, bkv.PushPartial)
		w.require(w.servers[1].holdsHead(w.getLastCommit()), "server1 lacks the commit")
	})
}

// The URLs of a new remote may not be those of one pair, which only the comparison of both snapshots shows.
func TestStallDoesNotBypassTheFirstReadOfTheSnapshots(t *testing.T) {
	runBeforeEarlyCommit(t, true, func(w *world, author *client) {
		w.runCommand(author, "commit, remote add", w.commitKeys(1), func(p *process, r *bkv.Repository) error {
			return r.AddRemote(p.ctx, "added", author.urls...)
		})
		head := w.getLastCommit()
		p := w.startCommand(author, "push", func(p *process, r *bkv.Repository) error {
			return pushRefs(p, r, bkv.PushOptions{Remote: "added"})
		})
		w.deliverAfterStall(w.holdRequest(p, matchServer(1, matchRequest(operationRead, "/state"))))
		w.runFor(stallDuration)
		w.require(!w.servers[0].holdsHead(head), "server0 has the commit before server1 has been compared with it")
		w.requireStatus(p, bkv.PushSaved)
	})
}

// The first server has shown a diverged head, and then stalls in the append of the slice.
func TestStallAfterADivergedHeadDoesNotSplitTheBranch(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		writer := w.addClone(false)
		w.killsBackgroundSteps = true
		w.refuseConnections(writer, w.servers[1])
		w.requireStatus(w.startPush(writer, 1), bkv.PushPartial)
		w.runUntilIdle()
		p := w.startPush(author, 1)
		upload := w.holdRequest(p, matchServer(0, isDataAppend))
		w.runFor(time.Second)
		w.require(p.hasReadRecord[0], "%s has not read the record of server0", p.name)
		w.deliverAfterStall(upload)
		w.requireStatus(p, bkv.PushRefused)
	})
}

// Both servers become unreachable as the first entry lands.
func TestFailureAfterAnEntrySaysThatThePushMayBeSaved(t *testing.T) {
	runOnBothServerKinds(t, func(w *world, author *client) {
		p := w.startPush(author, 1)
		w.deliverRequest(w.holdRequest(p, isCommitAppend), delivery{isReplyError: true})
		for _, s := range w.servers {
			w.refuseConnections(author, s)
		}
		w.requireStatus(p, bkv.PushUnknown)
		w.require(w.servers[0].holdsHead(w.getLastCommit()), "server0 lacks the commit")
		w.require(strings.Contains(fmt.Sprint(p.err), "may or may not be saved"), "%s ended with %v", p.name, p.err)
	})
}

func TestPushIsRefusedAfterAPartialPushOfAnotherWriter(t *testing.T) {
	for holderIndex := range 2 {
		runOnBothServerKinds(t, func(w *world, author *client) {
			writer := w.addClone(false)
			w.refuseConnections(writer, w.servers[1-holderIndex])
			w.requireStatus(w.startPush(writer, 1), bkv.PushPartial)
			foreign := w.getLastCommit()
			w.runFor(time.Minute)
			w.requireStatus(w.startPush(author, 1), bkv.PushRefused)
			w.runCommand(author, "pull, push", pullBranches(""), pushBranch)
			for _, s := range w.servers {
				w.require(s.holdsHead(foreign), "server%d lacks the commit of the other writer", s.index)
			}
		})
	}
}

// The append that is not acknowledged is the barrier, after which the push reads the rival's head and sends no entry.
func TestPushWhoseAttemptsWereNeverAcceptedIsRefused(t *testing.T) {
	for _, plan := range []delivery{{isReplyError: true}, {isDropped: true}} {
		runOnBothServerKinds(t, func(w *world, writer *client) {
			outdated := w.addClone(false)
			w.requireStatus(w.startPush(writer, 1), bkv.PushSaved)
			p := w.startPush(outdated, 1)
			w.deliverRequest(w.holdRequest(p, matchRequest(operationAppend, "/heads/")), plan)
			w.requireStatus(p, bkv.PushRefused)
		})
	}
}

func TestLostReplyOnALinkThatStaysDownIsUnknown(t *testing.T) {
	forEachRequest(t, 1, matchRequest(operationAppend, ""), func(w *world, lab *client, hold func(*process) *request) {
		p := w.startPush(lab, 3)
		held := hold(p)
		if held == nil {
			return
		}
		w.deliverRequest(held, delivery{isReplyLost: true})
		reconnect := w.refuseConnections(lab, held.server)
		// The confirmation, whose frame is of kind 4, and the witness follow the verdict.
		if isRecordPath(held.path) && bytes.HasPrefix(held.data, []byte{0xFE, 4}) || strings.Contains(held.path, "witness") {
			w.requireStatus(p, bkv.PushSaved)
		} else {
			w.requireStatus(p, bkv.PushUnknown)
		}
		w.require(w.coverage[rolledBackEvent] == 0, "a push of unknown outcome was rolled back")
		reconnect()
		w.runCommand(lab, "push", pushBranch)
	})
}

func TestConflictingSyncChangesNothing(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, other := w.servers[0], w.addClone(false)
		w.runCommand(lab, "commit, push", commitValue("contended", "lab"), pushBranch)
		w.runUntilIdle()
		record := bytes.Clone(s.getRecordBytes(sharedRef))
		w.runCommand(other, "commit, conflicting sync", commitValue("contended", "other"),
			requireUnmovedBranch(expectSyncError(bkv.MergeOptions{}, bkv.ErrConflict)))
		w.require(bytes.Equal(record, s.getRecordBytes(sharedRef)), "promise 5: a conflicting sync wrote to the record")
		w.clients = w.clients[:1] // the recovery check cannot resolve the conflict
	})
}

func TestUnknownFeatureAsksForAnUpgradeAndChangesNothing(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.runUntilIdle()
		w.appendRequiredFeatures("future")
		before := w.servers[0].disk.copyFiles()
		for index, command := range []step{pushBranch, fetchEverything, repairRemote(false), verifyRemote} {
			var err error
			w.runCommand(lab, "refused command", w.commitKeys(1), func(p *process, r *bkv.Repository) error {
				err = command(p, r)
				return nil
			})
			isExpected := err != nil && strings.Contains(err.Error(), "upgrade bkv") && !errors.Is(err, bkv.ErrCorrupt)
			w.require(isExpected, "command %d ended with %v", index, err)
		}
		for _, name := range w.servers[0].disk.listNonemptyFiles("state", "heads/", "feeds/") {
			w.require(bytes.Equal(before.getData(name), w.servers[0].disk.getData(name)), "a refused command has appended to %s", name)
		}
		w.appendRequiredFeatures()
	})
}

// appendRequiredFeatures gives each server a newer snapshot with features, as a later release would.
func (w *world) appendRequiredFeatures(features ...string) {
	id := codec.ComputeDigest([]byte(w.drawName()))
	for _, s := range w.servers {
		snapshot, state := s.getStoreView().getSnapshot().NewVersion(id), s.disk[s.getStorePath("state")]
		snapshot.RequiredFeatures = features
		base := commitlog.Position{Offset: int64(len(state.data)), Anchor: commitlog.Anchor(state.data[len(state.data)-anchorSize:])}
		entry, err := commitlog.EncodeEntry(id, base, snapshot.Encode())
		w.require(err == nil, "encode the snapshot: %v", err)
		state.data = append(state.data, entry...)
		state.durableLength = len(state.data)
	}
}

// stallDuration lets the other server commit alone, and is too short for a server to be given up.
const stallDuration = 4 * time.Second

func (w *world) deliverAfterStall(held *request) {
	held.server.hungUntil = w.getElapsed() + stallDuration
	w.deliverRequest(held, delivery{})
}
