package tcp

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// Some of the cancellations fall between the end of an attempt and the delivery of its socket.
func TestDialReturnsIfCancelledWhileItConnects(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			socket.Close()
		}
	}()
	for index := range 2000 {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Duration(index%200)*time.Microsecond, cancel)
		socket, err := Dial(ctx, listener.Addr().String())
		if err == nil {
			socket.Close()
		} else if !errors.Is(err, context.Canceled) {
			t.Fatalf("Dial = %v, expected success or context.Canceled", err)
		}
	}
}
