package remote

import (
	"testing"

	"github.com/cuvela/bkv/internal/graph"
	"github.com/cuvela/bkv/internal/object"
)

// presentStore is the part of a Store that Local.HasHistory uses.
type presentStore struct{ Store }

func (presentStore) Has(object.Hash) (bool, error) { return true, nil }

// The parent of base is absent, so a walk of the deferred history fails.
func TestListUploadsOfReadsNoDeferredHistory(t *testing.T) {
	objects := &object.Memory{}
	writeCommit := func(commit object.Commit, parent object.Hash) object.Hash {
		commit.Parents = []object.Hash{parent}
		hash, err := objects.Write(object.KindCommit, commit.Encode())
		if err != nil {
			t.Fatal(err)
		}
		return hash
	}
	base := writeCommit(object.Commit{Generation: 100}, object.Hash{1})
	uploaded := writeCommit(object.Commit{Generation: 101, Message: "uploaded"}, base)
	unrelated := writeCommit(object.Commit{Generation: 101, Message: "unrelated"}, base)
	head := writeCommit(object.Commit{Generation: 102}, uploaded)

	state := ServerState{UnsavedUploads: []OwnUpload{{CommitRange: CommitRange{Head: unrelated}}, {CommitRange: CommitRange{Head: uploaded}}}}
	local := Local{Store: presentStore{}, Graph: graph.New(objects), IsLazy: true}
	uploads, err := state.ListUploadsOf(t.Context(), local, []object.Hash{head})
	if err != nil || len(uploads) != 1 || uploads[0].Head != uploaded {
		t.Errorf("ListUploadsOf = %v, %v; expected only the upload of %s", uploads, err, uploaded)
	}
}
