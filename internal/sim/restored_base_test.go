package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv"
)

// restoreBeforeEntry holds the entry of a new clone's push, and restores s in place to a state with that push's barrier and without its slice.
func (w *world) restoreBeforeEntry(s *server) (*process, *request) {
	w.killsBackgroundSteps = true
	w.runCommand(w.addClient(), "first push", w.commitKeys(2), pushBranch)
	writer := w.addClone(false)
	w.runUntilIdle()
	backup, record := s.disk.copyFiles(), s.auditor.getHeadPath(sharedRef)
	p := w.startPush(writer, 1)
	entry := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) })
	backup[record] = s.disk.copyFiles()[record]
	w.restoreServer(s, backup)
	s.downUntil = w.getElapsed() // After a long outage, the push would end before its entry has arrived.
	return p, entry
}

func TestPushIsNotSavedIfARestoreInPlaceRemovesOnlyItsSlice(t *testing.T) {
	for serverCount, expected := range map[int]bkv.PushStatus{1: bkv.PushUnknown, 2: bkv.PushPartial} {
		if violation := runWorld(t, 0, nil, func(w *world) {
			w.createRemote(serverCount)
			p, entry := w.restoreBeforeEntry(w.servers[0])
			w.deliverRequest(entry, delivery{})
			w.requireStatus(p, expected)
			w.require(len(w.history.moves) == 2*serverCount, "the servers have accepted %d moves, expected both pushes on each", len(w.history.moves))
		}).Violation; violation != "" {
			t.Errorf("with %d servers: %s", serverCount, violation)
		}
	}
}

// headReaders return the head of the shared branch, or zero if they show none.
var headReaders = map[string]func(*process, *bkv.Repository) (bkv.Hash, error){
	"ls-remote": func(p *process, _ *bkv.Repository) (head bkv.Hash, _ error) {
		listing, err := bkv.ListRemote(p.ctx, p.client.urls, p.options.Remote) // it lists the records, and so needs no note
		if index := slices.IndexFunc(listing.Branches, func(ref bkv.RemoteRef) bool { return ref.Name == sharedBranch }); index >= 0 {
			head = listing.Branches[index].Commit
		}
		return head, err
	},
	"lazy fetch": func(p *process, r *bkv.Repository) (bkv.Hash, error) {
		_, err := r.Fetch(p.ctx, bkv.FetchOptions{Branches: []string{sharedBranch}})
		head, resolveErr := r.Resolve(p.ctx, "origin/"+sharedBranch)
		return head, cmp.Or(err, resolveErr)
	},
	"reflog": func(p *process, r *bkv.Repository) (bkv.Hash, error) {
		entries, err := r.ReadRecentReflog(p.ctx, "", 1, sharedBranch)
		return append(entries, bkv.ReflogEntry{})[0].Commit, err
	},
	"date": func(p *process, r *bkv.Repository) (bkv.Hash, error) { return r.Resolve(p.ctx, sharedBranch+"@{now}") },
}

// The push is killed before its own check. A single server then answers no reader, and a pair answers from the other server.
func TestNoReaderShowsAHeadWhoseSliceARestoreInPlaceHasRemoved(t *testing.T) {
	for name, readHead := range headReaders {
		for _, lost := range []string{"last slice", "part", "linked slice"} {
			for serverCount := 1; serverCount <= 2; serverCount++ {
				t.Run(fmt.Sprintf("%s, %s, %d servers", name, lost, serverCount), func(t *testing.T) {
					runDirected(t, serverCount, func(w *world, _ *client) {
						w.killsBackgroundSteps = true
						s, saved, writer, reader := w.servers[0], w.getLastCommit(), w.addClone(false), w.addClone(true)
						address, p := s.getHeadAddress(sharedRef), w.startPushOfParts(writer, 3)
						entry := w.holdRequest(p, matchServer(0, isCommitAppend))
						w.killProcess(p)
						if last := getEntryMove(entry).Slice; lost == "last slice" {
							address = last
						} else if lost == "part" {
							address = w.listParts(last)[0]
						}
						s.replaceDisk(s.disk.omitFiles(getPackStem(address.Pack)), 0)
						w.deliverRequest(entry, delivery{})
						w.runUntilIdle()
						w.require(s.getDurableHead(sharedRef) != saved.commit, "server0 has not accepted the entry")
						var head bkv.Hash
						err := w.waitForExit(w.startCommand(reader, name, func(p *process, r *bkv.Repository) (err error) {
							head, err = readHead(p, r)
							return err
						})).err
						w.require(head == saved.commit || serverCount == 1 && head.IsZero(), "%s shows %.8s, expected the saved head %.8s", name, head, saved.commit)
						w.require(serverCount == 2 && err == nil || serverCount == 1 && errors.Is(err, bkv.ErrCorrupt), "%s ended with %v", name, err)
						w.killsBackgroundSteps = false
						w.runCommand(writer, "repair, verify", repairRemote(false), verifyRemote)
					})
				})
			}
		}
	}
}

// A receipt on a pair tells readers that the slices have been checked. The step would otherwise date the killed push by one.
func TestMaintenanceNoticesAnEntryWithoutItsSlice(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		if violation := runWorld(t, 0, nil, func(w *world) {
			w.createRemote(serverCount)
			p, entry := w.restoreBeforeEntry(w.servers[0])
			healer := w.addClone(false)
			w.killProcess(p)
			w.deliverRequest(entry, delivery{})
			w.runFor(w.lockTimeout + time.Minute)
			w.waitForExit(w.startCommand(healer, "step", runUpkeepStep))
			w.require(w.servers[0].auditor.isFlagged, "server0 is still in service")
			w.runCommand(p.client, "repair, verify", repairRemote(false), verifyRemote)
		}).Violation; violation != "" {
			t.Errorf("with %d servers: %s", serverCount, violation)
		}
	}
}
