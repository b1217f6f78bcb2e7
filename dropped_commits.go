package bkv

import (
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
)

// droppedCommitsFile is the side file with the stored commits that no server has, and that a reset of a lazy clone has dropped. A
// collection cannot otherwise tell them from the downloaded parts of a deferred history, which it keeps.
const droppedCommitsFile = "dropped-commits"

func (r *remoteAccess) readDroppedCommits() (commits []Hash, _ error) {
	encoded, err := r.store.ReadFile(droppedCommitsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &commits)
	}
	return slices.DeleteFunc(commits, r.store.IsAbsent), err
}

// addDroppedCommits requires the locks of lockEveryRemote.
func (r *remoteAccess) addDroppedCommits(commits []Hash) error {
	if len(commits) == 0 || !r.objects.IsLazy() {
		return nil
	}
	earlier, _ := r.readDroppedCommits() // a collection keeps those of a corrupt file
	encoded, err := json.Marshal(append(earlier, commits...))
	if err != nil {
		return err
	}
	return r.store.WriteFile(droppedCommitsFile, encoded, true)
}
