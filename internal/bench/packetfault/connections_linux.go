package packetfault

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ReadSentBytes returns the TCP connections of the processes with processIDs. It omits processes and
// sockets that end meanwhile.
func ReadSentBytes(processIDs ...int) (SentBytes, error) {
	sent := SentBytes{}
	for _, processID := range processIDs {
		if err := sent.addProcess(processID); errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
			return nil, fmt.Errorf("read the sockets of process %d: %w", processID, err)
		}
	}
	return sent, nil
}

func (s SentBytes) addProcess(processID int) error {
	process, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	directory := fmt.Sprintf("/proc/%d/fd/", processID)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if target, _ := os.Readlink(directory + entry.Name()); strings.HasPrefix(target, "socket:") {
			descriptor, _ := strconv.Atoi(entry.Name())
			err = errors.Join(err, s.addSocket(process, descriptor))
		}
	}
	return err
}

// addSocket fails unless descriptor of process is a connected TCP socket.
func (s SentBytes) addSocket(process, descriptor int) error {
	socket, err := unix.PidfdGetfd(process, descriptor, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	info, infoErr := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	local, localErr := unix.Getsockname(socket)
	remote, remoteErr := unix.Getpeername(socket)
	if err := errors.Join(infoErr, localErr, remoteErr); err != nil {
		return err
	}
	s[Connection{convertAddress(local), convertAddress(remote)}] = info.Bytes_sent
	return nil
}

func convertAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}
