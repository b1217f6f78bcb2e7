package rules

import (
	"fmt"
	"testing"
)

// One side deletes row 3, edits row 4 and resets the index. Edits by key explain that in equally few changes.
func TestEquallyShortRenumberingOfADescendingIndexOrAboveAFooterConflicts(t *testing.T) {
	const header, firstRows, reversedRows = ",a,b,c,status\n", "0,1,1,0,ok\n1,0,1,2,ok\n2,0,2,0,ok\n", "2,0,2,0,ok\n1,0,1,2,ok\n0,1,1,0,ok\n"
	checkConflict := func(prefix, base, marked, suffix string) error {
		merged, err := newTableRule("").Merge([]byte(prefix+base+suffix), []byte(prefix+marked+suffix), []byte(prefix+"3,1,0,0,ok\n"+suffix))
		if err != nil {
			return nil
		}
		return fmt.Errorf("the edit of the deleted row merged into another: %q", merged)
	}
	const base, marked = "3,1,2,0,ok\n4,2,0,0,ok\n", "3,1,2,0,bad\n4,2,0,0,ok\n"
	if err := checkConflict(header+firstRows, base, marked, ""); err != nil {
		t.Errorf("ascending, without a footer: %v", err)
	}
	t.Run("footer", func(t *testing.T) {
		if err := checkConflict(header+firstRows, base, marked, "limit,9,9,9,-\n"); err != nil {
			t.Error(err)
		}
	})
	t.Run("descending", func(t *testing.T) {
		err := checkConflict(header, "4,2,0,0,ok\n3,1,2,0,ok\n", "4,2,0,0,ok\n3,1,2,0,bad\n", reversedRows)
		if err != nil {
			t.Error(err)
		}
	})
}
