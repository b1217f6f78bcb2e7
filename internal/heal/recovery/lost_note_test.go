package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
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

func TestLossOfASurvivingEntryIsReportedAfterARepair(t *testing.T) {
	servers := startRemote(t, 1)
	lab := servers.CloneFrom()
	var sizes []int64
	var heads []bkv.Hash
	for index := range 4 {
		heads = append(heads, SaveNewCommit(t, lab, fmt.Sprint("key-", index)))
		sizes = append(sizes, sumFileSizes(servers.GlobFiles(0, "*/heads/*/*")))
	}
	editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { return data[:sizes[2]] })
	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
	ExpectRevision(t, servers.CloneFrom(), "main", heads[2])

	editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { clear(data[sizes[1]:]); return data })
	if _, err := createEmptyClone(servers).Fetch(t.Context(), bkv.FetchOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Fatalf("Fetch = %v, expected ErrCorrupt", err)
	}
}

func TestSingleServerReturnsWithAnUnreadablePartOfAFeed(t *testing.T) {
	const feedSize, badOffset, badSize = 20 << 20, 1 << 20, 64 << 10
	servers := startRemote(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "first")
	var feedPath string
	var feed []byte
	for _, path := range servers.GlobFiles(0, "*/feeds/*") {
		if data := MustReturn(os.ReadFile(path)); len(data) > len(feed) && !strings.Contains(filepath.Base(path), "witness") {
			feedPath, feed = path, data
		}
	}
	EditFile(feedPath, func(data []byte) []byte { return bytes.Repeat(data, feedSize/len(data)) })
	faulty := servers.WithRequestErrors(0, func(request transport.Request) error {
		isInRange := request.Offset < badOffset+badSize && request.Offset+request.Length > badOffset
		if request.Operation == transport.OperationRead && isInRange && strings.HasSuffix(request.Path, "feeds/"+filepath.Base(feedPath)) {
			return transport.ErrUnreadable
		}
		return nil
	})
	lab := faulty.CloneFrom()
	SaveNewCommit(t, lab, "second")
	size := sumFileSizes(servers.GlobFiles(0, "*/heads/*/*"))
	head := SaveNewCommit(t, lab, "lost")
	editFiles(servers, 0, "*/heads/*/*", func(data []byte) []byte { return data[:size] })

	expectRepair(t, lab, bkv.RepairOptions{}, nil)
	ExpectRevision(t, faulty.CloneFrom(), "main", head)
}
