package upload

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

func TestOnlyAnOrdinaryPushHasAWindow(t *testing.T) {
	data := make([]byte, 700_000)
	for name, test := range map[string]struct {
		content  sliceContent
		expected int
	}{
		"ordinary": {
			content:  sliceContent{data: data, dependencies: []remote.Link{{Commit: lengthlog.ID{1}}}},
			expected: ordinaryWindowSize,
		},
		"large":       {content: sliceContent{data: make([]byte, 3_000_000)}},
		"part":        {content: sliceContent{data: data, isPart: true}},
		"after parts": {content: sliceContent{data: data, dependencies: []remote.Link{{}}}},
	} {
		if size := test.content.getWindowSize(); size != test.expected {
			t.Errorf("%s: size = %d; expected %d", name, size, test.expected)
		}
	}
}
