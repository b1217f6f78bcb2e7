package filetree

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/knownissue"
)

// The kernel grants no lease on a device, as it grants none on another user's file. A direct write at 0.5 MiB/s is still running.
func TestKnownIssueSlowWriteOfAnInvisibleWriterIsCachedAsComplete(t *testing.T) {
	file, err := os.Open("/dev/zero")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader := &fileReader{sourceFile: sourceFile{path: "scan.bin"}, source: &Source{}, file: file}
	var failure error
	if digest := (StatDigest{1}); reader.allowForWrite(digest, 256<<20, 5*time.Minute) == digest {
		failure = errors.New("the stat cache has a final entry for 256 MiB after 5 minutes")
	}
	knownissue.ExpectFailure(t, "TS15", "has a final entry", failure)
}
