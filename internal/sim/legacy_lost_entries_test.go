package sim

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// A restore during a push removes parts with their entry. The push's last entry then commits pack lengths
// that cover their ranges, which hold other bytes. No entry names those parts, so no scrub hashes them.
func TestHealingRestoresAPartWithoutAnEntryOrATable(t *testing.T) {
	// The number of parts, and the order in which they complete, decide whether that entry covers them all.
	for version := 1; version <= bkv.LatestFormat; version++ {
		for extraPartCount := 0; !loseCoveredParts(t, version, extraPartCount); extraPartCount++ {
			if extraPartCount == 19 {
				t.Fatalf("in no run on format %d do the last entry's lengths cover every committed part", version)
			}
		}
	}
}

// loseCoveredParts reports whether the last entry of its push covers every committed part, and removes those if so.
func loseCoveredParts(t *testing.T, version, extraPartCount int) (isCovered bool) {
	runDirectedWithFormat(t, 2, version, func(w *world, lab *client) {
		s := w.servers[1]
		w.sizes.Part = 300
		w.runUntilIdle()
		backup := s.disk.copyFiles()
		p := w.startCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(5+extraPartCount)), pushBranch)
		held := w.holdRequest(p, func(r *request) bool { return r.server == s && isCommitAppend(r) && hasUpdate(r) })
		parts := p.listCommittedSlices(s)
		lengths := map[lengthlog.ID]lengthlog.Lengths{}
		for _, slice := range newLogState().extendTo(held.data)[0].Slices {
			lengths[slice.Pack] = lengths[slice.Pack].Extend(slice.GetLengths())
		}
		isUncovered := func(part lengthlog.Slice) bool { return !lengths[part.Pack].Covers(part.GetLengths()) }
		if isCovered = len(parts) > 0 && !slices.ContainsFunc(parts, isUncovered); !isCovered {
			w.deliverRequest(held, delivery{})
			w.requireStatus(p, bkv.PushSaved)
			return
		}
		s.replaceDisk(s.disk, 0)
		s.disk[lengthsPath] = backup[lengthsPath]
		for _, part := range parts {
			clear(s.disk.getData(getIndexPath(part.Pack))[part.IndexOffset:part.GetLengths().Index])
		}
		w.deliverRequest(held, delivery{})
		w.waitForExit(p)
	})
	return isCovered
}
