package labservice

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// newLabAfterReset returns a lab that has dropped the import of current/data from a recreated directory.
func newLabAfterReset(t *testing.T) *testLab {
	l := newTestLab(t, newTestRemote(t, 1), "")
	l.writeFile("current/data", "first run")
	l.saveFiles()
	MustSucceed(os.Rename(l.getPath("current"), filepath.Join(t.TempDir(), "current"))) // The new directory cannot get the same inode.
	l.writeFile("current/data", "second run")
	MustSucceed(l.scanFiles())
	l.expectValue("current/data", "second run")
	MustReturn(l.repository.ResetTo(t.Context(), "HEAD~1", bkv.ResetOptions{}))
	l.expectValue("current/data", "first run")
	return l
}

func TestFileOfARecreatedDirectoryIsImportedAgainAfterAReset(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newLabAfterReset(t)
		l.saveFiles()
		l.expectValue("current/data", "second run")
		l.expectUnsaved()
	})
}

func TestFileOfARecreatedDirectoryConflictsWithAChangeAfterAReset(t *testing.T) {
	runWithOldFiles(t, func(t *testing.T) {
		l := newLabAfterReset(t)
		CommitKey(t, l.repository, testPrefix+"current/data", "corrected")
		l.expectScanError("does not know which is newer")
		l.expectValue("current/data", "corrected")
	})
}

func TestRecreatedLogKeepsTheLinesOfAnOrdinaryValue(t *testing.T) {
	for _, size := range []int{100, 1_000_000} {
		runWithOldFiles(t, func(t *testing.T) {
			l, monday := newTestLab(t, newTestRemote(t, 1), ""), generateBytes(1, size)+"\n"
			for _, name := range []string{"recreated.log", "rotated.log", "extended.log"} {
				l.writeFile(name, name+monday)
			}
			MustReturn(l.repository.ImportDirectory(t.Context(), l.directory, bkv.ImportOptions{Prefix: testPrefix, CommitMessage: "Import"}))
			l.saveFiles()
			MustReturn(l.repository.CollectGarbage(t.Context(), bkv.GCOptions{MaxSize: 1}))
			l.renameFile("rotated.log", "rotated.log.1")
			l.writeFile("rotated.log", "tuesday\n")
			l.writeFile("recreated.log", "tuesday\n")
			l.writeFile("extended.log", "extended.log"+monday+"tuesday\n")
			l.saveFiles()
			values := ReadAllValues(t, l.remote.OpenClone(false, testBranch), "HEAD")
			if len(values) != 5 || !slices.Contains(slices.Collect(maps.Values(values)), "recreated.log"+monday) {
				t.Errorf("the branch has %.40q, expected 4 files and a copy of the first recreated.log", values)
			}
		})
	}
}

func TestDirectoryInAnotherNormalizationFormIsRecreated(t *testing.T) {
	const composed, decomposed = "pr\u00fcf", "pru\u0308f"
	runWithOldFiles(t, func(t *testing.T) {
		l := newTestLab(t, newTestRemote(t, 1), "")
		l.writeFile(composed+"/restored", "old")
		l.saveFiles()
		for _, name := range []string{"day/run.log", "table", "corrected", "restored"} {
			l.writeFile(composed+"/"+name, "1\n")
		}
		l.saveFiles()
		CommitKey(t, l.repository, testPrefix+composed+"/corrected", "by an analyst")
		l.renameFile(composed, decomposed)
		for _, name := range []string{"day/run.log", "table", "corrected"} {
			l.writeFile(decomposed+"/"+name, "1\n2\n")
		}
		l.writeFile(decomposed+"/restored", "old")
		l.expectScanError("corrected")
		MustSucceed(l.syncBranch())
		l.expectUnsaved(decomposed+"/corrected:unimported", decomposed+"/restored:unimported")
		l.expectValue(composed+"/day/run.log", "1\n2\n")
		l.expectValue(composed+"/table", "1\n2\n")

		l.renameFile(decomposed, composed)
		l.writeFile(composed+"/day/run.log", "1\n2\n3\n")
		l.expectScanError("corrected")
		l.expectValue(composed+"/day/run.log", "1\n2\n3\n")
	})
}
