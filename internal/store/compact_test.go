package store

import (
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

// The writer has read the manifest before the compaction, and locks the retired pack just before its lock file is deleted.
func TestWriterSkipsAPackWhoseLockFileACompactionDeletes(t *testing.T) {
	disk := newInitializedDisk(t)
	collectorProcess, writerProcess := disk.NewProcess(), disk.NewProcess()
	collector := mustOpen(t, collectorProcess)
	mustCommitObjects(t, collector, 0, 2)
	inventory, err := collector.ReadInventory(t.Context())
	requireNoError(t, err)
	requireNoError(t, collector.RemoveObjects(t.Context(), inventory, func(entry InventoryEntry) bool { return entry.Hash == getHash(0) }))

	writer, lockName := mustOpen(t, writerProcess), packLockPrefix+formatNumber(0)
	packLocked, compactionDone, writeResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	writerProcess.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationStat && strings.HasSuffix(path, lockName) {
			close(packLocked)
			<-compactionDone
		}
		return nil
	})
	collectorProcess.SetFaultHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRemove && strings.HasSuffix(path, lockName) {
			requireNoError(t, writeObjects(writer, 2, 3))
			go func() { writeResult <- writer.Flush() }()
			<-packLocked
		}
		return nil
	})
	requireNoError(t, collector.CompactPacks(t.Context(), 0))
	close(compactionDone)
	requireNoError(t, <-writeResult)
	requireObjects(t, collector, 1, 3)
	requireIntact(t, collector)
}
