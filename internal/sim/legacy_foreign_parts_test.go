package sim

import "testing"

// After a restore, other appends can fill both ranges of a part. Only its header digest then shows the loss.
func TestRepairDoesNotCopyAnotherPartFromTheRangesOfALostOne(t *testing.T) {
	runDirectedOnEachFormat(t, 1, func(w *world, lab *client) {
		s := w.servers[0]
		w.sizes.Part = 300
		w.runCommand(lab, "commit, push", w.commitEdits(w.drawPartEdits(30)), pushBranch)
		w.runUntilIdle()
		s.replaceDisk(s.disk, 0)
		w.require(s.overwritePart(sharedRef), "no two parts have equal lengths")
		w.runCommand(lab, "repair, verify", repairRemote(false), verifyRemote)
	})
}

// overwritePart copies one dependency of the ref name over another of equal lengths, if there is such a pair.
func (s *server) overwritePart(name string) bool {
	parts := s.listDependencies(name)
	for index, target := range parts {
		for _, source := range parts[:index] {
			if source.HeaderLength != target.HeaderLength || source.TableLength != target.TableLength || source.DataLength != target.DataLength {
				continue
			}
			end := source.GetLengths()
			copy(s.disk.getData(getIndexPath(target.Pack))[target.IndexOffset:],
				s.disk.getData(getIndexPath(source.Pack))[source.IndexOffset:end.Index])
			copy(s.disk.getData(getDataPath(target.Pack))[target.DataOffset:],
				s.disk.getData(getDataPath(source.Pack))[source.DataOffset:end.Data])
			return true
		}
	}
	return false
}
