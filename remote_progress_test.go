package bkv

import (
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/fileserver"
)

func TestPushReportsItsTotalEarly(t *testing.T) {
	const valueCount, valueSize = 240, 100_000
	var (
		mutex                                  sync.Mutex
		transferred, total, totalAtFirstReport int64
	)
	remote := startTestRemote(t, 1)
	remote.options.Remote.OnProgress = func(transferredBytes, totalBytes int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if transferred == 0 {
			totalAtFirstReport = max(totalAtFirstReport, totalBytes)
		}
		transferred, total = max(transferred, transferredBytes), totalBytes
	}
	repository := remote.cloneFrom()
	commitRandomValues(t, repository, "run", valueCount, valueSize)
	remote.setFaults(fileserver.Faults{Latency: 50 * time.Millisecond})
	mustReturn(repository.Push(t.Context(), PushOptions{}))
	if totalAtFirstReport < valueCount*valueSize || total != transferred {
		t.Errorf("the total was %d after the first part and %d at the end; expected the %d transferred bytes", totalAtFirstReport, total, transferred)
	}
}
