package rules

import (
	"strings"
	"testing"
)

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

func TestRenumberingBesideAFooterOrARowOfUnitsConflicts(t *testing.T) {
	const header, units, footer = "id,a,b,c,status\n", "unit,V,mA,K,-\n", "limit,9,9,9,-\n"
	for name, test := range map[string]struct{ base, renumbered string }{
		"footer": {
			header + "1,2,1,3,ok\n2,3,1,3,ok\n3,1,2,2,ok\n4,0,2,0,ok\n5,0,4,3,ok\n" + footer,
			header + "1,2,1,3,ok\n2,3,1,3,ok\n3,0,2,4,ok\n4,0,4,3,ok\n" + footer,
		},
		"units": {
			header + units + "5,0,4,3,ok\n4,0,2,0,ok\n3,1,2,2,ok\n2,3,1,3,ok\n1,2,1,3,ok\n",
			header + units + "4,0,4,3,ok\n3,0,2,4,ok\n2,3,1,3,ok\n1,2,1,3,ok\n",
		},
	} {
		marked := strings.Replace(test.base, "1,2,2,ok", "1,2,2,bad", 1)
		if merged, err := newTableRule("id").Merge([]byte(test.base), []byte(marked), []byte(test.renumbered)); err == nil {
			t.Errorf("%s: the edit of the deleted row merged into another:\n%s", name, merged)
		}
	}
}

func TestDeletionOfTheFirstIndexedRowIsNoRenumbering(t *testing.T) {
	const (
		base    = ",a,b,status\n0,269,582,ok\n1,750,523,ok\n2,302,182,ok\n3,75,25,ok\n"
		trimmed = ",a,b,status\n1,750,523,ok\n2,302,182,ok\n3,75,25,ok\n"
		marked  = ",a,b,status\n1,750,523,bad\n2,302,182,ok\n3,75,25,ok\n"
	)
	if merged, err := newTableRule("").Merge([]byte(base), []byte(trimmed), []byte(marked)); string(merged) != marked {
		t.Errorf("merged to %q with error %v, expected %q", merged, err, marked)
	}
}
