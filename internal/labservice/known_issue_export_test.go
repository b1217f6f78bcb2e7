package labservice

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// slowWriter takes 10 s for each write.
type slowWriter struct{}

func (slowWriter) Write(data []byte) (int, error) {
	time.Sleep(10 * time.Second)
	return len(data), nil
}

func TestKnownIssueSlowExportPostponesTheReturnOfADeletedFile(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		approveValue(t, l.remote.OpenClone(false), "approved", testPrefix+"gain", "1.07")
		config := ExportConfig{Directory: l.directory, Branch: "approved", Prefix: testPrefix}
		job := &exportJob{generation: l.job.generation, config: config, poller: Poller{Repository: l.repository}}
		job.Logger = slog.New(slog.NewTextHandler(slowWriter{}, nil)) // A run that writes a file logs that, and so takes 10 s.
		for range 2 {
			MustSucceed(job.exportFiles(t.Context()).err)
			MustSucceed(os.Remove(l.getPath("gain")))
		}
		time.Sleep(15 * time.Minute)
		MustSucceed(job.exportFiles(t.Context()).err)
		var failure error
		if _, err := os.Stat(l.getPath("gain")); errors.Is(err, fs.ErrNotExist) {
			failure = errors.New("the job has succeeded without the file after 15 minutes")
		}
		time.Sleep(2 * time.Minute)
		MustSucceed(job.exportFiles(t.Context()).err)
		l.expectFile("gain", "1.07")
		knownissue.ExpectFailure(t, "of a deleted file", "without the file", failure)
	})
}
