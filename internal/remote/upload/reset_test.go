package upload_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestResetWastesOnlyOneLargeRecord(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const valueCount, valueSize = 40, 250_000
		link := NewFastLink()
		link.BytesPerSecond, link.ResetInterval = 1_250_000, 1_150_000
		lab := r.CloneThrough(link, NewFastLink())
		CommitRandomValues(t, lab, "data", valueCount, valueSize)
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		ExpectBytes(t, link, valueCount*valueSize, 1.25)
		r.ExpectSaved(lab)
	})
}

// indexResettingPipeliner fails every tenth index append, as does a reset directly after the reply to the data append.
type indexResettingPipeliner struct {
	transport.Transport
	indexAppendCount atomic.Int64
}

func (p *indexResettingPipeliner) RunPipeline(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	isIndexAppend := requests[0].Operation == transport.OperationAppend && strings.HasSuffix(requests[0].Path, ".index")
	if isIndexAppend && p.indexAppendCount.Add(1)%10 == 0 {
		return nil, errors.New("connection reset")
	}
	return transport.SendPipeline(ctx, p.Transport, requests)
}

func TestResetBetweenPipelinedAppendsKeepsPartsSmall(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 6_000_000
		link := NewFastLink()
		link.ResetInterval = 400_000
		linked := r.WithLinks(link, NewFastLink())
		AdjustEnvironment(&linked.Options.Remote, func(environment *remote.Environment) {
			dial := environment.Dial
			environment.Dial = func(root string, onReceive func(int)) (transport.Transport, error) {
				server, err := dial(root, onReceive)
				return &indexResettingPipeliner{Transport: server}, err
			}
		})
		lab := linked.OpenClone(false)
		CommitBytes(t, lab, size)
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
		ExpectBytes(t, link, size, 1.4)
		r.ExpectSaved(lab)
	})
}
