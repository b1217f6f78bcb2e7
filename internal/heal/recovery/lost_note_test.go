package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// The feed keeps the notes of the lost entries, whose offsets exceed those of the repaired record.
func TestTornEntryIsNoLossAfterTheRepairOfAShortRecord(t *testing.T) {
	for _, keptSize := range []int{0, 8, 500} {
		t.Run(fmt.Sprint(keptSize, " bytes are kept"), func(t *testing.T) {
			servers := startRemote(t, 1)
			lab := servers.CloneFrom()
			var head bkv.Hash
			for index := range 8 {
				head = SaveNewCommit(t, lab, fmt.Sprint("key-", index))
			}
			editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { return data[:keptSize] })
			expectRepair(t, lab, bkv.RepairOptions{}, nil)

			editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { return append(data, bytes.Repeat([]byte{7}, 300)...) })
			ExpectRevision(t, servers.CloneFrom(), "main", head)

			// The loss of a later entry is still noticed.
			var intactSize int
			editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { intactSize = len(data); return data })
			SaveNewCommit(t, lab, "later")
			editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { clear(data[intactSize:]); return data })
			reader := createEmptyClone(servers)
			if _, err := reader.Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
				t.Fatalf("Fetch = %v, expected ErrCorrupt", err)
			}
		})
	}
}
