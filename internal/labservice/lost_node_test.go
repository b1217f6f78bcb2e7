package labservice

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectwalk"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestFilesInALostTreeNodeStopNoOtherFile(t *testing.T) {
	const keyCount = 2000
	for _, isLazy := range []bool{true, false} {
		runWithOldFiles(t, func(t *testing.T) {
			ctx, remote := t.Context(), newTestRemote(t, 1)
			writer := remote.OpenClone(false, testBranch)
			commit := CommitKeys(t, writer, testPrefix+"archive", 0, keyCount)
			ExpectPush(t, writer, bkv.PushSaved, nil)
			SaveNewCommit(t, writer, "later")
			var nodes []bkv.Hash
			MustSucceed(objectwalk.WalkCommit(ctx, GetStore(writer), commit, func(hash object.Hash, kind object.Kind) error {
				if kind == object.KindNode {
					nodes = append(nodes, hash)
				}
				return nil
			}))
			records := remote.ListRecords(0)
			records[slices.IndexFunc(records, func(record StoredRecord) bool { return record.Hash == nodes[len(nodes)/2] })].EditBytes(func(data []byte) { data[len(data)/2] ^= 1 })
			lost := ExpectRepair(t, remote.OpenClone(true, testBranch), bkv.RepairOptions{AcceptLoss: true}, nil).LostValues[0]

			l := &testLab{t: t, remote: remote, repository: remote.OpenClone(isLazy, testBranch), directory: t.TempDir()}
			l.writeConfig("", "")
			l.restartService()
			MustSucceed(l.syncBranch())
			for index := 0; index < keyCount; index += 10 {
				l.writeFile(GetTestKey("archive", index)+".new", "1")
			}
			lostPath := lost.Key[len(testPrefix):]
			l.writeFile(lostPath, "1")
			l.writeFile("other", "1")
			l.expectScanError("tree node that cannot be read")
			MustSucceed(l.syncBranch())
			ExpectValue(t, l.repository, "origin/"+testBranch, testPrefix+"other", "1")
			unsaved := l.listUnsavedFiles()
			if unsaved.Count > 10 || unsaved.ListingError != "" || !slices.ContainsFunc(unsaved.Files, func(file bkv.SkippedFile) bool { return file.Path == lostPath }) {
				t.Errorf("with isLazy=%v, the unsaved files are %+v, expected only those near %s", isLazy, unsaved, lostPath)
			}

			ExpectRepair(t, writer, bkv.RepairOptions{}, nil)
			MustSucceed(l.syncBranch())
			l.expectScanError("does not know which is newer")
			MustSucceed(l.syncBranch())
			l.expectUnsaved(lostPath + ":conflict")
		})
	}
}
