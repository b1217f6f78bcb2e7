package heal_test

import (
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestStepOnASlowLinkLeavesTheScrubToOthersForADay(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 3_000_000
		link := NewFastLink()
		lab := r.CloneThrough(link)
		CommitBytes(t, lab, size)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		link.BytesPerSecond = 125_000
		countStepBytes := func() int64 {
			link.ReadByteCount.Store(0)
			MustSucceed(RunMaintenanceStep(t.Context(), lab))
			return link.ReadByteCount.Load()
		}
		if byteCount := countStepBytes(); byteCount > size/4 {
			t.Errorf("the first step read %d bytes, expected at most %d", byteCount, size/4)
		}
		time.Sleep(25 * time.Hour)
		if byteCount := countStepBytes(); byteCount < 2*size {
			t.Errorf("a step on the next day read %d bytes, expected both copies of %d", byteCount, size)
		}
	})
}
