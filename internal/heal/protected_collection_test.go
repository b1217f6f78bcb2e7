package heal_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestStepsOnAFullAppendOnlyServerDoNotRepeatTheirCollection(t *testing.T) {
	for _, hasIndex := range []bool{true, false} {
		t.Run(fmt.Sprint("hasIndex=", hasIndex), func(t *testing.T) {
			runOnRemote(t, 1, func(t *testing.T, f *fixture) {
				f.newLab("main").save(1)
				_, value := f.killPush("abandoned", 2, valueSize, isRefEntry)
				garbagePath, _ := f.findValue(0, value)
				if !hasIndex {
					MustSucceed(os.Remove(strings.TrimSuffix(garbagePath, ".data") + ".index"))
				}
				MustSucceed(os.Chtimes(garbagePath, time.Time{}, time.Now().Add(-time.Hour)))
				for _, path := range f.listFiles(0, "reserve") {
					MustSucceed(os.Remove(path))
				}
				var isProtected atomic.Bool
				var snapshotCount atomic.Int64
				operator := newOperator(f.withWriteHook(func(_ int, path string, data []byte) error {
					if isEntry(path, data, "/state") {
						snapshotCount.Add(1)
					} else if strings.HasSuffix(path, "reserve") && data != nil {
						return transport.ErrNoSpace
					} else if _, err := os.Stat(f.Roots[0] + "/" + path); err == nil && strings.Contains(path, "/packs/") && data == nil && isProtected.Load() {
						return transport.ErrRejected
					}
					return nil
				}))
				runStep := func() error {
					time.Sleep(time.Hour)
					_, err := operator.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{Mode: bkv.MaintenanceFull})
					return err
				}
				if isProtected.Store(true); !hasIndex {
					expectError(t, "the first step", runStep(), transport.ErrRejected)
					snapshotCount.Store(0)
				}
				for range 3 {
					expectError(t, "a step under the protection", runStep(), nil)
				}
				expectAtMost(t, "snapshotCount", snapshotCount.Load(), 0)
				isProtected.Store(false)
				expectError(t, "the step without the protection", runStep(), nil)
				_, err := os.Stat(garbagePath)
				expectError(t, "the stat of the abandoned upload", err, os.ErrNotExist)
			})
		})
	}
}
