package remote

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
)

func TestAnnotationKeepsThePushNumber(t *testing.T) {
	plain := lengthlog.ID{0xfe, 0xdc, 0xba, 0x98, 0x76, 0x54, 0x32, 0x11}
	if decoded, found := DecodeAnnotation(plain); found {
		t.Errorf("a plain ID has the annotation %+v", decoded)
	}
	for _, expected := range []Annotation{
		{},
		{Flags: FlagSingleCopy, HasClockOffset: true},
		{Flags: FlagCatchUp, ClockOffset: 2_000_000_000, HasClockOffset: true},
		{Flags: FlagSingleCopy | FlagCatchUp, ClockOffset: -2_000_000_000, HasClockOffset: true},
	} {
		id := expected.AnnotateID(plain)
		if actual, found := DecodeAnnotation(id); !found || actual != expected || !IsSamePush(id, plain) {
			t.Errorf("ID %s has the annotation %+v, expected %+v in the push %s", id, actual, expected, plain)
		}
	}
}
