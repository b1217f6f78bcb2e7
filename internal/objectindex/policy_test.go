package objectindex

import "testing"

func TestOverlappingRunsAreMergedAtOnce(t *testing.T) {
	t.Parallel()
	for secondFrom, expectedDue := range map[int64]bool{100: false, 90: true} {
		current, err := newView([]*run{
			{fromOffset: 0, to: Cursor{Offset: 100}, entryCount: 3000},
			{fromOffset: secondFrom, to: Cursor{Offset: 120}, entryCount: 100},
		})
		if err != nil {
			t.Fatal(err)
		}
		if step, isDue := getDefaultPolicy().findDueStep(current); isDue != expectedDue || (isDue && len(step.inputs) != 2) {
			t.Errorf("second run from offset %d: due = %v with %d inputs, expected due = %v", secondFrom, isDue, len(step.inputs), expectedDue)
		}
	}
}
