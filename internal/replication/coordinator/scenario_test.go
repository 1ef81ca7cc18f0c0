package coordinator

import (
	"cmp"
	"crypto/md5"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// Slot sets are written as digits.
const (
	allMembers = "0123456789"
	firstSeven = "0123456"
	firstEight = "01234567"
	lastSeven  = "3456789"
)

var testAllocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}

// scenario runs production replicas and coordinators on a network that delivers only what the test names.
type scenario struct {
	t        *testing.T
	group    *cluster.Group
	members  map[cluster.NodeID]*testMember
	random   *rand.Rand
	wallTime time.Time
	// logClock, unless nil, dates the members' logs. Otherwise every reply precedes every write.
	logClock wire.Clock
	// clusterVersion is that of every member. With 0, they offer no format.
	clusterVersion wire.Version
}

type testMember struct {
	store      *memstore.Store
	membership replica.Membership
	replica    *replica.Replica
	runID      cluster.RunID
}

func (m *testMember) restart(store *memstore.Store) {
	store.Crash()
	m.runID++
	m.store, m.replica = store, replica.LoadReplica(store, testAllocation, m.membership)
}

func newScenario(t *testing.T) *scenario {
	s := &scenario{
		t: t, group: &cluster.Group{ID: 1, Epoch: 1}, members: map[cluster.NodeID]*testMember{},
		random: rand.New(rand.NewPCG(1, 2)), wallTime: time.Unix(1e9, 0),
	}
	for slot := range parseSlots(allMembers).All() {
		s.installMember(slot, cluster.NodeID(slot+1))
	}
	return s
}

// recordReplies extends the members' logs, and returns the present time of their clock.
func (s *scenario) recordReplies() (now time.Duration) {
	for _, member := range s.members {
		member.replica.RecordReplies(s.getLogTime)
	}
	return max(s.getLogTime(), 0)
}

func (s *scenario) getLogTime() time.Duration {
	if s.logClock == nil {
		return -time.Minute
	}
	return s.logClock.GetElapsed()
}

// startLogClock dates the members' further replies by the clock of origin.
func (s *scenario) startLogClock(origin *testClient) {
	s.recordReplies()
	s.logClock = origin
}

func parseSlots(digits string) (slots cluster.SlotSet) {
	for _, digit := range digits {
		slots.Add(cluster.Slot(digit - '0'))
	}
	return slots
}

func (s *scenario) installMember(slot cluster.Slot, node cluster.NodeID) {
	s.group.Members[slot] = cluster.Member{Node: node, JoinEpoch: s.group.Epoch}
	s.members[node] = &testMember{membership: replica.Membership{Slot: slot, JoinEpoch: s.group.Epoch}}
	s.members[node].runID = cluster.RunID(s.group.Epoch) << 16
	s.members[node].restart(memstore.New(memstore.SyncManual))
}

func (s *scenario) getMember(slot cluster.Slot) *testMember {
	return s.members[s.group.Members[slot].Node]
}

// replaceMembers gives the slots new nodes. The old ones keep answering clients that have an old map.
func (s *scenario) replaceMembers(slots string) {
	for slot := range parseSlots(slots).All() {
		s.raiseEpoch()
		s.installMember(slot, cluster.NodeID(len(s.members)+1))
	}
}

// wipeMembers restarts the slots' nodes with empty disks, as joining members.
func (s *scenario) wipeMembers(slots string) {
	for slot := range parseSlots(slots).All() {
		s.raiseEpoch()
		s.installMember(slot, s.group.Members[slot].Node)
	}
}

func (s *scenario) raiseEpoch() {
	next := *s.group
	next.Epoch++
	s.group = &next
}

// revertFirstMember makes slot 0 lose all its writes, undetected.
func (s *scenario) revertFirstMember() { s.revertMembers("0") }

func (s *scenario) revertMembers(slots string) {
	for slot := range parseSlots(slots).All() {
		s.getMember(slot).restart(memstore.New(memstore.SyncManual))
	}
}

func (s *scenario) crashMembers(slots string) {
	for slot := range parseSlots(slots).All() {
		s.getMember(slot).restart(s.getMember(slot).store)
	}
}

// copyCommitted is the ballot-free repair of targets from sources.
func (s *scenario) copyCommitted(targets, sources string) {
	for target := range parseSlots(targets).All() {
		for source := range parseSlots(sources).All() {
			replica := s.getMember(target).replica
			page := s.getMember(source).replica.FetchHistory(&wire.FetchHistory{After: replica.GetCommitted().Version})
			require.NoError(s.t, replica.CopyCommitted(page.Batches))
		}
	}
}

// decideWrite writes through a new client that reaches only slots. No Commit is delivered.
func (s *scenario) decideWrite(slots, path, content string) *testClient {
	client := s.newClient()
	write := client.put(path, content)
	client.prepare(slots)
	client.deliver(wire.KindAccept, slots)
	client.certify(slots)
	write.requireApplied()
	return client
}

// startWrite starts a write that all members prepare, and that only receivers accept.
func (s *scenario) startWrite(receivers, path, content string) (*testClient, *testWrite) {
	client := s.newClient()
	write := client.put(path, content)
	client.prepare(allMembers)
	client.deliver(wire.KindAccept, receivers)
	return client, write
}

// completeWrite runs a write to an unrelated path, with its recovery, on slots.
func (s *scenario) completeWrite(slots string) {
	s.t.Helper()
	client := s.newClient()
	write := client.put("unrelated", "content")
	client.run(slots)
	write.requireApplied()
}

// requireContent reads path from slots. The empty content stands for an absent file.
func (s *scenario) requireContent(slots, path, expected string) {
	s.t.Helper()
	client := s.newClient()
	read := client.get(path)
	client.run(slots)
	read.requireContent(expected)
}

// testClient is a coordinator with its own clock, map and undelivered messages. It implements its Environment.
type testClient struct {
	*Coordinator
	scenario *scenario
	group    *cluster.Group
	runIDs   map[cluster.NodeID]cluster.RunID
	now      time.Duration
	timers   []*testTimer
	messages []*testMessage
	health   [cluster.MemberCount]wire.Health
	// transferring members make progress on their calls.
	transferring cluster.SlotSet
	isDenied     bool
	sendsSpares  bool
}

type testMessage struct {
	node    cluster.NodeID
	slot    cluster.Slot
	kind    wire.Kind
	payload []byte
	reply   codec.Value
	done    func(error)
}

func (s *scenario) newClient() *testClient {
	c := &testClient{scenario: s, group: s.group, runIDs: map[cluster.NodeID]cluster.RunID{}}
	for node, member := range s.members {
		c.runIDs[node] = member.runID
	}
	env := &wire.Environment{Transport: c, Clock: c, Directory: c, IDs: cluster.NewIDSource(s.random.Uint64), Random: s.random.Uint64}
	c.Coordinator = NewCoordinator(env, testAllocation, Options{WaitForAllMembers: true})
	return c
}

func (c *testClient) GetGroup(cluster.GroupID) *cluster.Group { return c.group }
func (c *testClient) RequestRefresh()                         {}
func (c *testClient) GetElapsed() time.Duration               { return c.now }
func (c *testClient) HasRepairStalled(cluster.NodeID) bool    { return false }
func (c *testClient) ShouldSendSpares() bool                  { return c.sendsSpares }
func (c *testClient) GetHedgeDelay() time.Duration            { return time.Millisecond }

func (c *testClient) GetRunID(node cluster.NodeID) cluster.RunID { return c.runIDs[node] }

func (c *testClient) GetWallTime() time.Time {
	c.scenario.wallTime = c.scenario.wallTime.Add(time.Millisecond)
	return c.scenario.wallTime
}

func (c *testClient) GetHealth(node cluster.NodeID) wire.Health {
	return c.health[c.scenario.members[node].membership.Slot]
}

func (c *testClient) setHealth(slots string, health wire.Health) {
	for slot := range parseSlots(slots).All() {
		c.health[slot] = health
	}
}

func (c *testClient) GetProgressTime(node cluster.NodeID, _ time.Duration) time.Duration {
	if c.transferring.Has(c.scenario.members[node].membership.Slot) {
		return c.now
	}
	return 0
}

func (c *testClient) GetContactTime(node cluster.NodeID) time.Duration {
	return c.GetProgressTime(node, 0)
}

func (c *testClient) Call(node cluster.NodeID, _ wire.TrafficClass, request wire.Request, reply codec.Value, done func(error)) {
	slot := c.scenario.members[node].membership.Slot
	c.messages = append(c.messages, &testMessage{
		node: node, slot: slot, kind: request.GetKind(), payload: codec.Encode(request), reply: reply, done: done,
	})
}

func (c *testClient) Send(node cluster.NodeID, class wire.TrafficClass, request wire.Request) {
	c.Call(node, class, request, nil, nil)
}

type testTimer struct {
	client   *testClient
	deadline time.Duration
	callback func()
}

func (c *testClient) AfterFunc(delay time.Duration, f func()) wire.Timer {
	timer := &testTimer{client: c, deadline: c.now + delay, callback: f}
	c.timers = append(c.timers, timer)
	return timer
}

func (t *testTimer) Stop() bool { return t.Reset(never - t.client.now) }

func (t *testTimer) Reset(delay time.Duration) bool {
	wasActive := t.deadline != never
	t.deadline = t.client.now + delay
	return wasActive
}

func (c *testClient) advanceClock(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 {
		timer := slices.MinFunc(c.timers, func(a, b *testTimer) int { return cmp.Compare(a.deadline, b.deadline) })
		if timer.deadline > end {
			break
		}
		c.now, timer.deadline = timer.deadline, never
		timer.callback()
	}
	c.now = end
}

// takeMessages removes and returns the undelivered messages to slots, of kind or, if that is 0, of any kind.
func (c *testClient) takeMessages(kind wire.Kind, slots string) (taken []*testMessage) {
	c.messages = slices.DeleteFunc(c.messages, func(m *testMessage) bool {
		matches := (kind == 0 || m.kind == kind) && parseSlots(slots).Has(m.slot)
		if matches {
			taken = append(taken, m)
		}
		return matches
	})
	return taken
}

func (c *testClient) deliver(kind wire.Kind, slots string) {
	for _, message := range c.takeMessages(kind, slots) {
		c.deliverMessage(message)
	}
}

func decodeRequest[T any, P interface {
	*T
	codec.Value
}](t *testing.T, message *testMessage) P {
	request := P(new(T))
	require.NoError(t, codec.Decode(message.payload, request))
	return request
}

func (s *scenario) servePrepare(member *testMember, request *wire.Prepare) *wire.PrepareReply {
	reply := member.replica.Prepare(request)
	reply.RunID, reply.OfferedFormat = member.runID, member.replica.GetOfferedFormat(s.clusterVersion)
	if reply.Promised == request.Ballot {
		reply.Log = member.replica.GetReplyLog(s.recordReplies(), request.LogAge)
	}
	return reply
}

func (c *testClient) deliverMessage(message *testMessage) {
	if c.isDenied && message.done != nil {
		message.done(wire.ErrPermission)
		return
	}
	t, member := c.scenario.t, c.scenario.members[message.node]
	var reply codec.Value
	defer c.scenario.recordReplies()
	switch message.kind {
	case wire.KindPrepare:
		reply = c.scenario.servePrepare(member, decodeRequest[wire.Prepare](t, message))
		member.store.Sync()
	case wire.KindAccept:
		request := decodeRequest[wire.Accept](t, message)
		accepted := member.replica.Accept(request)
		member.replica.RecordDecisionLag(request.Decided, request.DecisionLag, c.scenario.getLogTime)
		if reply = accepted; accepted.Status == wire.StatusPreempted && request.Fallback != nil {
			accepted.Fallback = c.scenario.servePrepare(member, request.Fallback)
		}
		member.store.Sync()
	case wire.KindCertify:
		reply = member.replica.Certify(decodeRequest[wire.Certify](t, message))
		member.store.Sync()
	case wire.KindCommit:
		request := decodeRequest[wire.Commit](t, message)
		member.replica.Commit(request.Decided)
		member.replica.RecordDecisionLag(request.Decided, request.DecisionLag, c.scenario.getLogTime)
		member.replica.RecordAbandonment(request.Abandoned)
		if message.done == nil {
			return
		}
		reply = new(wire.StatusReply)
	case wire.KindRead:
		request := decodeRequest[wire.Read](t, message)
		if request.Decided != nil {
			member.replica.Commit(*request.Decided)
		}
		readReply := member.replica.BeginRead(request)
		_ = member.replica.FinishRead(request, readReply) // The reply then has no fragment.
		if reply = readReply; request.WithLog {
			readReply.Log = new(member.replica.GetReplyLog(c.scenario.recordReplies(), request.LogAge))
		}
	case wire.KindInspect:
		// A scenario copies history itself, so no relay may begin.
		reply = &wire.InspectReply{Status: wire.StatusNotReady}
	case wire.KindFetchFragments:
		fragment, _ := replica.ReadFragment(member.store, testAllocation, decodeRequest[wire.FetchFragments](t, message).Addresses[0])
		reply = &wire.FetchFragmentsReply{Fragments: [][]byte{fragment}}
	default:
		t.Fatalf("unexpected request kind %d", message.kind)
	}
	if field := reflect.ValueOf(reply).Elem().FieldByName("RunID"); field.IsValid() {
		field.SetUint(uint64(member.runID))
	}
	require.NoError(t, codec.Decode(codec.Encode(reply), message.reply))
	message.done(nil)
}

// prepare lets the recovery decide on the replies of exactly slots.
func (c *testClient) prepare(slots string) {
	c.deliver(wire.KindPrepare, slots)
	if slots != allMembers {
		c.advanceClock(longVoteWait)
	}
}

func (c *testClient) certify(slots string) {
	c.advanceClock(maxCertifyDelay)
	c.deliver(wire.KindCertify, slots)
}

// run delivers everything to slots, which also copy committed batches from each other, for longer than any timeout.
func (c *testClient) run(slots string) {
	for end := c.now + stallTimeout + time.Second; c.now < end; c.advanceClock(retryInterval) {
		if len(c.messages) > 0 && slices.ContainsFunc(c.messages, func(m *testMessage) bool { return parseSlots(slots).Has(m.slot) }) {
			wasAccept := slices.ContainsFunc(c.messages, func(m *testMessage) bool {
				return m.kind == wire.KindAccept && parseSlots(slots).Has(m.slot)
			})
			c.deliver(0, slots)
			if wasAccept {
				c.scenario.copyCommitted(slots, slots)
			}
		}
	}
}

type testWrite struct {
	t          *testing.T
	submission *Submission
	isDone     bool
	result     history.Result
	err        error
}

func makePut(path, content string) *Submission {
	change := history.Change{Kind: history.ChangePut, Path: path}
	change.Content = history.Content{Size: int64(len(content)), ETag: history.ETag{MD5: md5.Sum([]byte(content))}}
	return &Submission{Operation: history.Operation{Changes: []history.Change{change}}, Payloads: [][]byte{[]byte(content)}}
}

func makeChange(change history.Change) *Submission {
	return &Submission{Operation: history.Operation{Changes: []history.Change{change}}}
}

func (c *testClient) submit(submission *Submission) *testWrite {
	write := &testWrite{t: c.scenario.t, submission: submission}
	submission.Operation.ID = c.env.IDs.NewID()
	c.Submit(submission, func(result history.Result, err error) {
		require.False(write.t, write.isDone, "done was called twice")
		write.isDone, write.result, write.err = true, result, err
	})
	return write
}

func (c *testClient) put(path, content string) *testWrite { return c.submit(makePut(path, content)) }

// putEmpty writes a batch without inline fragments.
func (c *testClient) putEmpty(path string) {
	c.submit(makeChange(history.Change{Kind: history.ChangePut, Path: path}))
}

func (w *testWrite) requireStatus(expected history.Status) {
	w.t.Helper()
	require.True(w.t, w.isDone, "the write has not returned")
	require.NoError(w.t, w.err)
	require.Equal(w.t, expected, w.result.Status)
}

func (w *testWrite) requireApplied() {
	w.t.Helper()
	w.requireStatus(history.StatusOK)
}

type testRead struct {
	t      *testing.T
	isDone bool
	result *ReadResult
	err    error
}

func (c *testClient) get(path string) *testRead {
	read := &testRead{t: c.scenario.t}
	c.Read(ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: path}, WithData: true}, func(result *ReadResult, err error) {
		read.isDone, read.result, read.err = true, result, err
	})
	return read
}

// askOnly lets a read ask every member, and delivers only to slots.
func (c *testClient) askOnly(slots string) {
	c.advanceClock(10 * time.Millisecond)
	c.deliver(wire.KindRead, slots)
}

func (r *testRead) requireContent(expected string) {
	r.t.Helper()
	require.True(r.t, r.isDone, "the read has not returned")
	require.NoError(r.t, r.err)
	require.Equal(r.t, expected, string(r.result.Data))
}

func makeContent(character string) string { return strings.Repeat(character, 1000) }

// loadTail returns the tentative batches as the member has stored them.
func (m *testMember) loadTail(t *testing.T) (tail []*history.SealedBatch) {
	for version := m.replica.GetCommitted().Version + 1; version <= m.replica.GetHead().Version; version++ {
		record, _ := history.LoadRecord(m.store, testAllocation, version)
		batch, err := history.ParseBatch(record.Encoded)
		require.NoError(t, err)
		tail = append(tail, batch)
	}
	return tail
}
