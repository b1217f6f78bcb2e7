package rules

import (
	"fmt"
	"strings"
	"testing"
)

// instrumentFile is a format with two numbers to edit, 1.11 and 2.22.
type instrumentFile struct {
	name, settings, text string
	// location is that of 1.11 under the rule. inferredColumn is its column in a diff without a rule.
	location, inferredColumn string
}

var instrumentFiles = []instrumentFile{
	{"source meter", "key='Index'",
		"Style,Standard\nAppend Mode,1\nCapacity,100000\nCount,2\n" +
			"Index,Value,Unit,Value,Unit\n1,0.1,A,1.11,V\n2,2.22,A,6,V\n",
		`row "1", column "Value (2)"`, "Value (2)"},
	{"long comment block", "key='year'", formatRange("# note %d, year\n", 1490) + "year,co2\n1990,1.11\n1991,2.22\n",
		`row "1990", column "co2"`, "co2"},
	{"end of daylight saving time", "key='time'", "time,v\n01:30,1\n01:30,2\n02:00,1.11\n02:30,2.22\n",
		`row "02:00", column "v"`, "v"},
	{"LabVIEW", "key='X_Value'",
		"LabVIEW Measurement\t\r\nWriter_Version\t2\r\nDate\t2026/03/01\r\n***End_of_Header***\t\r\n\t\r\n" +
			"Channels\t1\t\r\nSamples\t3\t\r\nY_Unit_Label\tNewtons\t\r\n***End_of_Header***\t\t\r\n" +
			"X_Value\tForce\tComment\r\n\t0.5\r\n\t1.11\r\n\t2.22\r\n",
		`row "", occurrence 2, column "Force"`, "Force"},
	{"oscilloscope", "rows='position'", "X,CH1,Start,Increment,\nSequence,Volt,-6.0e-03,1.0e-05\n0,1.11,\n1,2.22,\n",
		`row "2", column "CH1"`, "CH1"},
	{"unnamed index", "key=''", ",gain\na,1.11\nb,2.22\n", `row "a", column "gain"`, "gain"},
	{"numbered key", "key=1", "Gains,,\n,gain,offset\n0,1.11,2.22\n", `row "0", column "gain"`, "gain"},
	{"commented header", "key='id'", "# Columns:\n# 1. id\n#\n# id;v\n1;1.11\n2;2.22\n", `row "1", column "v"`, "v"},
	{"station", "key=1\nheader=false\ndelimiter=' '", "0910 -9999.0\n0915    1.11\n0920    2.22\n",
		`row "0915", column "2"`, ""},
	{"buoy", "key=['YY','MM']\ndelimiter='whitespace'", "#YY  MM WSPD\n#yr  mo  m/s\n2026 03 1.11\n2026 04 2.22\n",
		`row "2026, 03", column "WSPD"`, ""},
	{"savetxt", "key='t'\ndelimiter='whitespace'", "# t x y\n0.0 1.11 2.22 \n", `row "0.0", column "x"`, ""},
	{"Touchstone", "key=1\nheader=false\ndelimiter='whitespace'",
		"! 1 March\r\n# GHZ S RI R 50\r\n  0.001\t 1.11  2.22\r\n! noise\r\n! data\r\n  0.001  3\r\n",
		`row "0.001", column "2"`, ""},
	{"literal quotes", "key='id'\ndelimiter=\"\\t\"", "id\tname\tv\n1\t\"A\" probe\t1.11\n2\t\"spare\t2.22\n",
		`row "1", column "v"`, "v"},
	{"Campbell", "key='TIMESTAMP'",
		`"TOA5","Site","CR1000"` + "\n" + `"TIMESTAMP","RECORD","BattV"` + "\n" + `"TS","RN","Volts"` + "\n" +
			`"","","Smp"` + "\n" + `"2026-03-01 10:00:00",2.22,1.11` + "\n",
		`row "2026-03-01 10:00:00", column "BattV"`, "BattV"},
	{"HOBO", "key='#'",
		"\ufeff\"Plot Title: 7\"\n\"#\",\"Date Time, GMT\",\"Temp, °C\",Attached,Stopped,End,Host\n" +
			"1,03/01/26 01:00:00 PM,1.11,,,,\n2,03/01/26 02:00:00 PM,2.22,Logged,,,\n",
		`row "1", column "Temp, °C"`, "Temp, °C"},
	{"legacy units row", "key='Zeit'", "sep=;\nZeit;T \xb0C;d\ns;\xb0C;\xb5m\n0;1.11;2.22\n",
		`row "0", column "T \xb0C"`, "T \xb0C"},
	{"row names without a title", "key=1", "\"x\",\"y\"\n\"a\",1.11,5\n\"b\",3,2.22\n", `row "a", column "y"`, "y"},
	{"spectra", "key='sample'", "Scan 4\nsample,400,500\nblank,1.11,0.2\nA1,0.3,2.22\n",
		`row "blank", column "400"`, "400"},
	{"plate reader", "key=''", "Plate:,7\n\n,1,2,3\nA,1.11,0.2,0.1\nB,0.3,2.22,0.1\n", `row "A", column "1"`, "1"},
	{"footer", "key='nm'", "Sample 1,,\nnm,Abs,\n800,1.11,\n799,2.22,\n\nCollected,1 March,by,A,B\nEnd\n\x1a",
		`row "800", column "Abs"`, "Abs"},
	{"settings above two columns", "key='TIME'",
		"Model,MSO\nFirmware,v1.2\nUnits,V\nTIME,CH1\n-1e-3,1.11\n0,2.22\n", `row "-1e-3", column "CH1"`, "CH1"},
	{"units below two columns", "key='Time'", "Time,Channel A\n(ms),(V)\n\n0,1.11\n1,2.22\n",
		`row "0", column "Channel A"`, "Channel A"},
}

func TestInstrumentFilesMerge(t *testing.T) {
	for _, file := range instrumentFiles {
		left := strings.Replace(file.text, "1.11", "3.33", 1)
		right := strings.Replace(file.text, "2.22", "4.44", 1)
		expected := strings.Replace(left, "2.22", "4.44", 1)
		rule := mustParseRule(t, "merge='csv'", file.settings)
		runMergeCases(t, rule, []mergeCase{{file.name, file.text, left, right, expected}})
	}
}

func TestInstrumentFilesDiff(t *testing.T) {
	for _, file := range instrumentFiles {
		locateEdit := func(rule *Rule) Location {
			differences, err := rule.Compare([]byte(file.text), []byte(strings.Replace(file.text, "1.11", "3.33", 1)))
			if err != nil || len(differences) != 1 || *differences[0].Old != "1.11" || *differences[0].New != "3.33" {
				return Location{Column: fmt.Sprint(len(differences), " differences, ", err)}
			}
			edit := differences[0]
			return Location{Row: edit.Row, Occurrence: edit.Occurrence, Column: edit.Column}
		}
		if actual := locateEdit(mustParseRule(t, "merge='csv'", file.settings)); actual.String() != file.location {
			t.Errorf("%s: the edit is at %s, expected %s", file.name, actual, file.location)
		}
		actual := locateEdit(Set{}.FindForComparison("data.csv"))
		if file.inferredColumn != "" && actual.Column != file.inferredColumn {
			t.Errorf("%s: without a rule the edit is at %s, expected column %q", file.name, actual, file.inferredColumn)
		}
	}
}

func TestMergeJSONAsProgramsWriteIt(t *testing.T) {
	const base = "{\"gain\": 1, \"drift\": NaN, \"range\": [-Infinity, Infinity], " +
		"\"\xb0\": \"\xb5\", \"\xb1\": \"NaN\"}\n"
	edit := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(base) }
	runMergeCases(t, &Rule{Strategy: JSON}, []mergeCase{
		{"untouched", base, edit("1", "2"), edit("}", `, "offset": 5}`), edit("1", "2", "}", `, "offset": 5}`)},
		{"edited", base, edit("NaN,", "111,"), edit("\xb5", "\xe9"), edit("NaN,", "111,", "\xb5", "\xe9")},
		{"reformatted", base, edit("y, I", "y,I"), edit("-Infinity", "0"), edit("-Infinity", "0")},
		{"NaN edited twice", base, edit("NaN,", "111,"), edit("NaN,", "Infinity,"), `conflict: field "/drift"`},
		{"legacy bytes edited twice", base, edit("\xb5", "\xe8"), edit("\xb5", "\xe9"), `conflict: field "/\xb0"`},
		{"other word", base, edit("NaN,", "NaNa,"), edit("1", "2"), "conflict: invalid character"},
	})
}
