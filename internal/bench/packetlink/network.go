package packetlink

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Network links the namespace of this process, in which the clients run, to a namespace for each server.
type Network struct {
	config                     Config
	uploadQueue, downloadQueue *queue // of the last host
	hosts                      []*Host

	files      []*os.File
	forwarders []*forwarder
	goroutines sync.WaitGroup
	isClosed   atomic.Bool
}

// Statistics count the packets of all links, in both directions.
type Statistics struct {
	PacketCount, LossCount, OverflowCount int
	// LateCount counts the packets that the forwarder delivered more than maxLateness after their time.
	LateCount int
	CPUTime   time.Duration
}

const maxLateness = 5 * time.Millisecond

func (s Statistics) String() string {
	return fmt.Sprintf("link packets=%d lost=%d overflowed=%d late=%d forwarder_cpu=%.1f",
		s.PacketCount, s.LossCount, s.OverflowCount, s.LateCount, s.CPUTime.Seconds())
}

// Host is the namespace of one server.
type Host struct {
	// Address is the IP address at which the clients reach it.
	Address string
	// IsSilent makes the link discard the packets of both directions.
	IsSilent atomic.Bool

	calls chan func()
}

// NewNetwork returns a network without hosts. The process must have called Options.IsolateProcess.
func NewNetwork(config Config) *Network { return &Network{config: config} }

// AddHost creates a namespace and its link. Calls must not be concurrent.
func (n *Network) AddHost() (*Host, error) {
	clientAddress := fmt.Sprintf("10.0.%d.1", len(n.hosts))
	host := &Host{Address: fmt.Sprintf("10.0.%d.2", len(n.hosts)), calls: make(chan func())}
	deviceName := fmt.Sprint("link", len(n.hosts))
	n.hosts = append(n.hosts, host)
	go func() {
		runtime.LockOSThread() // The thread has the namespace, and ends with the goroutine.
		for call := range host.calls {
			call()
		}
	}()

	var serverFiles []*os.File
	err := host.RunInNamespace(func() (err error) {
		if err = enterNewNamespace(); err == nil {
			serverFiles, err = n.createDevice(deviceName, host.Address, clientAddress)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	clientFiles, err := n.createDevice(deviceName, clientAddress, host.Address)
	if err != nil {
		return nil, err
	}

	if n.uploadQueue == nil || !n.config.IsRateShared {
		n.uploadQueue, n.downloadQueue = &queue{config: n.config}, &queue{config: n.config}
	}
	for index, clientFile := range clientFiles {
		serverFile := serverFiles[index]
		n.startForwarder(&forwarder{host: host, source: clientFile, destination: serverFile, queue: n.uploadQueue})
		n.startForwarder(&forwarder{host: host, source: serverFile, destination: clientFile, queue: n.downloadQueue})
	}
	return host, nil
}

// RunInNamespace calls run. The sockets and processes that its goroutine creates belong to h.
func (h *Host) RunInNamespace(run func() error) error {
	result := make(chan error)
	h.calls <- func() { result <- run() }
	return <-result
}

// createDevice creates one end of a link, in the namespace of the calling thread. It returns a file for each forwarder.
func (n *Network) createDevice(name, localAddress, peerAddress string) ([]*os.File, error) {
	// All clients have one address, and would otherwise inherit each other's TCP estimates.
	if err := os.WriteFile("/proc/sys/net/ipv4/tcp_no_metrics_save", []byte("1"), 0); err != nil {
		return nil, err
	}
	var files []*os.File
	for range forwarderCount {
		file, err := openTUNQueue(name)
		if err != nil {
			return nil, fmt.Errorf("create a TUN device: %w", err)
		}
		files, n.files = append(files, file), append(n.files, file)
	}
	addRoute := []string{"route", "add", peerAddress, "dev", name}
	if n.config.CongestionControl != "" {
		addRoute = append(addRoute, "congctl", n.config.CongestionControl)
	}
	for _, args := range [][]string{
		{"link", "set", "lo", "up"},
		{"address", "add", localAddress, "dev", name},
		{"link", "set", "dev", name, "mtu", fmt.Sprint(n.config.MTU), "txqueuelen", "30000", "up"},
		addRoute,
	} {
		if output, err := exec.Command("ip", args...).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("ip %s: %w: %s", strings.Join(args, " "), err, output)
		}
	}
	return files, nil
}

func (n *Network) startForwarder(f *forwarder) {
	n.forwarders = append(n.forwarders, f)
	n.goroutines.Go(func() { f.forwardPackets(&n.isClosed) })
}

// Close deletes the links, and returns their statistics. A namespace ends with its last process.
func (n *Network) Close() (total Statistics) {
	n.isClosed.Store(true)
	n.goroutines.Wait()
	for _, host := range n.hosts {
		close(host.calls)
	}
	for _, file := range n.files {
		file.Close()
	}
	for _, f := range n.forwarders {
		total.PacketCount += f.PacketCount
		total.LossCount += f.LossCount
		total.OverflowCount += f.OverflowCount
		total.LateCount += f.LateCount
		total.CPUTime += f.CPUTime
	}
	return total
}
