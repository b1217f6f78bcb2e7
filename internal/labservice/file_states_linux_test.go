package labservice

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/filetree"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestPathThatIsNotUTF8MakesTheUnsavedListIncomplete(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("\xb5A.csv", "only copy")
		l.expectScanError("UTF-8")
		if report := string(MustReturn(json.Marshal(l.listUnsavedFiles()))); !strings.Contains(report, `"unsaved_files_error":`) ||
			!strings.Contains(report, `"path_base64":"tUEuY3N2"`) {
			t.Errorf("the report is %s, expected an error and the exact path", report)
		}
	})
}

// The second write to a mapped page changes no time, like the rest of a long write.
func TestFileThatItsWriterChangesWithoutItsTimesIsImportedAgain(t *testing.T) {
	runAtOffset(t, 10*time.Minute, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile("scan.bin", "\x00\x00\x00")
		file := MustReturn(os.OpenFile(l.getPath("scan.bin"), os.O_RDWR, 0))
		mapped := MustReturn(syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_WRITE, syscall.MAP_SHARED))
		syncOpenFile := filetree.SyncOpenFile
		filetree.SyncOpenFile = func(*os.File) error { return nil } // a sync would make the next write change the times
		defer func() { filetree.SyncOpenFile = syncOpenFile }()
		mapped[0] = 1
		l.saveFiles()
		mapped[1] = 2
		MustSucceed(errors.Join(syscall.Munmap(mapped), file.Close()))
		l.expectUnsaved("scan.bin:unimported")
		l.saveFiles()
		l.expectValue("scan.bin", "\x01\x02\x00")
	})
}
