package fetch

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/timeline"
)

// BenchmarkTimeline finds a head among a million pushes of 600 machines, of which every tenth moves the branch.
// Ten machines have wrong clocks.
func BenchmarkTimeline(b *testing.B) {
	const startTime, pushCount, name = 1_800_000_000, 1_000_000, "heads/main"
	authors := make([]string, 600)
	for index := range authors {
		authors[index] = fmt.Sprint("lab@machine", index)
	}
	for b.Loop() {
		scan := newTimelineScan(name, true)
		for index := range int64(pushCount) {
			machine := index * 7 % int64(len(authors))
			stamp := remote.Annotation{HasClockOffset: true, ClockOffset: max(10-machine, 0) * 3600}
			entry := lengthlog.Entry{
				Kind: lengthlog.KindCommit, Push: stamp.AnnotateID(lengthlog.ID{}),
				Time: startTime + 60*index - stamp.ClockOffset, Author: authors[machine],
			}
			if index%10 == 0 {
				entry.Updates = []lengthlog.Update{{Name: name}}
				binary.BigEndian.PutUint64(entry.Updates[0].Head[:], uint64(index+1))
			}
			scan.addRecord(&lengthlog.Record{Entry: &entry})
		}
		records := []timeline.Record{{Samples: scan.samples.listKept(), Moves: scan.moves}}
		candidates := timeline.FindCandidates(records, timeline.NewInstant(startTime+30*pushCount+30), nil)
		if !candidates.IsCertain() {
			b.Fatalf("candidates = %+v, expected one", candidates)
		}
	}
}
