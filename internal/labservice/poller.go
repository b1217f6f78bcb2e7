package labservice

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/cuvela/bkv"
)

const (
	// maxSkippedPeriod bounds the time without a transfer, which also notices a loss that changes no size or time.
	maxSkippedPeriod = 10 * time.Minute
	// pollTimeout bounds the delay that a poll adds to the transfer that follows it.
	pollTimeout = 2 * time.Second
)

// Poller saves an idle lab the transfers that would find nothing new. It is not safe for concurrent use.
type Poller struct {
	Repository *bkv.Repository
	RemoteName string

	// version is what the servers reported for branch before the last successful transfer, at transferTime. It is empty if unknown.
	branch, version string
	transferTime    time.Time
	// membershipVersion is what the last successful poll of HasMembershipChanged has read.
	membershipVersion string
}

// RunIfChanged calls transfer, which reads the remote's branch and reports its success. It skips the call, and returns false, if
// isIdle is set and no server shows a change of branch since the last successful transfer.
func (p *Poller) RunIfChanged(ctx context.Context, branch string, isIdle bool, transfer func() bool) bool {
	var version string
	if isIdle {
		version = p.readVersion(ctx, branch)
	}
	if version != "" && version == p.version && branch == p.branch && time.Since(p.transferTime) < maxSkippedPeriod {
		return false
	}
	if p.branch, p.version, p.transferTime = branch, version, time.Now(); !transfer() {
		p.version = ""
	}
	return true
}

// HasMembershipChanged reports whether a server may have returned to service since the previous call. It is false if the poll fails.
func (p *Poller) HasMembershipChanged(ctx context.Context) bool {
	previous := p.membershipVersion
	p.membershipVersion = cmp.Or(p.readVersion(ctx, ""), previous)
	return p.membershipVersion != previous
}

// readVersion returns the empty text after an error, which the next transfer reports.
func (p *Poller) readVersion(ctx context.Context, branch string) string {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	version, _ := p.Repository.ReadBranchVersion(ctx, p.RemoteName, branch)
	return version
}

// AddJitter keeps machines that started together, or came out of one outage, from staying in step.
func AddJitter(delay time.Duration) time.Duration { return delay - delay/4 + rand.N(delay/2+1) }
