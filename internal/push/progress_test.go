package push_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/fileserver"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPushReportsItsTotalEarly(t *testing.T) {
	const valueCount, valueSize = 240, 100_000
	var (
		mutex                                  sync.Mutex
		transferred, total, totalAtFirstReport int64
	)
	remote := StartOnHTTP(t, 1)
	remote.Options.Remote.OnProgress = func(transferredBytes, totalBytes int64) {
		mutex.Lock()
		defer mutex.Unlock()
		if transferred == 0 {
			totalAtFirstReport = max(totalAtFirstReport, totalBytes)
		}
		transferred, total = max(transferred, transferredBytes), totalBytes
	}
	repository := remote.CloneFrom()
	CommitRandomValues(t, repository, "run", valueCount, valueSize)
	remote.SetFaults(fileserver.Faults{Latency: 50 * time.Millisecond})
	MustReturn(repository.Push(t.Context(), bkv.PushOptions{}))
	if totalAtFirstReport < valueCount*valueSize || total != transferred {
		t.Errorf("the total was %d after the first part and %d at the end; expected the %d transferred bytes", totalAtFirstReport, total, transferred)
	}
}
