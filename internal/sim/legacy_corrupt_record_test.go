package sim

import "testing"

// In this schedule the refused upload has been rolled back, and the repair restores it late.
func TestRefusedHeadWithoutItsClosureLosesTheBranch(t *testing.T) {
	const seed = firstCorruptRecordSeed + 3155
	runSchedules(t, seed, seed+1)
}
