package rules

import (
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
)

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
	_, err := (&Rule{Strategy: Union}).Merge([]byte(base), []byte(left), []byte(right))
	knownissue.ExpectFailure(t, "TX4", `both added "temp: 22"`, err)
}
