package repair_test

import (
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/lengthlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestEpochIsNotReusedIfTheOtherServerRefusedItsEntry(t *testing.T) {
	servers := StartLocal(t, 2)
	lab := servers.OpenClone(false)
	SaveNewCommit(t, lab, "lab")
	var isFull atomic.Bool
	operator := servers.WithAppendHook(1, func(_ string, data []byte) error {
		if entries := lengthlog.DecodeEntries(data); isFull.Load() && len(entries) > 0 && entries[0].Peer.Epoch > 1 {
			return transport.ErrNoSpace
		}
		return nil
	}).OpenClone(false)

	servers.ReplaceDisk(0, "")
	isFull.Store(true)
	ExpectRepair(t, operator, bkv.RepairOptions{}, transport.ErrNoSpace)
	_, first := servers.ReplayRecord(0)

	servers.ReplaceDisk(0, "")
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	if _, second := servers.ReplayRecord(0); second.Position.Epoch <= first.Position.Epoch {
		t.Errorf("the second repair started epoch %d, expected more than %d", second.Position.Epoch, first.Position.Epoch)
	}
}

func TestMaintenanceRecordsTheEpochOfAnInterruptedFence(t *testing.T) {
	servers := StartLocal(t, 2)
	SaveNewCommit(t, servers.OpenClone(false), "lab")
	operator := servers.WithAppendHook(1, func(_ string, data []byte) error {
		if entries := lengthlog.DecodeEntries(data); len(entries) > 0 && entries[0].Peer.Epoch > 1 {
			return transport.ErrRejected
		}
		return nil
	}).OpenClone(false)
	ExpectRepair(t, operator, bkv.RepairOptions{}, transport.ErrRejected)
	_, fenced := servers.ReplayRecord(0)

	servers.RunMaintenanceStep()
	if _, other := servers.ReplayRecord(1); fenced.Position.Epoch != 2 || other.Peer.Epoch != 2 {
		t.Errorf("the fence started epoch %d, and the other server has recorded %d, expected 2", fenced.Position.Epoch, other.Peer.Epoch)
	}
}
