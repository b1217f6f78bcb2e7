package bench

import (
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"
)

func TestMachineUsageSumsCountersAcrossAReboot(t *testing.T) {
	newReading := func(seconds int64, counter, connectionCount float64) machineReading {
		return machineReading{
			Time: time.Unix(seconds, 0), CoreCount: 2, CPUSeconds: counter, StealSeconds: counter / 2, AcceptCount: counter, OverflowCount: 2 * counter,
			Interfaces: map[string][4]float64{"eth0": {counter * 1e6, 0, counter * 2e6, 0}},
			DiskWrites: map[string]float64{"sda": 10 * counter, "idle": 1}, ConnectionCount: connectionCount, MemoryBytes: connectionCount * (1 << 30),
		}
	}
	log := MachineLog{newReading(10, 100, 1), newReading(20, 104, 7), newReading(25, 1, 0), newReading(30, 7, 2)}
	usage, isCovered := log.GetUsage(time.Unix(11, 0), time.Unix(40, 0))
	const expected = "busy=25% io_wait=0% steal=12% in_mbit=4 out_mbit=8 packets_in=0 packets_out=0 " +
		"accepts=10 overflows=20 retransmits=0 max_connections=7 max_memory_gib=7.0 disk_writes=sda:100"
	if isCovered || usage.String() != expected || usage.FormatDiskWrites(40) != "sda:2.5" {
		t.Errorf("usage = %q, isCovered = %t, writes per push = %s; expected %q, false and sda:2.5", usage, isCovered, usage.FormatDiskWrites(40), expected)
	}
	if usage, _ := log.GetUsage(time.Unix(31, 0), time.Unix(40, 0)); !usage.IsEmpty() {
		t.Errorf("usage after the last reading = %v; expected none", usage)
	}
}

func TestMachineReadingCountsTheConnectionsOfOnePort(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the machine log requires Linux")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	// /proc/net/tcp is no snapshot: it may omit or repeat a socket while other processes open theirs.
	var reading machineReading
	err = WaitUntil(t.Context(), time.Minute, func() (err error) {
		if reading, err = readMachine(listener.Addr().(*net.TCPAddr).AddrPort().Port()); err == nil && reading.ConnectionCount != 1 {
			err = fmt.Errorf("%g connections; expected 1", reading.ConnectionCount)
		}
		return err
	})
	if err != nil || reading.MemoryBytes <= 0 {
		t.Errorf("error = %v, memory = %g bytes; expected no error and some memory", err, reading.MemoryBytes)
	}
}
