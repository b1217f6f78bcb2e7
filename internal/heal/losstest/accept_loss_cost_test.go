package losstest

import (
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
)

func TestFullCloneReadsTheAcceptedLossesOnceForAllLostObjects(t *testing.T) {
	const lostCount = 40
	servers := startRemote(t, 2)
	var names []string
	for index := range lostCount + 1 {
		names = append(names, fmt.Sprint("version", index))
	}
	pushVersions(t, servers.CloneFrom(), names...)
	for _, name := range names[:lostCount] {
		corruptVersion(servers, name, 0, 1)
	}
	acceptLoss(servers)
	var readCount atomic.Int64
	servers.WithReadHook(0, func(path string) error {
		if strings.HasSuffix(path, "/absent") {
			readCount.Add(1)
		}
		return nil
	}).OpenClone(false)
	// Each task of the closure check can meet its first loss before another has read the list.
	if limit := int64(4 + min(runtime.GOMAXPROCS(0), lostCount)); readCount.Load() > limit {
		t.Errorf("the clone has read the list of %d losses %d times, expected at most %d", lostCount, readCount.Load(), limit)
	}
}
