package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// The sync loses a race, so that the emptied server may be the one that has refused its push.
func TestSyncCompletesOnTheIntactServerIfTheOtherIsEmptied(t *testing.T) {
	forEachRequest(t, 2, isAnyRequest, func(w *world, first *client, hold func(*process) *request) {
		lab := w.addClone(false)
		p := w.startCommand(lab, "commit, sync", w.commitKeys(1), syncBranch)
		upload := w.holdRequest(p, func(r *request) bool { return r.server.index == 0 && matchRequest(operationAppend, ".data")(r) })
		w.pauseProcess(p, w.retryTimeout/10)
		w.requireStatus(w.startPush(first, 1), bkv.PushSaved)
		w.deliverRequest(upload, delivery{})
		if held := hold(p); held != nil {
			held.server.replaceDisk(newDisk(), 0)
			w.deliverRequest(held, delivery{})
		}
		w.waitForExit(p)
		w.require(p.err == nil || errors.Is(p.err, bkv.ErrPartial), "the sync ended with %v", p.err)
	})
}

func TestPushCompletesOnTheIntactServerIfTheRefusingOneIsEmptied(t *testing.T) {
	isToFirstServer := func(r *request) bool { return r.server.index == 0 }
	forEachRequest(t, 2, isToFirstServer, func(w *world, first *client, hold func(*process) *request) {
		lab := w.addClone(false)
		reconnect := w.refuseConnections(first, w.servers[1])
		w.requireStatus(w.startPush(first, 1), bkv.PushPartial)
		reconnect()
		p := w.startPush(lab, 1)
		if held := hold(p); held != nil {
			held.server.replaceDisk(newDisk(), 0)
			w.deliverRequest(held, delivery{})
		}
		w.waitForExit(p)
		w.require(p.status == bkv.PushPartial || p.status == bkv.PushRefused, "the push is %q: %v", p.status, p.err)
	})
}

// The killed writer leaves no note, so only a read of the exact name or a listing shows its head. If the reader's clock is ahead, that
// entry looks old enough to be durable.
func TestFetchPushesBackAHeadThatAPowerLossHasRemoved(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		runDirected(t, 1, func(w *world, first *client) {
			reader := w.addClone(false)
			reader.clockOffset = clockOffset
			p := w.startPush(first, 1)
			held := w.holdRequest(p, isCommitAppend)
			w.landUnsynced(held)
			w.killProcess(p)
			var tracked bkv.Hash
			w.runCommand(reader, "fetch the branch, fetch", func(p *process, r *bkv.Repository) (err error) {
				if _, err = r.Fetch(p.ctx, bkv.FetchOptions{Branches: []string{sharedBranch}}); err == nil {
					tracked, err = r.Resolve(p.ctx, bkv.DefaultRemote+"/"+sharedBranch)
				}
				return err
			}, fetchEverything)
			held.server.losePower(nil, 0)
			head := w.getLastCommit()
			w.require(tracked == head.commit, "the reader has not seen the head")
			w.require(!held.server.holdsHead(head), "the head has survived the power loss")

			w.runCommand(reader, "fetch", fetchEverything)
			w.require(held.server.holdsHead(head), "the fetch has not pushed the head back")
		})
	}
}

func TestPartialPushThatARepairLeftOutIsNoError(t *testing.T) {
	for _, isLazy := range []bool{false, true} {
		runDirected(t, 2, func(w *world, first *client) {
			repairer := w.addClone(false)
			reconnect := w.refuseConnections(first, w.servers[1])
			w.requireStatus(w.startPush(first, 1), bkv.PushPartial)
			w.requireStatus(w.startPush(first, 1), bkv.PushPartial)
			reconnect()
			reader := w.addClone(isLazy)
			w.servers[0].replaceDisk(newDisk(), 0)
			w.runCommand(repairer, "repair", repairRemote(false))
			w.requireStatus(w.startPush(repairer, 1), bkv.PushSaved)
			w.runCommand(reader, "fetch, read", fetchEverything, readValues(1), verifyClone)
		})
	}
}

func TestStatusReportsAPairWhoseHeadsCannotBeCompared(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		reader := w.addClone(false)
		w.corruptPartialPush(lab)
		w.runCommand(reader, "remote status", func(p *process, r *bkv.Repository) error {
			statuses, err := r.GetRemoteStatus(p.ctx, "")
			if err == nil && statuses[0].Health != bkv.ServerSplit {
				return fmt.Errorf("the health is %q, expected %q", statuses[0].Health, bkv.ServerSplit)
			}
			return err
		})
	})
}

// corruptPartialPush makes c push to the first server only, and zeroes the objects of that push there.
func (w *world) corruptPartialPush(c *client) {
	s := w.servers[0]
	reconnect := w.refuseConnections(c, w.servers[1])
	w.requireStatus(w.startPush(c, 3), bkv.PushPartial)
	w.runUntilIdle()
	reconnect()
	upload := s.auditor.locateUpload(w.getLastCommit().name)
	s.replaceDisk(s.disk, 0)
	clear(upload.getBytes(s.disk))
}

func TestReadKeepsItsHeadsIfItCannotFlagTheOtherServer(t *testing.T) {
	for _, read := range []step{listRemote, fetchEverything} {
		runDirected(t, 2, func(w *world, lab *client) {
			first, backup := w.servers[0], w.servers[1].disk.copyFiles()
			reader := w.addClone(false)
			reader.forbidsPartial = true
			for range 2 { // the second push reports the first one's position on the other server
				w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
			}
			w.servers[1].replaceDisk(backup, 0)
			p := w.startCommand(reader, "read", read)
			flag := w.holdRequest(p, func(r *request) bool { return r.server == first && r.isWrite() })
			w.intercept = func(r *request) bool {
				return r.server == first && trimStore(r.path) == "state"
			} // no read-back
			w.deliverRequest(flag, delivery{})
			w.requireSuccess(p)
		})
	}
}
