package recorder

import (
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/history"
)

func TestOnlyAServerThatAReadHasNotComparedIsSkipped(t *testing.T) {
	const lost = "http://b: not used: the server has lost data; run `bkv repair`"
	for _, test := range []struct {
		stderr         string
		stale, skipped []int
	}{
		{"", nil, nil},
		{lost, []int{1}, nil},
		{"http://a: not used: it has been admitted, and its repair has not finished", []int{0}, nil},
		{"http://b: not used: its return to service has reached only the other server", []int{1}, nil},
		{"http://b: not used: no progress for 4s", nil, []int{1}},
		{"read from http://b only, so a saved commit may be missing", nil, []int{0}},
		{lost + "\nread from http://a only, so a saved commit may be missing", []int{1}, []int{1}},
	} {
		operation := history.Operation{Servers: []int{0, 1}}
		(&client{urls: []string{"http://a", "http://b"}}).classifyServers(&operation, test.stderr)
		if !slices.Equal(operation.StaleServers, test.stale) || !slices.Equal(operation.SkippedServers, test.skipped) {
			t.Errorf("%q gives the stale servers %v and the skipped servers %v, expected %v and %v",
				test.stderr, operation.StaleServers, operation.SkippedServers, test.stale, test.skipped)
		}
	}
}
