package push_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/knownissue"
)

// durableSizeFiles has the size of the last durable version of the state of the pushes.
type durableSizeFiles struct {
	backend.Files
	size int
}

func (f *durableSizeFiles) WriteFile(name string, data []byte, isDurable bool) error {
	if strings.HasPrefix(name, "push-") && strings.HasSuffix(name, "-synced") {
		f.size = len(data)
	}
	return f.Files.WriteFile(name, data, isDurable)
}

func TestKnownIssueDurableStateOfAPushKeepsASavedBacklog(t *testing.T) {
	runOnServers(t, 2, func(t *testing.T, f *fixture) {
		writer := f.newLab()
		files := &durableSizeFiles{Files: writer.config.Files}
		writer.config.Files = files
		writer.save("first")
		idleSize := files.size
		writer.pushPartially("backlog/", 40, 100)
		writer.save("last")
		var failure error
		if files.size > 2*idleSize {
			failure = fmt.Errorf("the durable state has %d bytes after the saved push, and had %d before the backlog", files.size, idleSize)
		}
		knownissue.ExpectFailure(t, "of the durable state", "bytes after the saved push", failure)
	})
}
