package sim

import (
	"testing"

	"github.com/cuvela/bkv"
)

func TestLazyClonesSyncAfterLosingEachOthersPartialPushes(t *testing.T) {
	runDirected(t, 2, func(w *world, lab *client) {
		s, first, second := w.servers[0], w.addClone(true), w.addClone(true)
		clones := []*client{first, second}
		for _, c := range clones {
			w.refuseConnections(c, w.servers[1])
			w.requireStatus(w.startCommand(c, "commit, push", switchTo(c.branch), w.commitKeys(20), pushBranch), bkv.PushPartial)
		}
		for index, c := range clones {
			w.runCommand(c, "pull", pullBranches(clones[1-index].branch))
		}
		s.replaceDisk(newDisk(), 0)
		for _, c := range clones {
			c.partitions = [2]partition{}
		}
		w.runCommand(lab, "repair", repairRemote(false))

		w.requireCorruption(w.startCommand(first, "push", pushBranch), "missing object")
		w.runUntilIdle()
		initialSize := sumPackSizes(w.servers[1])
		w.requireCorruption(w.startCommand(first, "push again", pushBranch), "missing object")
		w.runUntilIdle()
		finalSize := sumPackSizes(w.servers[1])
		w.require(finalSize == initialSize, "the packs have %d bytes after the retry, expected %d", finalSize, initialSize)

		w.requireStatus(w.startCommand(second, "push", pushBranch), bkv.PushSaved)
		w.requireStatus(w.startCommand(first, "push", pushBranch), bkv.PushSaved)
		s.hasLostData = false
	})
}

// sumPackSizes returns the total size of the pack files of s in bytes.
func sumPackSizes(s *server) (size int) {
	for _, name := range s.disk.listPaths() {
		if _, isPack := parsePackPath(name); isPack {
			size += len(s.disk.getData(name))
		}
	}
	return size
}
