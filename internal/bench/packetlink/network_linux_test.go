package packetlink

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

// mustStartSink moves the test to a new namespace. It returns a host on which a server discards its input.
func mustStartSink(t testing.TB, network *Network) (host *Host, address string) {
	t.Helper()
	runtime.LockOSThread()
	if err := enterNewNamespace(); err != nil {
		t.Skip(err)
	}
	host, err := network.AddHost()
	if err != nil {
		t.Fatal(err)
	}
	var listener net.Listener
	err = host.RunInNamespace(func() (err error) {
		listener, err = net.Listen("tcp", host.Address+":0")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = io.Copy(io.Discard, connection) // The client reports any failure.
			connection.Close()
		}
	}()
	return host, listener.Addr().String()
}

// mustUpload returns the time to connect, and the time until the server has received byteCount bytes.
func mustUpload(t testing.TB, address string, byteCount int) (connectTime, uploadTime time.Duration) {
	t.Helper()
	start := time.Now()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	connectTime = time.Since(start)
	_, writeErr := connection.Write(make([]byte, byteCount))
	closeErr := connection.(*net.TCPConn).CloseWrite()
	_, readErr := io.ReadAll(connection)
	if err := errors.Join(writeErr, closeErr, readErr); err != nil {
		t.Fatal(err)
	}
	return connectTime, time.Since(start) - connectTime
}

// A busy machine only adds time, so this checks lower bounds. BenchmarkUpload shows how close they are.
func TestLinkDelaysLimitsAndLosesPackets(t *testing.T) {
	config := Config{
		RoundTripTime: 10 * time.Millisecond, MegabitsPerSecond: 8, MaxQueueDelay: time.Second, LossRate: 0.02, MTU: 1000,
	}
	network := NewNetwork(config)
	host, address := mustStartSink(t, network)
	connectTime, uploadTime := mustUpload(t, address, 1_000_000)
	if connectTime < config.RoundTripTime || uploadTime < time.Second {
		t.Errorf("connectTime = %v, uploadTime = %v; expected at least 10ms and 1s", connectTime, uploadTime)
	}
	host.IsSilent.Store(true)
	if _, err := net.DialTimeout("tcp", address, 100*time.Millisecond); !os.IsTimeout(err) {
		t.Errorf("connecting to a silent host returned %v; expected a timeout", err)
	}
	if total := network.Close(); total.PacketCount < 1000 || total.LossCount < 5 || total.LossCount > total.PacketCount/10 {
		t.Errorf("%v; expected over 1,000 packets, and 2%% of them lost", total)
	}
}

func BenchmarkUpload(b *testing.B) {
	const byteCount = 200_000_000
	for name, config := range presets {
		b.Run(name, func(b *testing.B) {
			config.MegabitsPerSecond /= 5 // One connection's send buffer cannot fill the whole link.
			network := NewNetwork(config)
			_, address := mustStartSink(b, network)
			for b.Loop() {
				connectTime, uploadTime := mustUpload(b, address, byteCount)
				b.ReportMetric(connectTime.Seconds()*1000, "ms/round-trip")
				b.ReportMetric(8*byteCount/1e6/uploadTime.Seconds()/config.MegabitsPerSecond, "link-fraction")
			}
			b.Log(network.Close())
		})
	}
}
