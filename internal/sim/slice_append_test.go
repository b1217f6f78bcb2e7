package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/slice"
)

// The auditor requires that the slice of each entry is durable. Each fault leaves a data file whose size or bytes suggest so.
func TestUnacknowledgedAppendDoesNotCount(t *testing.T) {
	for name, landAppend := range map[string]func(*world, *request){
		"whole, without an fsync": func(w *world, held *request) { w.deliverRequest(held, delivery{isUnsynced: true}) },
		"whole, without a reply":  (*world).landUnsynced,
		"zeroed by a power loss": func(w *world, held *request) {
			w.landUnsynced(held)
			clear(held.file.data[held.file.durableLength:])
			held.file.durableLength = len(held.file.data)
			held.server.losePower(nil, 0)
		},
		"behind the side file": func(w *world, held *request) {
			sideFile := w.holdRequest(held.process, matchRequest(operationReplace, "packs/"))
			w.landUnsynced(held)
			w.deliverRequest(sideFile, delivery{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 1, func(w *world, lab *client) {
				p := w.startPush(lab, 3)
				landAppend(w, w.holdRequest(p, isDataAppend))
				w.requireStatus(p, bkv.PushSaved)
				w.servers[0].losePower(nil, 0)
				w.requireServed(w.servers[0], w.getLastCommit())
			})
		})
	}
}

// A piece of a copied clone's append precedes the push's own, or follows it.
func TestAppendIsNotProvedByTheSizeOfItsFile(t *testing.T) {
	for _, isPieceFirst := range []bool{false, true} {
		runDirected(t, 1, func(w *world, lab *client) {
			w.runUntilIdle()
			s, rival := w.servers[0], w.startPush(w.copyClient(lab), 3)
			late := w.holdRequest(rival, isDataAppend)
			w.killProcess(rival)
			p := w.startPush(lab, 3)
			own := w.holdRequest(p, isDataAppend)
			w.require(own.path == late.path, "%s and %s are to different packs", own, late)
			landPiece := func() { w.require(s.appendPiece(late, 50) == nil, "%s failed", late) }
			if isPieceFirst {
				landPiece()
			}
			if w.landUnsynced(own); !isPieceFirst {
				landPiece()
			}
			w.sendReply(own, delivery{}, reply{err: s.syncAppend(own)})
			w.requireStatus(p, bkv.PushSaved)
			s.losePower(nil, 0)
			w.requireServed(s, w.getLastCommit())
		})
	}
}

func TestWriterAwaitsOneAppendForEachDataFile(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		for index := range 8 {
			w.runCommand(lab, "commit", switchTo(fmt.Sprint("branch-", index)), w.commitKeys(1))
		}
		previous, appendCount := map[string]*request{}, 0
		w.intercept = func(r *request) bool {
			if !isDataAppend(r) {
				return false
			}
			last := previous[r.path]
			w.require(last == nil || last.ctx.Err() != nil || last.writtenCount == len(last.data), "I3: %s overlaps %s", r, last)
			previous[r.path], appendCount = r, appendCount+1
			w.deliverRequest(r, delivery{delay: time.Duration(appendCount%3) * 3 * r.server.latency})
			return true
		}
		w.requireStatus(w.startCommand(lab, "push", pushEverything), bkv.PushSaved)
		w.require(appendCount > 2*len(previous), "only %d appends to %d files", appendCount, len(previous))
	})
}

// The push is paused for longer than the lock timeout, during which maintenance closes its pack.
func TestPackIsNotReusedAfterItsSeal(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		s, first := w.servers[0], w.servers[0].getHeadAddress(sharedRef)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.require(s.getHeadAddress(sharedRef).Pack == first.Pack, "the second push did not reuse pack %s", first.Pack)
		w.runForDays(2)
		w.runCommand(w.addClone(false), "maintain", runCompleteUpkeep)
		w.require(s.disk[s.getStorePath(getPackStem(first.Pack)+".sealed")] != nil, "the idle pack %s has no seal", first.Pack)
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		sealed := s.getHeadAddress(sharedRef)
		clear(s.getStoreView().readFile(getDataFileName(sealed))[sealed.Offset:]) // a late truncate may remove what follows a seal
		w.requireServed(s, w.getLastCommit())
		w.requireStatus(w.startPush(lab, 1), bkv.PushSaved)
		w.require(s.getHeadAddress(sharedRef).Pack != first.Pack, "pack %s was reused after its seal", first.Pack)
	})
}

func TestKilledPushResumesFromItsPartsInNewPacks(t *testing.T) {
	runDirected(t, 1, func(w *world, lab *client) {
		w.sizes.Part = 1000
		s, p := w.servers[0], w.startPush(lab, 300)
		// A push stores its progress at intervals of time. Six parts are in flight, and six more may be acknowledged but not stored.
		appendCount := 0
		w.intercept = func(r *request) bool {
			if isDataAppend(r) {
				appendCount++
				w.deliverRequest(r, delivery{syncDelay: 300 * time.Millisecond})
			}
			return isDataAppend(r)
		}
		w.runUntil("24 parts", func() bool { return appendCount >= 24 })
		w.killProcess(p)
		w.runUntilIdle()
		before := s.disk.copyFiles()
		w.intercept = func(r *request) bool {
			isReuse := isDataAppend(r) && before[r.path] != nil && !strings.HasSuffix(r.path, getDataFileName(s.getHeadAddress(sharedRef)))
			w.require(!isReuse, "%s is to a pack of the killed push", r)
			return false
		}
		w.requireStatus(w.startCommand(lab, "push", pushBranch), bkv.PushSaved)
		resumed := slices.DeleteFunc(w.listParts(s.getHeadAddress(sharedRef)), func(part slice.Address) bool { return w.getSlice(part).sender != p })
		w.require(len(resumed) >= 12, "the push links to %d earlier parts, expected at least 12", len(resumed))
	})
}

// After a restore, another part of the same size can be written to the range that a link names.
func TestPartsHaveDistinctDigests(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		w.requireStatus(w.startPushOfParts(lab, 10), bkv.PushSaved)
		parts, digests := w.listParts(w.servers[0].getHeadAddress(sharedRef)), map[codec.ID]bool{}
		for _, part := range parts {
			digests[part.Digest] = true
		}
		w.require(len(parts) >= 10 && len(digests) == len(parts), "%d parts have %d digests", len(parts), len(digests))
	})
}
