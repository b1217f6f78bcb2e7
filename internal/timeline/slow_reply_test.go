package timeline_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/remote"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

const replyDelay = 14 * time.Second

// slowReplyTransport delays by replyDelay the reply to each append to a pack file with suffix.
type slowReplyTransport struct {
	transport.Transport
	suffix string
}

func (s slowReplyTransport) Append(ctx context.Context, path string, data []byte) error {
	err := s.Transport.Append(ctx, path, data)
	if strings.HasPrefix(path, remote.PacksDirectory) && strings.HasSuffix(path, s.suffix) {
		time.Sleep(replyDelay)
	}
	return err
}

func TestSlowReplyDoesNotDateThePushOfAWrongClockTooEarly(t *testing.T) {
	for _, suffix := range []string{".data", ""} {
		for _, clockOffset := range []time.Duration{-day, day} {
			runDatedRemote(t, fmt.Sprint("packs/*", suffix, ", offset ", clockOffset), 1, func(t *testing.T, d *datedRemote) {
				reader := d.openSkewedClone(0)
				during := d.pushVersion(reader)
				lab := d.openSkewedClone(clockOffset)
				WrapTransport(&GetOptions(lab.Repository).Remote, d.URLs[0], func(server transport.Transport) transport.Transport {
					return slowReplyTransport{server, suffix}
				})
				head := SaveNewCommit(t, lab.Repository, "slow")
				during.time = time.Now().Add(-replyDelay / 2)
				after := d.addSample(head)
				d.pushVersion(reader)
				if err := checkDateWithinDelay(t, reader.Repository, during, after); err != nil {
					t.Error(err)
				}
				ExpectRevision(t, reader.Repository, after.formatAbsolute(), head)
			})
		}
	}
}
