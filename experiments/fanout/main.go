// Command fanout measures a network's floor for a quorum request: plain TCP
// echoes of 900 bytes to several servers at once, in an open loop.
//
//	fanout -listen :7900
//	fanout -servers a:7900,b:7900,... -rate 1000 -width 6 -quorum 6
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const messageSize = 900

type request struct {
	sentAt    time.Time
	remaining atomic.Int32
}

// server answers in order, so pending holds the requests of the replies to come.
type server struct {
	connection net.Conn
	pending    chan *request
}

func main() {
	listen := flag.String("listen", "", "serve echoes on this address")
	addresses := flag.String("servers", "", "comma-separated addresses of echo servers")
	rate := flag.Float64("rate", 100, "requests per second")
	width := flag.Int("width", 1, "servers that each request is sent to")
	quorum := flag.Int("quorum", 1, "replies that complete a request")
	duration := flag.Duration("duration", 5*time.Second, "length of the measurement")
	flag.Parse()
	if *listen != "" {
		log.Fatal(serveEchoes(*listen))
	}
	count := int(*rate * duration.Seconds())
	completed := make(chan time.Duration, count)
	var servers []server
	for address := range strings.SplitSeq(*addresses, ",") {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			log.Fatal(err)
		}
		s := server{connection, make(chan *request, count)}
		servers = append(servers, s)
		go s.receiveReplies(completed)
	}
	message, due := make([]byte, messageSize), time.Now()
	for range count {
		due = due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		r := &request{sentAt: time.Now()}
		r.remaining.Store(int32(*quorum))
		for _, index := range rand.Perm(len(servers))[:*width] {
			servers[index].pending <- r
			if _, err := servers[index].connection.Write(message); err != nil {
				log.Fatal(err)
			}
		}
	}
	latencies := make([]time.Duration, count)
	for i := range latencies {
		latencies[i] = (<-completed).Round(10 * time.Microsecond)
	}
	slices.Sort(latencies)
	fmt.Printf("%v/s, %d of %d: p50 %v, p99 %v, p99.9 %v\n",
		*rate, *quorum, *width, latencies[count/2], latencies[count*99/100], latencies[count*999/1000])
}

func (s server) receiveReplies(completed chan<- time.Duration) {
	reply := make([]byte, messageSize)
	for {
		if _, err := io.ReadFull(s.connection, reply); err != nil {
			log.Fatal(err)
		}
		if r := <-s.pending; r.remaining.Add(-1) == 0 {
			completed <- time.Since(r.sentAt)
		}
	}
}

func serveEchoes(address string) error {
	listener, err := net.Listen("tcp", address)
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection) // Any error ends only this client.
			}()
		}
	}
	return err
}
