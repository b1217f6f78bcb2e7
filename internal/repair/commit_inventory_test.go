package repair

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

func TestLabelDoesNotReplaceTheFullHashOfACommit(t *testing.T) {
	inventory := &commitInventory{commits: map[lengthlog.ID]*inventoryCommit{}}
	hash, label := object.ComputeHash(object.KindCommit, []byte("lost")), object.Hash{}
	copy(label[:], hash[:len(lengthlog.ID{})])
	for index, name := range []object.Hash{label, hash, label} {
		if actual := inventory.getCommit(name).hash; index > 0 && actual != hash {
			t.Errorf("the hash after getCommit(%s) is %s, expected %s", name, actual, hash)
		}
	}
}
