package history

import (
	"slices"
	"testing"
)

func TestRepairOfBitRotMayReplaceOnlyADivergedHeadThatItKeeps(t *testing.T) {
	kept := Head{"recovered/main-x", "x"}
	testCases := []struct {
		name             string
		mutate           func(r *record)
		expectsViolation bool
	}{
		{"diverged and kept", func(*record) {}, false},
		{"not kept", func(r *record) { r.get("second").Received = onMain("d") }, true},
		{"kept before the bit rot", func(r *record) { r.get("before").Received = append(onMain("x"), kept) }, true},
		{"replaced by an ancestor", func(r *record) { r.get("first").Received = onMain("root") }, true},
		{"deleted", func(r *record) { r.get("first").Received = nil }, true},
		{"replaced after the repair", func(r *record) { r.get("first").Received = onMain("x") }, true},
		{"bit rot on the other server", func(r *record) { r.get("loss").Servers = server1 }, true},
		{"no bit rot", func(r *record) { r.get("loss").Kind = KindOutage }, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			r := &record{}
			r.addCommit("A", "root", "", "key")
			r.addCommit("A", "x", "root", "key")
			r.addCommit("B", "d", "root", "key")
			r.pushDivergedHead()
			r.add("before", Operation{Kind: KindList, Servers: server0, Received: onMain("x")})
			r.add("loss", Operation{Kind: KindBitRot, Servers: server0})
			r.add("first", Operation{Kind: KindList, Servers: server0, Received: onMain("d")})
			r.add("second", Operation{Kind: KindList, Servers: server0, Received: append(onMain("d"), kept)})
			testCase.mutate(r)
			hasViolation := slices.ContainsFunc(Check(r.operations, Options{}).Violations, func(violation Violation) bool {
				return violation.Promise == PromiseFastForward
			})
			if hasViolation != testCase.expectsViolation {
				t.Errorf("violation of %s = %t, expected %t", PromiseFastForward, hasViolation, testCase.expectsViolation)
			}
		})
	}
}
