package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/slice"
)

// pushDuringSideFileLoss returns the violation, if any, of a push whose append to server0 a power loss zeroes between the marker and the
// last intactByteCount bytes. That server then loses the second half of the push's side file, before the push's entry lands there.
func pushDuringSideFileLoss(t *testing.T, serverCount int, intactByteCount int64) error {
	result := runWorld(t, 0, nil, func(w *world) {
		w.killsBackgroundSteps = true
		w.createRemote(serverCount)
		s, lab := w.servers[0], w.addClient()
		w.runCommand(lab, "first push", w.commitKeys(1), pushBranch)
		p := w.startPush(lab, 3)
		upload := w.holdRequest(p, matchServer(0, isDataAppend))
		address, _ := slice.DecodeMarker(upload.data)
		w.landUnsynced(upload)
		clear(s.getSliceBytes(address)[slice.MarkerSize : address.Length-intactByteCount])
		upload.file.durableLength = len(upload.file.data)
		s.losePower(nil, 0)
		w.deliverRequest(upload, delivery{isRefused: true})

		entry := w.holdRequest(p, matchServer(0, isCommitAppend))
		restored := s.disk.copyFiles()
		sideFile := restored[s.auditor.store+"/"+getSideFileName(address)]
		sideFile.data, sideFile.durableLength = sideFile.data[:address.Length/2], int(address.Length/2)
		s.replaceDisk(restored, 0)
		w.deliverRequest(entry, delivery{isRefused: true})
		w.require(w.waitForExit(p).status != bkv.PushSaved, "the push is saved without its slice")
	})
	if result.Violation != "" {
		return errors.New(result.Violation)
	}
	return nil
}

func TestKnownIssueTrailerOfATornAppendHidesTheLossOfItsSideFile(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		reason := fmt.Sprintf("reported as saved on %d servers, and is durable on %d", serverCount, serverCount-1)
		knownissue.ExpectFailure(t, "seed 7000300009674", reason, pushDuringSideFileLoss(t, serverCount, slice.TrailerSize))
	}
}

func TestPushNoticesTheLossOfItsSideFileBesideATornAppendWithoutATrailer(t *testing.T) {
	for serverCount := 1; serverCount <= 2; serverCount++ {
		if err := pushDuringSideFileLoss(t, serverCount, 0); err != nil {
			t.Errorf("serverCount %d: %v", serverCount, err)
		}
	}
}
