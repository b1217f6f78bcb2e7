package labservice

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueFileOfARecreatedDirectoryConflictsAfterAReset(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("current/data", "first run")
		l.saveFiles()
		MustSucceed(os.Rename(l.getPath("current"), filepath.Join(t.TempDir(), "current"))) // The new directory cannot get the same inode.
		l.writeFile("current/data", "second run")
		MustSucceed(l.scanFiles())
		l.expectValue("current/data", "second run")
		MustReturn(l.repository.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
		l.expectValue("current/data", "first run")
		knownissue.ExpectFailure(t, "reset in a recreated directory", "does not know which is newer", l.scanFiles())
	})
}
