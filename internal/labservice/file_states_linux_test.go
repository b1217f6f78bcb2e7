package labservice

import (
	"encoding/json"
	"strings"
	"testing"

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
