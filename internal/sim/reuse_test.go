package sim

import (
	"context"
	"math/rand/v2"
	"strings"

	"github.com/cuvela/bkv/internal/object"
)

const (
	// Every key with movedPrefix has the same value. So a clone often holds it although no ancestor of a commit does.
	movedPrefix = "moved/"
	// moveRate is the share of the commits that edit those keys.
	moveRate = 0.5
)

// addMove adds to changes a rename, a copy or a deletion of that value. A copy after a deletion is a revert.
func (w *world) addMove(changes edits) {
	operation := drawElement(w, "rename", "copy", "delete")
	for key := range w.history.values.isModelled {
		if strings.HasPrefix(key, movedPrefix) && operation != "copy" {
			changes[register{key: key}] = ""
		}
	}
	if operation != "delete" {
		content := make([]byte, 400)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
		changes[register{key: movedPrefix + w.drawName()}] = string(content)
	}
}

func (w *world) classifyMove(hash object.Hash, path []object.Hash) string {
	if _, err := object.ReadCommit(context.Background(), &w.history.objects, path[1]); err == nil {
		return "reverted"
	}
	commit, err := object.ReadCommit(context.Background(), &w.history.objects, hash)
	w.require(err == nil, "format: object %.8s has a reuse path: %v", hash, err)
	subject, _, _ := strings.Cut(commit.Message, "\n")
	for target, content := range w.history.values.edits[subject] {
		if strings.HasPrefix(target.key, movedPrefix) && content == "" {
			return "renamed"
		}
	}
	return "copied"
}
