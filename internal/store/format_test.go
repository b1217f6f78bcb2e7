package store

import (
	"bytes"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

func TestFormat1OpensAndItsFirstCommitRaisesTheVersion(t *testing.T) {
	// A release has ended both files with a zero byte.
	for _, suffix := range []string{"", "\x00"} {
		disk := newInitializedDisk(t)
		original := mustOpen(t, disk)
		mustCommitObjects(t, original, 0, 5)
		requireNoError(t, original.Close())
		format1Line := []byte(formatPrefix + plainFormatVersion + "\n")
		paths := []string{testManifestPath, testManifestCopyPath}
		for _, path := range paths {
			content := bytes.Replace(mustReadPath(t, disk, path), []byte(formatLine), format1Line, 1)
			requireNoError(t, vfs.ReplaceFile(disk, path, append(content, suffix...), true))
		}
		requireFirstLine := func(expected []byte) {
			for _, path := range paths {
				if content := mustReadPath(t, disk, path); !bytes.HasPrefix(content, expected) {
					t.Fatalf("%s starts with %.31q, expected %q", path, content, expected)
				}
			}
		}

		s := mustOpen(t, disk)
		requireObjects(t, s, 0, 5)
		requireIntact(t, s)
		requireFirstLine(format1Line)
		mustCommitObjects(t, s, 5, 6)
		requireFirstLine([]byte(formatLine))
		requireObjects(t, mustOpen(t, disk), 0, 6)
	}
}
