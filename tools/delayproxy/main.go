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
	"syscall"
	"time"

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

func writeChunks(target net.Conn, chunks <-chan chunk) {
	defer target.Close()
	for next := range chunks {
		// time.Sleep rounds up to a millisecond in an idle process.
		for remaining := time.Until(next.dueTime); remaining > 0; remaining = time.Until(next.dueTime) {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(remaining))), nil)
		}
		_, _ = target.Write(next.data) // After a failure, the read of the other direction ends the connection.
	}
}
