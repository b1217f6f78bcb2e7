package bkv

import (
	"errors"
	"testing"
	"time"
)

func TestParseDate(t *testing.T) {
	now := time.Date(2027, 3, 10, 12, 0, 0, 0, time.FixedZone("", 3600))
	for text, expected := range map[string]string{
		"2027-01-31":                "2027-01-30 23:00:00",
		"2027-01-31 14:00":          "2027-01-31 13:00:00",
		"2027-01-31T14:00:05":       "2027-01-31 13:00:05",
		"2027-01-31T14:00:05Z":      "2027-01-31 14:00:05",
		"2027-01-31 14:00:05 -0200": "2027-01-31 16:00:05",
		"now":                       "2027-03-10 11:00:00",
		"yesterday":                 "2027-03-09 11:00:00",
		"Last week":                 "2027-03-03 11:00:00",
		"2.weeks.ago":               "2027-02-24 11:00:00",
		"90 minutes ago":            "2027-03-10 09:30:00",
		"1 month ago":               "2027-02-10 11:00:00",
	} {
		if date, err := ParseDate(text, now); err != nil || date.UTC().Format(time.DateTime) != expected {
			t.Errorf("ParseDate(%q) = %v, %v; expected %s UTC", text, date, err, expected)
		}
	}
	for _, text := range []string{"", "1", "2027-02-30", "01/02/2027", "-1 day ago", "1.5 days ago", "9999999 hours ago", "last tuesday"} {
		if date, err := ParseDate(text, now); !errors.Is(err, ErrInvalid) {
			t.Errorf("ParseDate(%q) = %v, %v; expected ErrInvalid", text, date, err)
		}
	}
}
