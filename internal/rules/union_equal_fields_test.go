package rules

import "testing"

// The base repeats one temperature, and has another once. Both new records have a third.
func TestRecordsWithAnEqualNewFieldMergeIntoAReorderedLog(t *testing.T) {
	const (
		first  = "---\nrun: 1\ntemp: 25\nresult: PASS\n"
		second = "---\nrun: 2\ntemp: 21\nresult: PASS\n"
		third  = "---\nrun: 3\ntemp: 21\nresult: FAIL\n"
		base   = first + second + third
		left   = base + "---\nrun: 4\ntemp: 22\nresult: PASS\n"
		right  = first + third + second + "---\nrun: 5\ntemp: 22\nresult: PASS\n"
	)
	const expected = first + third + "---\nrun: 4\ntemp: 22\nresult: PASS\n" + second + "---\nrun: 5\ntemp: 22\nresult: PASS\n"
	if merged, err := mergeSymmetrically(t, &Rule{Strategy: Union}, base, left, right); err != nil || merged != expected {
		t.Errorf("merged to %q, %v", merged, err)
	}
}
