package packetfault

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// mustSend opens a connection to listener, and sends byteCount bytes through it.
func mustSend(t *testing.T, listener net.Listener, byteCount int) (client, server net.Conn) {
	t.Helper()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	if server, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	if err := transferBytes(client, server, byteCount, time.Minute); err != nil {
		t.Fatal(err)
	}
	return client, server
}

func transferBytes(sender, receiver net.Conn, byteCount int, timeout time.Duration) error {
	_, writeErr := sender.Write(make([]byte, byteCount))
	deadlineErr := receiver.SetReadDeadline(time.Now().Add(timeout))
	_, readErr := io.ReadFull(receiver, make([]byte, byteCount))
	return errors.Join(writeErr, deadlineErr, readErr)
}

func TestFaultAffectsOnlyTheBusiestConnection(t *testing.T) {
	firewall, err := NewFirewall()
	if err != nil {
		t.Skip(err)
	}
	defer firewall.Close()
	for expectedErr, injectFault := range map[error]func(Connection) error{
		syscall.ECONNRESET: firewall.ResetConnection, os.ErrDeadlineExceeded: firewall.DropPackets,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		idleClient, idleServer := mustSend(t, listener, 2000)
		earlier, earlierErr := ReadSentBytes(os.Getpid())
		busyClient, busyServer := mustSend(t, listener, 1000)
		sent, sentErr := ReadSentBytes(os.Getpid())
		address, addressErr := ResolveServer("sftp://" + listener.Addr().String())
		connections := sent.ListByActivity(address, earlier)
		if err := errors.Join(earlierErr, sentErr, addressErr); err != nil || len(connections) != 2 {
			t.Fatalf("connections = %v, error = %v; expected 2 connections", connections, err)
		}
		if err := injectFault(connections[0]); err != nil {
			t.Fatal(err)
		}
		receiver := busyServer
		if errors.Is(expectedErr, syscall.ECONNRESET) {
			receiver = busyClient
		}
		if err := transferBytes(busyClient, receiver, 1, time.Second); !errors.Is(err, expectedErr) {
			t.Errorf("busiest connection: error = %v; expected %v", err, expectedErr)
		}
		if err := errors.Join(transferBytes(idleClient, idleServer, 1, time.Minute), firewall.RemoveFaults()); err != nil {
			t.Errorf("idle connection: %v", err)
		}
	}
}
