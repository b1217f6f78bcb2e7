package store

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

const format1Line = formatPrefix + plainFormatVersion + "\n"

// convertToFormat1 gives both manifest files format1Line, and appends suffix to them.
func convertToFormat1(t *testing.T, disk *vfs.Memory, suffix string) {
	for _, path := range []string{testManifestPath, testManifestCopyPath} {
		content := bytes.Replace(mustReadPath(t, disk, path), []byte(formatLine), []byte(format1Line), 1)
		requireNoError(t, vfs.ReplaceFile(disk, path, append(content, suffix...), true))
	}
}

func TestFormat1OpensAndItsFirstCommitRaisesTheVersion(t *testing.T) {
	// A release has ended both files with a zero byte.
	for _, suffix := range []string{"", "\x00"} {
		disk := newInitializedDisk(t)
		original := mustOpen(t, disk)
		mustCommitObjects(t, original, 0, 5)
		requireNoError(t, original.Close())
		convertToFormat1(t, disk, suffix)
		requireFirstLine := func(expected []byte) {
			for _, path := range []string{testManifestPath, testManifestCopyPath} {
				if content := mustReadPath(t, disk, path); !bytes.HasPrefix(content, expected) {
					t.Fatalf("%s starts with %.31q, expected %q", path, content, expected)
				}
			}
		}

		s := mustOpen(t, disk)
		requireObjects(t, s, 0, 5)
		requireIntact(t, s)
		requireFirstLine([]byte(format1Line))
		mustCommitObjects(t, s, 5, 6)
		requireFirstLine([]byte(formatLine))
		requireObjects(t, mustOpen(t, disk), 0, 6)
	}
}

func TestFaultAtEveryOperationOfTheConversionToFormat2(t *testing.T) {
	const format1CommitCount = 2
	initial := newInitializedDisk(t)
	openAndRunWorkload(initial, 0, format1CommitCount)
	convertToFormat1(t, initial, "\x00")
	for _, mode := range getFaultModes() {
		forEachFault(t, initial, mode, func(process *vfs.Memory, faultIndex int) func() {
			acknowledged := openAndRunWorkload(process, format1CommitCount, format1CommitCount+1)
			return func() {
				for _, disk := range []*vfs.Memory{process.Clone(), process.Crash(nil), process.Crash(newRandom(faultIndex))} {
					commit := requireConsistent(t, disk, acknowledged)
					if commit > format1CommitCount && bytes.HasPrefix(mustReadPath(t, disk, testManifestPath), []byte(format1Line)) {
						t.Fatalf("commit %d is visible while the manifest has format 1", commit)
					}
				}
			}
		})
	}
}
