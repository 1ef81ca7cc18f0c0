package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// echoSize is that of one member's share of a median file, with its metadata.
const echoSize = 900

// The series of echoes, which are the network's limit for an operation.
const (
	EchoOpen     = "echo_6_of_8"
	EchoSave     = "echo_7_of_10"
	EchoStep     = "echo_1_of_1"
	EchoHomeSave = "echo_1_then_7_of_10"
)

// echoRound ends with quorum replies of width servers.
type echoRound struct{ quorum, width int }

var echoShapes = []struct {
	name   string
	rounds []echoRound
}{
	{EchoOpen, []echoRound{{6, 8}}},
	{EchoSave, []echoRound{{7, 10}}},
	{EchoStep, []echoRound{{1, 1}}},
	{EchoHomeSave, []echoRound{{1, 1}, {7, 10}}},
}

// ServeEchoes returns the bytes of each connection to their sender, until listener is closed.
func ServeEchoes(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			// Hiding the TCP connection's own methods avoids splice(2), which takes two more descriptors.
			plain := struct{ io.ReadWriter }{connection}
			_, _ = io.CopyBuffer(plain, plain, make([]byte, 4*echoSize)) // any error ends only this connection
		}()
	}
}

// echoConnection has a server that answers in order.
type echoConnection struct {
	net.Conn
	// writeMutex keeps pending in the order of the messages.
	writeMutex sync.Mutex
	pending    chan chan<- struct{}
}

// maxPendingEchoes keeps the unanswered messages of a connection within its socket buffers.
const maxPendingEchoes = 64

// echoProber has at least cluster.MemberCount connections, spread evenly over the servers.
type echoProber []*echoConnection

// dialEchoServers waits for each server until ctx ends.
func dialEchoServers(ctx context.Context, addresses []string) (prober echoProber, err error) {
	for len(addresses) > 0 && len(prober) < cluster.MemberCount {
		for _, address := range addresses {
			var connection net.Conn
			err := retryUntilDone(ctx, func() (err error) {
				connection, err = new(net.Dialer).DialContext(ctx, "tcp", address)
				return err
			})
			if err != nil {
				prober.close()
				return nil, fmt.Errorf("connect to echo server %s: %w", address, err)
			}
			added := &echoConnection{Conn: connection, pending: make(chan chan<- struct{}, maxPendingEchoes)}
			prober = append(prober, added)
			go added.receiveReplies()
		}
	}
	return prober, nil
}

func (c *echoConnection) receiveReplies() {
	defer c.Close()
	for reply := make([]byte, echoSize); ; {
		if _, err := io.ReadFull(c, reply); err != nil {
			return
		}
		select {
		case replies := <-c.pending:
			replies <- struct{}{}
		default:
			return // the server is no echo server
		}
	}
}

var echoMessage = make([]byte, echoSize)

// sendEcho sends nothing to a server that has failed or is far behind, which then gives no reply.
func (c *echoConnection) sendEcho(replies chan<- struct{}) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	select {
	case c.pending <- replies:
		_, _ = c.Write(echoMessage)
	default:
	}
}

// performRounds draws the servers of each round.
func (p echoProber) performRounds(ctx context.Context, rounds []echoRound) error {
	for _, round := range rounds {
		replies := make(chan struct{}, round.width)
		for _, index := range rand.Perm(len(p))[:round.width] {
			p[index].sendEcho(replies)
		}
		for range round.quorum {
			select {
			case <-replies:
			case <-ctx.Done():
				return errors.New("too few echo servers answered")
			}
		}
	}
	return nil
}

func (p echoProber) close() {
	for _, connection := range p {
		connection.Close()
	}
}
