package bkv

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
)

// checkInterrupter counts the writes of closure cursors, and rejects every fourth.
type checkInterrupter struct {
	transport.Transport
	writeCount *atomic.Int64
}

func (i checkInterrupter) Replace(ctx context.Context, path string, data []byte) error {
	if strings.Contains(path, "cursors/closure-") && i.writeCount.Add(1)%4 == 0 {
		return transport.ErrRejected
	}
	return i.Transport.Replace(ctx, path, data)
}

func TestClosureCheckOfALargeUploadIsResumedAndNotRepeated(t *testing.T) {
	const maxStepCount = 30
	servers := startRepairRemote(t, 2)
	lab := servers.cloneFrom()
	commitRandomValues(t, lab, "import", 5000, 8)
	expectPush(t, lab, PushSaved, nil)
	var writeCount atomic.Int64
	operator := servers.withTransport(0, func(server transport.Transport) transport.Transport {
		return checkInterrupter{server, &writeCount}
	}).cloneLazily()
	healFirstServer := func() {
		for range maxStepCount {
			if err := operator.MaintainStep(t.Context(), ""); err != nil && !errors.Is(err, transport.ErrRejected) {
				t.Fatalf("maintenance step: %v", err)
			}
			if servers.getHealth(0) == ServerHealthy {
				return
			}
		}
		t.Fatalf("the first server has not healed after %d steps", maxStepCount)
	}

	for _, loss := range []string{"format", "disk"} {
		if loss == "format" {
			servers.editFiles(0, "format", zeroMiddle)
		} else {
			servers.replaceDisk(0, "")
			expectRepair(t, operator, RepairOptions{Start: true}, nil)
		}
		healFirstServer()
		if count := writeCount.Swap(0); count < 8 {
			t.Errorf("after the loss of the %s, the check had %d segments, expected at least 8", loss, count)
		}

		mustSucceed(switchTo(t.Context(), lab, loss, "main"))
		servers.servers[0].Close()
		commitRandomValues(t, lab, loss, 1, 8)
		expectPush(t, lab, PushPartial, ErrPartial)
		servers.restartServer(0)
		healFirstServer()
		if count := writeCount.Load(); count > 0 {
			t.Errorf("after the loss of the %s, the copy of one key has checked %d segments of its ancestor", loss, count)
		}
		servers.expectIntact(lab)
	}
}
