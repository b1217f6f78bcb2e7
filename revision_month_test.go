package bkv

import (
	"testing"
	"time"
)

func TestMonthsAgoEndInThatMonth(t *testing.T) {
	for _, test := range [][3]string{
		{"2027-03-31", "1 month ago", "2027-02-28"},
		{"2027-05-31", "last month", "2027-04-30"},
		{"2028-02-29", "1 year ago", "2027-02-28"},
		{"2027-01-31", "13 months ago", "2025-12-31"},
	} {
		if date := mustReturn(ParseDate(test[1], mustReturn(time.Parse(time.DateOnly, test[0])))).Format(time.DateOnly); date != test[2] {
			t.Errorf("on %s, %q is %s, expected %s", test[0], test[1], date, test[2])
		}
	}
}
