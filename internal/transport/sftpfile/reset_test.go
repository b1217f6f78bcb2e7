package sftpfile

import (
	"context"
	"errors"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

// Package reliable takes every reply of a Transport for progress of its pending requests, so none of them may
// outlive its session.
func TestResetFailsEveryPendingRequest(t *testing.T) {
	const requestCount = 4
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	s := newSession(transport.Options{OnReceive: func(int) {}})
	results := make(chan error, requestCount)
	for range requestCount {
		go func() {
			_, _, err := s.readRange(ctx, "file", 0, 10)
			results <- err
		}()
		<-s.outgoing
	}
	errReset := errors.New("connection reset")
	s.receiveReplies(iotest.ErrReader(errReset))
	for range requestCount {
		if err := <-results; !errors.Is(err, errReset) {
			t.Errorf("readRange = %v, expected %v", err, errReset)
		}
	}
}
