package upload_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestRepairEndsAlthoughNoConnectionOutlastsATable(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		lab, content := r.CloneThrough(NewFastLink()), generateValue(1, 1000)
		MustSucceed(lab.Put(t.Context(), "table", strings.NewReader(content)))
		CommitRandomValues(t, lab, "data", 4000, 20)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		operator := cloneOnShortConnections(r, 30_000, keepPrefix)
		CorruptValue(t, r.GlobFiles(0, "packs/*.data"), content[100:132])
		ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
		r.ExpectSaved(lab)
	})
}

// pushLargeValue pushes one value of 250 KB from a new clone, whose transport to the first server is wrapped by wrap.
func pushLargeValue(t *testing.T, r *Remote, link *Link, seed byte, wrap func(transport.Transport) transport.Transport) error {
	lab := r.WithLinks(link, NewFastLink()).WithTransport(0, wrap).OpenClone(false)
	CommitKey(t, lab, "table", generateValue(seed, 250_000))
	_, err := lab.Push(t.Context(), bkv.PushOptions{})
	return err
}

func TestPushOnASlowLinkContinuesAnAppendBeforeItTimesOut(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		pushWithCuts := func(seed byte, maxLength int) error {
			link := NewFastLink()
			link.BytesPerSecond = 20_000
			return pushLargeValue(t, r, link, seed, func(server transport.Transport) transport.Transport {
				return shortConnectionTransport{server, maxLength, keepPrefix}
			})
		}
		if err := pushWithCuts(1, 100_000); err != nil {
			t.Fatalf("push on connections of 5 s = %v", err)
		}
		if err := pushWithCuts(2, 200_000); err != nil {
			t.Errorf("push on connections of 10 s = %v", err)
		}
	})
}

// lateBytesTransport ends each append after 100 KB. A further lateSize bytes of it arrive just before the next append to
// that file, and so after the size check.
type lateBytesTransport struct {
	transport.Transport
	lateSize  int
	lateBytes *sync.Map
}

func (l lateBytesTransport) Append(ctx context.Context, path string, data []byte) error {
	const maxLength = 100_000
	if late, found := l.lateBytes.LoadAndDelete(path); found {
		if err := l.Transport.Append(ctx, path, late.([]byte)); err != nil {
			return err
		}
	}
	if len(data) <= maxLength {
		return l.Transport.Append(ctx, path, data)
	}
	l.lateBytes.Store(path, slices.Clone(data[maxLength:min(maxLength+l.lateSize, len(data))]))
	return errors.Join(l.Transport.Append(ctx, path, data[:maxLength]), errReset)
}

func TestPushEndsIfTheLastBytesOfEachConnectionArriveLate(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		pushWithLateBytes := func(seed byte, lateSize int) error {
			lateBytes := &sync.Map{}
			return pushLargeValue(t, r, NewFastLink(), seed, func(server transport.Transport) transport.Transport {
				return lateBytesTransport{server, lateSize, lateBytes}
			})
		}
		if err := pushWithLateBytes(1, 0); err != nil {
			t.Fatalf("push without late bytes = %v", err)
		}
		if err := pushWithLateBytes(2, 10_000); err != nil {
			t.Errorf("push with late bytes = %v", err)
		}
	})
}
