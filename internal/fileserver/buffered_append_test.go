package fileserver

import (
	"bytes"
	"slices"
	"sync"
	"testing"

	"github.com/cuvela/bkv/internal/transport"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

func TestSlowAppendOfAnEntryIsNotTornByOthers(t *testing.T) {
	server := mustStart(t, Config{Faults: Faults{Bandwidth: 200_000}})
	entries := [][]byte{bytes.Repeat([]byte("a"), 60_000), bytes.Repeat([]byte("b"), 60_000)}
	var appends sync.WaitGroup
	for _, entry := range entries {
		client := server.mustOpen(transport.Options{})
		appends.Go(func() {
			request := transport.Request{Operation: transport.OperationAppend, Path: "lengths", Data: entry}
			_, err := transport.SendRequest(t.Context(), client, request)
			MustSucceed(t, err)
		})
	}
	appends.Wait()
	if content := server.readFile("lengths"); len(content) != 120_000 || len(slices.Compact(content)) != len(entries) {
		t.Errorf("the file of %d bytes does not hold each entry in one piece", len(content))
	}
}
