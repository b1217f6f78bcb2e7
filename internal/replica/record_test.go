package replica_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvela/bkv/internal/replica/replicatest"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestPushesAreReadByNameAndByGlob(t *testing.T) {
	t.Parallel()
	for name, create := range map[string]func(*testing.T) *replicatest.Remote{
		"single": func(t *testing.T) *replicatest.Remote { return replicatest.New(t, 1) },
		"pair":   func(t *testing.T) *replicatest.Remote { return replicatest.New(t, 2) },
		"sftp":   func(t *testing.T) *replicatest.Remote { return replicatest.NewOnSFTP(t, 2, nil) },
		"no pipelines": func(t *testing.T) *replicatest.Remote {
			remote := replicatest.New(t, 2)
			remote.LacksPipelines = true
			return remote
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote := create(t)
			writers, reader := []*replicatest.Clone{remote.NewClone(), remote.NewClone()}, remote.NewClone()
			expectHeads(t, reader, "*", nil)
			MustSucceed(t, push(writers[0], "tags/v1", 1))
			for number := 1; number <= 12; number++ {
				MustSucceed(t, push(writers[number/3%2], mainName, number))
				expectHeads(t, reader, "heads/*", map[string]int{mainName: number})
			}
			expectHeads(t, remote.NewClone(), mainName, map[string]int{mainName: 12})
			expectHeads(t, reader, "*", map[string]int{mainName: 12, "tags/v1": 1})
			expectHeads(t, reader, "heads/absent", nil)
		})
	}
}

func TestWarmPushTakesThreeRoundTrips(t *testing.T) {
	t.Parallel()
	for serverCount := 1; serverCount <= 2; serverCount++ {
		synctest.Test(t, func(t *testing.T) {
			remote := replicatest.New(t, serverCount)
			remote.RoundTripTime = 40 * time.Millisecond
			clone := remote.NewClone()
			for number := 1; number <= 5; number++ {
				MustSucceed(t, push(clone, mainName, number))
				MustSucceed(t, push(remote.NewClone(), "heads/other", number))
			}
			s, start, syncCount := clone.Open(), time.Now(), remote.Servers[0].SyncCount.Load()
			MustSucceed(t, pushInSession(t.Context(), s, mainName, 6))
			roundTripCount, byteCount := time.Since(start)/remote.RoundTripTime, s.GetCounters().IndexBytes
			// The slice takes one more fsync, and up to 1 KB.
			if syncCount = remote.Servers[0].SyncCount.Load() - syncCount; roundTripCount != 3 || byteCount > 3000 || syncCount != int64(4-serverCount) {
				t.Errorf("%d servers: %d round trips, %d bytes, %d fsyncs on one", serverCount, roundTripCount, byteCount, syncCount)
			}
			t.Log(s.GetCounters())
		})
	}
}
