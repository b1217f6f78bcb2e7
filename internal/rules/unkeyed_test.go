package rules

import (
	"strings"
	"testing"
)

func TestEditOfDeletedRowStaysOutOfInsertedRow(t *testing.T) {
	const base = "bench,serial,status\nB,1,ok\nB,2,ok\nB,3,ok\nB,4,ok\n"
	deleted, inserted := strings.Replace(base, "B,2,ok\n", "", 1), strings.Replace(base, "B,3", "B,9,ok\nB,3", 1)
	for _, rule := range []*Rule{newTableRule(), newTableRule("bench")} {
		outcome, err := mergeTexts(rule, base, []string{deleted, inserted, strings.Replace(base, "2,ok", "2,faulty", 1)}, Resolution{})
		if err != nil || outcome.ConflictCount == 0 {
			t.Errorf("key columns %q: merged to %q, %v; expected a conflict", rule.KeyColumns, outcome.Value, err)
		}
		outcome, err = mergeTexts(rule, base, []string{deleted, inserted, strings.Replace(base, "4,ok", "4,faulty", 1)}, Resolution{})
		if expected := "bench,serial,status\nB,1,ok\nB,9,ok\nB,3,ok\nB,4,faulty\n"; err != nil || string(outcome.Value) != expected {
			t.Errorf("key columns %q: merged to %q, %v; expected %q", rule.KeyColumns, outcome.Value, err, expected)
		}
	}
}

func TestEditStaysInItsBlock(t *testing.T) {
	const header, a, b, c = "channel,gain\n", "A,\n1,0.65\n2,1.00\n", "B,\n1,0.66\n2,1.00\n", "C,\n1,0.67\n2,1.00\n"
	edited := header + strings.Replace(a, "1.00", "1.25", 1) + b
	runMergeCases(t, newTableRule("channel"), []mergeCase{
		{"block deleted", header + a + b, header + b, edited, "conflict: no unique key"},
		{"block inserted above", header + a + b, header + c + a + b, edited, "conflict: no unique key"},
		{"block appended", header + a + b, header + a + b + c, edited, edited + c},
	})
}

func TestRowsByPositionKeepTheirOrder(t *testing.T) {
	runMergeCases(t, newTableRule(), []mergeCase{
		{"deletions and insertions", "step,s\nevacuate,10\nheat,60\nvent,15\ncool,90\noff,1\n", "step,s\nheat,60\nsoak,30\nvent,15\ncool,90\noff,1\n",
			"step,s\nevacuate,10\nheat,60\ncool,90\nmeasure,5\noff,1\n", "conflict: no unique key"},
		{"one of two equal rows deleted", "a,b\n0,0\n0,0\n1,1\n", "a,b\n0,0\n1,1\n", "a,b\n0,7\n0,0\n1,1\n", "conflict: no unique key"},
		{"same deletion and an append", "a,b\n1,5\n2,6\n3,7\n", "a,b\n2,6\n3,7\n", "a,b\n2,6\n3,7\n4,8\n", "a,b\n2,6\n3,7\n4,8\n"},
	})
}

func TestPreferredEditOfMovedRowIsNotDuplicated(t *testing.T) {
	const base, sorted = "bench,serial,gain\nB,1,1.01\nB,2,0.97\nB,3,1.42\nB,4,0.99\n", "bench,serial,gain\nB,2,0.97\nB,4,0.99\nB,1,1.01\nB,3,1.42\n"
	for _, rule := range []*Rule{newTableRule(), newTableRule("bench")} {
		outcome, err := mergeTexts(rule, base, []string{sorted, strings.Replace(base, "1.42", "1.45", 1)}, Resolution{Preferred: []int{1}})
		if err != nil || outcome.ConflictCount == 0 {
			t.Errorf("key columns %q: merged to %q, %v; expected a conflict", rule.KeyColumns, outcome.Value, err)
		}
	}
}

func TestBlankRowIsNeitherDroppedNorDoubled(t *testing.T) {
	formatTable := strings.NewReplacer("H", "id,v\n", "_", "\n", "a", "a,1\n", "b", "b,2\n", "c", "c,3\n", "d", "d,4\n", "x", "x,5\n", "y", "y,6\n").Replace
	for _, test := range [][4]string{
		{"Ha_bcd", "Ha_cd", "Ha_bd", "conflict: blank row"},
		{"Ha_bc", "Ha_xbc", "Ha_ybc", "conflict: blank row"},
		{"Habc", "Ha_bc", "Hac", "conflict: blank row"},
		{"Ha_bcd", "Ha_bd", "Ha_bc", formatTable("Ha_b")},
	} {
		runMergeCases(t, newTableRule("id"), []mergeCase{{test[1], formatTable(test[0]), formatTable(test[1]), formatTable(test[2]), test[3]}})
	}
}
