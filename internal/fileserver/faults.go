package fileserver

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/cuvela/bkv/internal/failure"
)

// Faults describes the simulated network. The zero value injects nothing. Rates are probabilities
// per request. An abort and a lost reply exclude each other, and a stall is independent of both.
type Faults struct {
	// AbortRate: a random prefix is applied or sent, then the connection is reset.
	AbortRate float64
	// LostReplyRate: the operation is applied, and the connection is closed when the reply was due.
	LostReplyRate float64
	// StallRate: the operation is held for Stall, before it or midway, and is then applied even if
	// the client has disconnected.
	StallRate float64
	Stall     time.Duration
	// Latency is added to each request, half before the operation and half after it.
	Latency time.Duration
	// Bandwidth is in bytes per second for each client and direction; 0 is unlimited.
	Bandwidth int64
	// Seed determines the faults of the first, second, ... request.
	Seed int64
}

func (f Faults) validate() error {
	for _, rate := range []float64{f.AbortRate, f.LostReplyRate, f.StallRate} {
		if !(rate >= 0 && rate <= 1) {
			return failure.Errorf(failure.ErrInvalid, "fault rate %v is out of range, expected 0 to 1", rate)
		}
	}
	if f.Stall < 0 || f.Latency < 0 || f.Bandwidth < 0 {
		return failure.Errorf(failure.ErrInvalid, "stall %v, latency %v and bandwidth %d must not be negative", f.Stall, f.Latency, f.Bandwidth)
	}
	return nil
}

// faultPlan is what happens to one request. A position is a fraction of the body, in [0, 1).
type faultPlan struct {
	aborts, losesReply, stalls   bool
	abortPosition, stallPosition float64
	stall, latency               time.Duration
	bandwidth                    int64
}

// String returns the value of the access log's fault field.
func (p faultPlan) String() string {
	var names []string
	if p.stalls {
		names = append(names, "stall")
	}
	if p.aborts {
		names = append(names, "abort")
	}
	if p.losesReply {
		names = append(names, "lost-reply")
	}
	return strings.Join(names, ",")
}

type faultInjector struct {
	mutex  sync.Mutex
	faults Faults
	random *rand.Rand
}

// SetFaults changes the faults of later requests, and restarts the sequence of faults.Seed.
func (h *Handler) SetFaults(faults Faults) error {
	if err := faults.validate(); err != nil {
		return err
	}
	h.injector.mutex.Lock()
	defer h.injector.mutex.Unlock()
	h.injector.faults = faults
	h.injector.random = rand.New(rand.NewPCG(uint64(faults.Seed), 0))
	return nil
}

func (i *faultInjector) drawPlan() faultPlan {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	outcome := i.random.Float64()
	return faultPlan{
		aborts:        outcome < i.faults.AbortRate,
		losesReply:    outcome >= i.faults.AbortRate && outcome < i.faults.AbortRate+i.faults.LostReplyRate,
		stalls:        i.random.Float64() < i.faults.StallRate,
		abortPosition: i.random.Float64(),
		stallPosition: max(0, 2*i.random.Float64()-1), // Half of the stalls precede the operation.
		stall:         i.faults.Stall,
		latency:       i.faults.Latency,
		bandwidth:     i.faults.Bandwidth,
	}
}
