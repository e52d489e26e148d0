//go:build linux

// Command delayproxy adds a round trip to the peer and client connections of a local cluster, without privileges.
// It listens on each node's addresses, and forwards to the same ports on the node's listen_host.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/edgechase/edgechase/internal/base/config"
)

func main() {
	configPath := flag.String("config", "cluster.yaml", "path of the cluster's configuration")
	roundTrip := flag.Duration("round-trip", 2*time.Millisecond, "added delay, summed over both directions")
	flag.Parse()
	cluster, err := config.Load(*configPath)
	if err != nil {
		log.Fatal(err)
	}
	for _, node := range cluster.Nodes {
		for _, address := range []string{node.PeerAddress, node.ClientAddress} {
			if node.GetListenAddress(address) == address {
				log.Fatalf("node %d binds %s itself; it needs a different listen_host", node.ID, address)
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				log.Fatal(err)
			}
			go func() { log.Fatal(serveListener(listener, node.GetListenAddress(address), *roundTrip/2)) }()
		}
	}
	select {}
}

func serveListener(listener net.Listener, targetAddress string, delay time.Duration) error {
	for {
		source, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("accept a connection for %s: %w", targetAddress, err)
		}
		target, err := net.Dial("tcp", targetAddress)
		if err != nil {
			_ = source.Close()
			continue
		}
		go forwardBytes(source, target, delay)
		go forwardBytes(target, source, delay)
	}
}

type chunk struct {
	data    []byte
	dueTime time.Time
}

// forwardBytes keeps reading during the delay, so that the delay does not limit the bandwidth.
func forwardBytes(source, target net.Conn, delay time.Duration) {
	chunks := make(chan chunk, 1024)
	defer close(chunks)
	go writeChunks(target, chunks)
	for buffer := make([]byte, 256<<10); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
	}
}

// writeChunks waits on a timerfd. time.Sleep rounds up to a millisecond in an idle process, and nanosleep occupies a thread.
func writeChunks(target net.Conn, chunks <-chan chunk) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	if err != nil {
		log.Fatalf("create a timerfd: %v", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	defer target.Close()
	var expirationCount [8]byte
	for next := range chunks {
		remaining := time.Until(next.dueTime)
		if remaining > 0 && unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil) == nil {
			_, _ = timer.Read(expirationCount[:])
		}
		_, _ = target.Write(next.data) // After a failure, the read of the other direction ends the connection.
	}
}
