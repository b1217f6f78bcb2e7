package rules

import (
	"fmt"
	"strings"
	"testing"
)

func TestEditsThatResembleAmbiguousOnesMerge(t *testing.T) {
	const samples, columns = "sample,type,v\ns1,blank,1\n", "id  gain  offset  note\n1   1.0   0.1     a\n"
	const window = "t,a,b,c\n2,6,x,ok\n3,7,x,ok\n4,8,x,ok\n"
	formatTimes := func(firstDay int) string {
		text := "id,time\n"
		for day := firstDay; day < 30; day++ {
			text += fmt.Sprintf("%d,2027-01-%d 10:00:33.5\n", day, day)
		}
		return text
	}
	const wholeSecond, fraction = "30,2027-01-30 10:00:33\n", "31,2027-01-31 10:00:33.2\n"
	for name, test := range map[string]struct {
		rule              *Rule
		base, left, right string
	}{
		"cell with the key's title": {newTableRule("sample"), samples, samples + "s2,sample,2\n", samples + "s3,blank,3\n"},
		"time of another precision": {newTableRule("id"), formatTimes(10), formatTimes(12) + wholeSecond, formatTimes(10) + fraction},
		"key of another precision":  {newTableRule("time"), formatTimes(10), formatTimes(12) + wholeSecond, formatTimes(10) + fraction},
		"padding of a short row": {
			&Rule{Strategy: CSV, KeyColumns: []string{"id"}, Delimiter: whitespaceDelimiter}, columns, columns + "3   1.2   0.3\n", columns + "3 1.2 0.3\n",
		},
		"new row with another delimiter": {
			newTableRule(), strings.Replace(window, "\n", "\n1,5,x,ok\n", 1), strings.ReplaceAll(window+"5,5,x,ok\n", ",", ";"), window + "5,5,x,ok\n6,9,x,ok\n",
		},
		"comment of a heading":   {newLogRule(""), "[a] ; old\na=1\nb=2\n", "[a] ; new\na=1\nb=2\n", "[a] ; old\na=1\nb=3\n"},
		"comment marker in data": {newTableRule("id"), "v,id\n#N/A,1\n2,2\n", "id,v\n1,#N/A\n2,2\n", "v,id\n#N/A,1\n2,2\n#N/A,3\n"},
	} {
		if _, err := mergeSymmetrically(t, test.rule, test.base, test.left, test.right); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEditsThatChangeTheMeaningOfARowConflict(t *testing.T) {
	keyed, numbered := newTableRule("id"), &Rule{Strategy: CSV, KeyColumns: []string{"1"}, HasKeyNumbers: true}
	const gains, dates = "id,g,o\n1,1,2\n2,3,4\n3,5,6\n", "id,d\n1,2027-10-05\n2,2027-10-06\n3,2027-10-07\n"
	for name, test := range map[string]struct {
		rule *Rule
		ambiguousEdit
	}{
		"row commented out":            {keyed, ambiguousEdit{"n,id\na,1\nb,2\n", "id,n\n1,a\n2,b\n", "n,id\na,1\n#b,2\n", "n,id\na,1\nc,2\n"}},
		"row becomes a comment":        {keyed, ambiguousEdit{"id,n\n1,a\n", "n,id\na,1\n", "id,n\n1,a\n2,#f00\n", "id,n\n1,a\n2,red\n"}},
		"moved row below a header":     {keyed, ambiguousEdit{gains, gains + "id,o\n7,7\n", "id,g,o\n2,3,4\n3,5,6\n1,1,2\n", "id,g,o\n2,3,4\n3,5,6\n"}},
		"header under a numbered key":  {numbered, ambiguousEdit{gains, gains + "z,3,3\n", gains + "id,o\n7,7\n", gains + "7,7,7\n"}},
		"percentages":                  {newTableRule(), ambiguousEdit{"g\n1,25%\n2,5%\n", "g\n1,25%\n4,5%\n", "g\n1,25%\n2,75%\n", "g\n1,5%\n2,5%\n"}},
		"unknown format after a blank": {keyed, ambiguousEdit{dates, dates + "4,2027-10-08\n", "id,d\n1,\n2,06-Okt-27\n3,07-Okt-27\n", "id,d\n1,\n2,\n3,\n"}},
	} {
		t.Run(name, func(t *testing.T) { test.expectConflict(t, test.rule) })
	}
}

func TestDecimalCommasOfOneColumnConflict(t *testing.T) {
	for _, header := range []string{"", "gain\n", "gain, dB\n", "gain,dB\n"} {
		for _, format := range []string{"%s\n", "%s V\n", "%s°C\n", "<%s\n", "pH %s\n", "%s/s\n", "1.00%s\n"} {
			rule := newTableRule()
			rule.IsHeaderless = header == ""
			formatTable := func(first, second string) string { return header + fmt.Sprintf(format+format, first, second) }
			ambiguousEdit{formatTable("1,25", "2,5"), formatTable("1,25", "4,5"), formatTable("1,25", "2,75"), formatTable("1,75", "2,5")}.expectConflict(t, rule)
		}
	}
}

func TestDelimiterOrKeyShowsTwoColumnsOfIntegers(t *testing.T) {
	const base = "x,y\n2,5\n"
	delimited := newTableRule()
	delimited.Delimiter = ','
	for rule, test := range map[*Rule][2]string{delimited: {"x,y\n4,5\n", "x,y\n4,75\n"}, newTableRule("x"): {"y,x\n5,2\n", "y,x\n75,2\n"}} {
		if merged, err := mergeSymmetrically(t, rule, base, test[0], "x,y\n2,75\n"); merged != test[1] {
			t.Errorf("merged to %q, %v; expected %q", merged, err, test[1])
		}
	}
}

func TestDeclaredDelimiterMustMatchTheRows(t *testing.T) {
	const base = "id,v\n1,a\n"
	ambiguousEdit{base, "sep=,\n" + base, "id;v\n1;b\n", "id,v\n1,b\n"}.expectConflict(t, newTableRule("id"))
}

func TestLegacyNameConflictsWithAnEscapedOne(t *testing.T) {
	ambiguousEdit{`{"a":1}`, "{\"a\":1,\"\xe4\":2}", `{"a":1,"\u00e4":3}`, `{"a":"\u00e4"}`}.expectConflict(t, &Rule{Strategy: JSON})
}
