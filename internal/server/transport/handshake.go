package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/edgechase/edgechase/internal/base/model"
	"github.com/edgechase/edgechase/internal/base/pki"
)

const handshakeTimeout = 5 * time.Second

// errRedundantDial ends a handshake because the link works again without it.
var errRedundantDial = errors.New("link has a working connection")

func (t *Transport) acceptConnections(listener net.Listener) {
	for t.lifetime.Err() == nil {
		accepted, err := listener.Accept()
		if err == nil {
			t.goroutines.Go(func() { t.runSocket(accepted, t.serveAcceptedSocket) })
		} else if t.lifetime.Err() == nil {
			t.options.Logger.Warn("cannot accept peer connection", "error", err)
			time.Sleep(tickInterval)
		}
	}
}

// runSocket calls serve, which returns the handshake's error, and closes tcp.
func (t *Transport) runSocket(tcp net.Conn, serve func(*socket) error) {
	opened := newSocket(t.lifetime, tcp)
	_ = opened.SetDeadline(time.Now().Add(handshakeTimeout))
	err := serve(opened)
	_ = opened.Close()
	if isRefusal(err) {
		t.counters.refusedHandshakes.Add(1)
		t.options.Logger.Warn("peer handshake refused", "address", tcp.RemoteAddr().String(), "error", err)
	}
}

// isRefusal distinguishes a mismatch or a bad certificate from a network failure.
func isRefusal(err error) bool {
	for _, benign := range []error{nil, errRedundantDial, io.EOF, net.ErrClosed, os.ErrDeadlineExceeded} {
		if errors.Is(err, benign) {
			return false
		}
	}
	return !errors.As(err, new(syscall.Errno))
}

func (t *Transport) serveAcceptedSocket(accepted *socket) error {
	candidate := &connection{socket: accepted, stream: accepted}
	if _, err := accepted.Write(makeGreeting(t.options.TLS != nil)); err != nil {
		return err
	}
	if t.options.TLS != nil {
		candidate.stream = tls.Server(accepted, pki.Refresh(t.options.TLS))
	}
	remote, err := readHello(candidate.stream)
	if err != nil {
		return err
	}
	local := t.makeHello(remote.From, remote.Lane)
	if err := t.identifyPeer(candidate, local, remote); err != nil {
		local.Incarnation = 0
		_ = writeHello(candidate.stream, local) // lets the dialer log the mismatch too
		return err
	}
	sendTime := time.Now()
	if err := writeHello(candidate.stream, local); err != nil {
		return err
	}
	var confirmation [1]byte
	if _, err := io.ReadFull(candidate.stream, confirmation[:]); err != nil {
		return err
	}
	candidate.health.setRoundTrip(time.Since(sendTime))
	t.serveConnection(candidate)
	return nil
}

// runDialerHandshake returns errRedundantDial as soon as isNeeded returns false.
func (t *Transport) runDialerHandshake(l *link, candidate *connection, isNeeded func() bool) error {
	if err := readGreeting(candidate.socket, t.options.TLS != nil); err != nil {
		return err
	}
	// A peer that resumes after a pause is spared the TLS handshakes of the dials that accumulated.
	if !isNeeded() {
		return errRedundantDial
	}
	if t.options.TLS != nil {
		candidate.stream = tls.Client(candidate.socket, pki.Refresh(t.options.TLS))
	}
	local, sendTime := t.makeHello(l.peer, l.lane), time.Now()
	if err := writeHello(candidate.stream, local); err != nil {
		return err
	}
	remote, err := readHello(candidate.stream)
	if err != nil {
		return err
	}
	if err := t.identifyPeer(candidate, local, remote); err != nil {
		return err
	}
	if !isNeeded() {
		return errRedundantDial
	}
	candidate.health.setRoundTrip(time.Since(sendTime))
	_, err = candidate.stream.Write([]byte{1})
	return err
}

// identifyPeer checks remote against local and the peer's certificate, completes candidate, and adopts the peer's cluster version.
func (t *Transport) identifyPeer(candidate *connection, local, remote hello) error {
	if err := checkHello(local, remote); err != nil {
		return err
	}
	candidate.peer, candidate.lane = remote.From, remote.Lane
	candidate.peerIncarnation, candidate.generation = remote.Incarnation, remote.Generation
	if local.From < remote.From {
		candidate.generation = local.Generation
	}
	candidate.peerVersion = remote.Version.Highest
	if err := checkCertificate(candidate.stream, remote.From); err != nil {
		return err
	}
	return t.options.Version.Raise(remote.Version.Progress)
}

func checkCertificate(stream net.Conn, peer model.NodeID) error {
	secured, usesTLS := stream.(*tls.Conn)
	if !usesTLS {
		return nil
	}
	certified, err := pki.GetPeerNodeID(secured.ConnectionState())
	if err == nil && certified != peer {
		return fmt.Errorf("peer claims to be node %d but has the certificate of node %d", peer, certified)
	}
	return err
}
