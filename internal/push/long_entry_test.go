package push_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// splittingTransport writes an append to the length record in pieces of 32 KiB, and calls onSplit between them.
type splittingTransport struct {
	transport.Transport
	onSplit func()
}

func (s splittingTransport) Append(ctx context.Context, path string, data []byte) error {
	if path != remote.LengthsPath {
		return s.Transport.Append(ctx, path, data)
	}
	for index, piece := range slices.Collect(slices.Chunk(data, 32<<10)) {
		if index > 0 {
			s.onSplit()
		}
		if err := s.Transport.Append(ctx, path, piece); err != nil {
			return err
		}
	}
	return nil
}

func TestLongEntryThatIsAlwaysTornIsRefusedWithTheWayOut(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const tagCount, batchCount = 600, 6
		link := &Link{BytesPerSecond: 1 << 30} // A slow append would be hedged, and so be unacknowledged.
		ctx, other, otherCount := t.Context(), r.CloneThrough(link), 0
		MustSucceed(SwitchTo(ctx, other, "other"))
		lab := r.WithLinks(link).WithTransport(0, func(server transport.Transport) transport.Transport {
			return splittingTransport{server, func() {
				otherCount++
				SaveNewCommit(t, other, fmt.Sprint(otherCount))
			}}
		}).OpenClone(false)
		SaveNewCommit(t, lab, "base")
		var tags []string
		for index := range tagCount {
			tags = append(tags, fmt.Sprintf("calibration/%04d", index))
			MustReturn(lab.CreateTag(ctx, tags[index], "main"))
		}
		countSavedTags := func() int { return len(MustReturn(r.CloneThrough(NewFastLink()).ListTags())) }

		_, err := lab.Push(ctx, bkv.PushOptions{Tags: true})
		if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), "push fewer refs") || strings.Contains(err.Error(), "may or may not") {
			t.Fatalf("Push returned %v, expected a definite refusal", err)
		}
		if count := countSavedTags(); count != 0 {
			t.Errorf("the refused push saved %d tags", count)
		}
		for batch := range slices.Chunk(tags, tagCount/batchCount) {
			MustReturn(lab.Push(ctx, bkv.PushOptions{Branches: batch}))
		}
		if count := countSavedTags(); count != tagCount {
			t.Errorf("the smaller pushes saved %d tags, expected %d", count, tagCount)
		}
	})
}
