package rules

import "testing"

func TestRenumberingOfDescendingRowsConflicts(t *testing.T) {
	const (
		base       = "id,a,b,c,status\n5,0,4,3,ok\n4,0,2,0,ok\n3,1,2,2,ok\n2,3,1,3,ok\n1,2,1,3,ok\n"
		marked     = "id,a,b,c,status\n5,0,4,3,ok\n4,0,2,0,ok\n3,1,2,2,bad\n2,3,1,3,ok\n1,2,1,3,ok\n"
		renumbered = "id,a,b,c,status\n4,0,4,3,ok\n3,0,2,4,ok\n2,3,1,3,ok\n1,2,1,3,ok\n"
	)
	if merged, err := newTableRule("id").Merge([]byte(base), []byte(marked), []byte(renumbered)); err == nil {
		t.Errorf("the edit of the deleted row merged into another:\n%s", merged)
	}
}
