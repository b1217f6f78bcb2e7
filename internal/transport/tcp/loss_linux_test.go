package tcp

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// dropPackets makes the kernel discard all that arrives for descriptor, before TCP can acknowledge it.
func dropPackets(t *testing.T, descriptor int) {
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program); err != nil {
		t.Skipf("cannot attach a socket filter: %v", err)
	}
}

func mustListen(t *testing.T, address string) *net.TCPListener {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := config.Listen(t.Context(), "tcp", address)
	MustSucceed(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.(*net.TCPListener)
}

func TestSecondAddressIsUsedIfTheFirstDropsPackets(t *testing.T) {
	dead := mustListen(t, "127.0.0.2:0")
	rawSocket, err := dead.SyscallConn()
	MustSucceed(t, err)
	MustSucceed(t, rawSocket.Control(func(descriptor uintptr) { dropPackets(t, int(descriptor)) }))
	_, port, _ := net.SplitHostPort(dead.Addr().String())
	live := mustListen(t, "127.0.0.3:"+port)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	socket, err := DialAddresses(ctx, []net.IPAddr{{IP: net.IPv4(127, 0, 0, 2)}, {IP: net.IPv4(127, 0, 0, 3)}}, port, 2)
	MustSucceed(t, err)
	defer socket.Close()
	if socket.RemoteAddr().String() != live.Addr().String() {
		t.Errorf("connected to %s, expected %s", socket.RemoteAddr(), live.Addr())
	}
}

func TestSendStateShowsDroppedPackets(t *testing.T) {
	listener := mustListen(t, "127.0.0.1:0")
	client, err := Dial(t.Context(), listener.Addr().String())
	MustSucceed(t, err)
	defer client.Close()
	server, err := listener.Accept()
	MustSucceed(t, err)
	defer server.Close()
	if state := GetSendState(client); state.ExpectsAcknowledgement || state.RoundTripBound == 0 {
		t.Errorf("the state of an idle connection is %+v", state)
	}
	useDescriptor(server, func(descriptor int) { dropPackets(t, descriptor) })
	byteCount, err := client.Write([]byte("request"))
	MustSucceed(t, err)
	if state := GetSendState(client); !state.ExpectsAcknowledgement || state.QueueLength != byteCount {
		t.Errorf("the state after the loss of %d bytes is %+v", byteCount, state)
	}
}
