package worktree_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	. "github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/baseline"
	"github.com/cuvela/bkv/internal/filetree"
	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/tree"
)

// importReadOnly is importFiles while the directory refuses a marker, also from root.
func (w *workingDirectory) importReadOnly(options ImportOptions, expectedSkipped ...string) {
	w.t.Helper()
	const immutableFlag = 0x10 // FS_IMMUTABLE_FL
	directory := mustReturn(os.Open(w.path))
	defer directory.Close()
	mustSucceed(directory.Chmod(0o555))
	defer func() { mustSucceed(directory.Chmod(0o755)) }()
	if flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS); err == nil &&
		unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutableFlag)) == nil {
		defer func() { mustSucceed(unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags))) }()
	}
	if filetree.CanWriteMarker(w.path) || filetree.GetDirectoryID(w.path) == (filetree.DirectoryID{}) {
		w.t.Skip("the directory cannot be made read-only, or has no stable identity")
	}
	w.importFiles(options, expectedSkipped...)
}

func TestReadOnlyDirectoryCanBeRecreatedIfItIsExclusive(t *testing.T) {
	for _, isExclusive := range []bool{false, true} {
		w := &workingDirectory{t, mustInit(t), t.TempDir()}
		options := ImportOptions{AcceptRecreated: true, CommitMessage: "scan", Exclusive: isExclusive}
		recreate := func(content string) {
			mustSucceed(os.Rename(w.path, filepath.Join(t.TempDir(), "earlier")))
			mustSucceed(os.Mkdir(w.path, 0o777))
			w.writeFile("result", content)
		}
		w.writeFile("result", "monday")
		w.importReadOnly(options)
		mustSucceed(getWorktree(w.repository).WriteBaseline(t.Context(), func(index *baseline.Index) (err error) { // as release 0.5 leaves it
			entries := collectItems(tree.Scan(t.Context(), index.Objects, index.Root, []byte("binding/")))
			index.Root, err = tree.Apply(t.Context(), index.Objects, index.Root, pipeline.IterateSlice([]tree.Entry{{Key: entries[len(entries)-1].Key}}))
			return err
		}))
		w.importReadOnly(options)
		restored := w.copyClone()
		if recreate("tuesday"); !isExclusive {
			w.importReadOnly(options, "result:conflict")
			continue
		}
		w.importReadOnly(options)
		w.expectValue("result", "tuesday")
		restored.importReadOnly(options, "result:conflict") // it cannot know of that import, which somebody may have reverted
		recreate("monday")
		w.importReadOnly(options, "result:conflict")
	}
}

// Nobody has declared the directory exclusive. The second clone cannot replace its marker, which the first one then trusts.
func TestKnownIssueImportDuringAReadOnlyPeriodLeavesTheMarkerValid(t *testing.T) {
	urls, ctx := mustInitRemote(t), t.Context()
	first := &workingDirectory{t, mustClone(t, urls), createDirectory(t, map[string]string{"gain": "1.00"})}
	first.importFiles(ImportOptions{CommitMessage: "first"})
	mustReturn(first.repository.Push(ctx, PushOptions{}))
	second := &workingDirectory{t, mustClone(t, urls), first.path}
	second.writeFile("gain", "9.80")
	second.importReadOnly(ImportOptions{Force: true, CommitMessage: "second"})
	mustReturn(second.repository.Revert(ctx, "HEAD", PickOptions{}))
	mustReturn(second.repository.Push(ctx, PushOptions{}))
	mustReturn(first.repository.Pull(ctx, PullOptions{}))
	_, _ = first.repository.ImportDirectory(ctx, first.path, ImportOptions{}) // a conflict would be ErrIncomplete
	var failure error
	if content := readAllValues(t, first.repository, Staged)["gain"]; content != "1.00" {
		failure = fmt.Errorf("the import staged the reverted edit %q", content)
	}
	knownissue.ExpectFailure(t, "CN6", "staged the reverted edit", failure)
}
