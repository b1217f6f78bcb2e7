package upload

import (
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/transport"
)

func TestOnlyAnOrdinaryPushHasAWindow(t *testing.T) {
	data := make([]byte, 700_000)
	for name, test := range map[string]struct {
		content  sliceContent
		expected transport.Window
	}{
		"ordinary": {
			content:  sliceContent{data: data, dependencies: []remote.Link{{Commit: lengthlog.ID{1}}}},
			expected: transport.Window{Size: ordinaryWindowSize, MaxIdleLatency: 60 * time.Millisecond},
		},
		"large":       {content: sliceContent{data: make([]byte, 3_000_000)}},
		"part":        {content: sliceContent{data: data, isPart: true}},
		"after parts": {content: sliceContent{data: data, dependencies: []remote.Link{{}}}},
	} {
		if window := test.content.getWindow(40 * time.Millisecond); window != test.expected {
			t.Errorf("%s: window = %+v; expected %+v", name, window, test.expected)
		}
	}
}
