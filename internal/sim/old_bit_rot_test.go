package sim

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
)

// Corrupt bytes stay in their pack after a repair. A push that finds other bytes before its own reads both ends of
// its previous append, and cannot tell corruption there from a restore. It then takes the server out of service.

// maxSampleLength is the length of one append's last bytes together with the next one's marker.
const maxSampleLength = 16

type corruptRange struct {
	path       string
	start, end int64
}

// noticeOldBitRot resumes the loss of a healed server if r, a request of a pack's writer, samples a corrupt range.
func (w *world) noticeOldBitRot(r *request) {
	s := r.server
	if s.hasLostData || r.operation != operationRead || r.length > maxSampleLength {
		return
	}
	isCorrupt := slices.ContainsFunc(s.corruptRanges, func(corrupt corruptRange) bool {
		return corrupt.path == r.path && corrupt.start < r.offset+r.length && r.offset < corrupt.end
	})
	if !isCorrupt {
		return
	}
	sampledPack, _ := parsePackPath(r.path)
	for _, upload := range s.uploads {
		if writtenPack, _ := parsePackPath(upload.path); upload.process == r.process && writtenPack == sampledPack {
			w.countEvent("fault: old bit rot taken for a restore")
			s.hasLostData, s.hasUntrackedLoss = true, true
			return
		}
	}
}

func TestPairHealsAfterAPushTakesOldBitRotForARestore(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s := w.servers[1]
		w.runUntilIdle()
		copied := w.copyClient(lab)
		path := getDataPath(s.getDurableRefs()[sharedRef].Slice.Pack)
		w.pushOwnBranch(lab)
		s.replaceDisk(s.disk, 0)
		s.disk[path].data[0] ^= 1 // the marker of the first append, which no scrub covers
		s.corruptRanges = []corruptRange{{path, 0, 1}}
		w.runCommand(lab, "verify", verifyRemote)
		s.hasLostData = false

		w.requireStatus(w.startPush(copied, 1), bkv.PushPartial)
		w.require(s.hasLostData, "the push has not sampled the corrupt marker")
	})
}
