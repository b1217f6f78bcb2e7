package upload_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// resettingConnection carries all writes to one server. It is reset after 1.5 to 4.5 s, of which its login takes 1.3 s.
type resettingConnection struct {
	transport.Transport
	isEnabled *atomic.Bool

	mutex               sync.Mutex
	random              *rand.Rand
	loginEnd, resetTime time.Time
}

func (c *resettingConnection) runWrite(ctx context.Context, send func(context.Context) error) error {
	if !c.isEnabled.Load() {
		return send(ctx)
	}
	c.mutex.Lock()
	if now := time.Now(); !now.Before(c.resetTime) {
		c.loginEnd, c.resetTime = now.Add(1300*time.Millisecond), now.Add(time.Duration(1500+c.random.IntN(3000))*time.Millisecond)
	}
	loginEnd, resetTime := c.loginEnd, c.resetTime
	c.mutex.Unlock()
	ctx, cancel := context.WithDeadlineCause(ctx, resetTime, errReset)
	defer cancel()
	if err := reliable.Sleep(ctx, time.Until(loginEnd)); err != nil {
		return err
	}
	return send(ctx)
}

func (c *resettingConnection) Replace(ctx context.Context, path string, data []byte) error {
	return c.runWrite(ctx, func(ctx context.Context) error { return c.Transport.Replace(ctx, path, data) })
}

func (c *resettingConnection) RunPipeline(ctx context.Context, requests []transport.Request) (replies []transport.Reply, err error) {
	err = c.runWrite(ctx, func(ctx context.Context) error {
		replies, err = transport.SendPipeline(ctx, c.Transport, requests)
		return err
	})
	return replies, err
}

// The order of goroutines and the backoff's jitter give one push a standard deviation of 0.04 of the link, so the limit is on the mean.
func TestPushFillsTheLinkBetweenLogins(t *testing.T) {
	const seedCount, minMeanPercentage = 6, 31
	var runCount, percentageSum atomic.Int64
	t.Cleanup(func() {
		if percentageSum.Load() < minMeanPercentage*runCount.Load() {
			t.Errorf("the pushes used a mean of %d%% of the link, expected at least %d%%", percentageSum.Load()/runCount.Load(), minMeanPercentage)
		}
	})
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			RunOnLinks(t, func(t *testing.T, r *Remote) {
				const size = 12_000_000
				var isEnabled atomic.Bool
				link := &Link{BytesPerSecond: 1_250_000, RoundTripTime: 50 * time.Millisecond}
				linked := r.WithLinks(link)
				for index := range 2 {
					linked = linked.WithTransport(index, func(server transport.Transport) transport.Transport {
						return &resettingConnection{Transport: server, isEnabled: &isEnabled, random: rand.New(rand.NewPCG(seed, uint64(index)))}
					})
				}
				lab := linked.OpenClone(false)
				CommitBytes(t, lab, size)
				isEnabled.Store(true)
				start := time.Now()
				MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
				fraction := 2 * size / time.Since(start).Seconds() / float64(link.BytesPerSecond)
				t.Logf("the push used %.2f of the link", fraction)
				runCount.Add(1)
				percentageSum.Add(int64(100*fraction + 0.5))
				ExpectBytes(t, link, 2*size, 1.4)
				r.ExpectSaved(lab)
			})
		})
	}
}

func TestShortStallIsNotFollowedByACopy(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		link := &Link{BytesPerSecond: 500_000, RoundTripTime: 40 * time.Millisecond}
		var stallEnd atomic.Pointer[time.Time]
		lab := r.WithLinks(link).WithRequestHook(0, func(ctx context.Context, request transport.Request, send func(transport.Request) error) error {
			if len(request.Data) > 100_000 {
				stallEnd.CompareAndSwap(nil, new(time.Now().Add(8*time.Second)))
			}
			if end := stallEnd.Load(); end != nil && len(request.Data) > 0 {
				if err := reliable.Sleep(ctx, time.Until(*end)); err != nil {
					return err
				}
			}
			return send(request)
		}).OpenClone(false)
		CommitBytes(t, lab, 6_000_000)
		ExpectPush(t, lab, bkv.PushSaved, nil)
		if byteCount := link.ReadByteCount.Load(); byteCount > 200_000 {
			t.Errorf("the push read %d bytes, expected no slice", byteCount)
		}
		r.ExpectSaved(lab)
	})
}

// lostBatchPipeliner loses each batch that would create a pack, and counts the bytes of replaces.
type lostBatchPipeliner struct {
	transport.Transport
	replacedBytes *atomic.Int64
}

func (p lostBatchPipeliner) RunPipeline(ctx context.Context, requests []transport.Request) ([]transport.Reply, error) {
	if requests[0].IsBulk && requests[0].CreatesParent {
		return nil, errReset
	}
	return transport.SendPipeline(ctx, p.Transport, requests)
}

func (p lostBatchPipeliner) Replace(ctx context.Context, name string, data []byte) error {
	p.replacedBytes.Add(int64(len(data)))
	if _, err := p.List(ctx, path.Dir(name)); err != nil { // The open precedes the data.
		return errors.Join(err, reliable.Sleep(ctx, time.Second))
	}
	return p.Transport.Replace(ctx, name, data)
}

func TestSideFileOfALostBatchIsSentOnce(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		var replacedBytes atomic.Int64
		err := pushLargeValue(t, r, NewFastLink(), 1, func(server transport.Transport) transport.Transport {
			return lostBatchPipeliner{server, &replacedBytes}
		})
		if byteCount := replacedBytes.Load(); err != nil || byteCount < 250_000 || byteCount > 300_000 {
			t.Errorf("push = %v after replaces of %d bytes, expected one side file of about 250000", err, byteCount)
		}
	})
}

func TestAbortedRequestsDoNotShrinkTheWindow(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const size = 20_000_000
		link := NewFastLink()
		linked := r.WithLinks(link)
		for index := range 2 {
			var writeCount atomic.Int64
			linked = linked.WithRequestHook(index, func(_ context.Context, request transport.Request, send func(transport.Request) error) error {
				if len(request.Data) < 10_000 || writeCount.Add(1)%4 != 0 {
					return send(request)
				} else if request.Operation == transport.OperationAppend {
					request.Data = request.Data[:len(request.Data)/2]
					return errors.Join(send(request), errReset)
				}
				return errReset
			})
		}
		lab := linked.OpenClone(false)
		CommitBytes(t, lab, size)
		start := time.Now()
		ExpectPush(t, lab, bkv.PushSaved, nil)
		fraction := 2 * size / time.Since(start).Seconds() / float64(link.BytesPerSecond)
		if t.Logf("the push used %.2f of the link", fraction); fraction < 0.6 {
			t.Error("expected at least 0.6")
		}
		r.ExpectSaved(lab)
	})
}
