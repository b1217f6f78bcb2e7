package sim

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
)

// sealPacksOf durably seals the packs that an encoded commit entry names, without truncating them.
func (s *server) sealPacksOf(encodedEntry []byte) {
	seal := lengthlog.Entry{Kind: lengthlog.KindSeal, Nonce: lengthlog.ID{1}, Epoch: 1}
	for _, slice := range newLogState().extendTo(encodedEntry)[0].Slices {
		seal.Packs = append(seal.Packs, slice.Pack)
	}
	encodedSeal, err := seal.Encode()
	s.world.require(err == nil, "encode the seal: %v", err)
	s.disk[lengthsPath] = (&file{data: append(s.disk.getData(lengthsPath), encodedSeal...)}).copyFile()
}

func TestSliceOfAVoidEntryIsNoSecondCopy(t *testing.T) {
	runDirected(t, 2, func(w *world, author *client) {
		lazy, second := w.addClone(true), w.servers[1]
		w.killsBackgroundSteps = true
		push := w.startPush(author, 20)
		entry := w.holdRequest(push, func(r *request) bool { return r.server == second && isCommitAppend(r) })
		w.killProcess(push)
		second.sealPacksOf(entry.data)
		w.deliverRequest(entry, delivery{})

		// A lazy fetch would download a provisional slice, so later pushes report it as durable.
		other := w.addClient()
		w.refuseConnections(other, second)
		for range 2 {
			push = w.startCommand(other, "commit, push", switchTo(other.branch), w.commitKeys(1), pushBranch)
			w.requireStatus(push, bkv.PushPartial)
		}
		w.runCommand(lazy, "pull, commit", pullBranches(""), w.commitKeys(1))
		w.loseDiskAndRepair(w.servers[0])
		w.requireStatus(w.startCommand(lazy, "sync", syncBranch), bkv.PushSaved)
	})
}
