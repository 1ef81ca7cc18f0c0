package wire

import (
	"fmt"
	"reflect"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// Request is a message to a node or a gateway.
type Request interface {
	codec.Value
	GetKind() Kind
}

// AllocationRequest is a request of ServiceReplica. Its sender needs a grant for the allocation.
type AllocationRequest interface {
	Request
	GetAllocation() cluster.AllocationID
}

// Service is the part of a process that serves a request.
type Service uint8

// The services. A node has all of them, and a gateway has only ServiceHome.
const (
	ServiceNone Service = iota // of an unknown kind
	ServiceReplica
	ServiceCatalog
	ServiceRepair
	ServiceHandover
	ServiceCollection
	ServiceHome
	ServiceMap
)

// Access says who may send a request.
type Access uint8

const (
	// AccessRead needs a grant for the request's allocation.
	AccessRead Access = iota
	// AccessWrite needs a write grant, which includes AccessRead.
	AccessWrite
	// AccessNode admits only the cluster's nodes.
	AccessNode
	// AccessAny admits every authenticated peer.
	AccessAny
	// AccessGateway admits only the cluster's gateways, and only a gateway serves it.
	AccessGateway
)

// LatencyCategory groups the foreground calls whose latencies are comparable.
type LatencyCategory uint8

// The categories.
const (
	CategoryRead       LatencyCategory = iota
	CategoryWrite                      // the reply waits for a sync
	CategoryForward                    // the reply waits for a quorum write
	CategoryPing                       // the transport's own calls
	CategoryUnmeasured                 // of variable size, or delayed by the server on purpose
)

// Message describes one Kind.
type Message struct {
	// Name is the label of the kind in metrics.
	Name       string
	Service    Service
	Access     Access
	category   LatencyCategory
	NewRequest func() Request
	// NewReply returns a StatusReply for a request that is sent without a call.
	NewReply func() codec.Value
}

func describe[RequestType, ReplyType any, RequestPointer interface {
	*RequestType
	Request
}, ReplyPointer interface {
	*ReplyType
	codec.Value
}](name string, service Service, access Access, category LatencyCategory) Message {
	return Message{
		Name: name, Service: service, Access: access, category: category,
		NewRequest: func() Request { return RequestPointer(new(RequestType)) },
		NewReply:   func() codec.Value { return ReplyPointer(new(ReplyType)) },
	}
}

// GetMessage returns the row of kind, which the caller must not modify.
func GetMessage(kind Kind) *Message { return &messages[kind] }

// ListKinds returns all known kinds in ascending order.
func ListKinds() (kinds []Kind) {
	for kind := range messages {
		if messages[kind].Service != ServiceNone {
			kinds = append(kinds, Kind(kind))
		}
	}
	return kinds
}

// MakeRefusal returns the reply that has only status. It requires a reply with a Status, as ServiceReplica has.
func (m *Message) MakeRefusal(status Status) codec.Value {
	reply := m.NewReply()
	reflect.ValueOf(reply).Elem().FieldByName("Status").SetUint(uint64(status))
	return reply
}

// DecodeRequest returns the request that arrived on a connection of version, or nil and codec.ErrMalformed.
func DecodeRequest(kind Kind, payload []byte, version Version) (Request, error) {
	if messages[kind].Service == ServiceNone {
		return nil, fmt.Errorf("%w: unknown request kind %d", codec.ErrMalformed, kind)
	}
	request := messages[kind].NewRequest()
	if err := codec.DecodeVersion(payload, request, version); err != nil {
		return nil, err
	}
	if write, isWrite := request.(*WriteRequest); isWrite {
		if err := write.validate(); err != nil {
			return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
		}
	}
	return request, nil
}

// GetLatencyCategory returns the category of a call of request in class.
func GetLatencyCategory(class TrafficClass, request Request) LatencyCategory {
	read, isRead := request.(*Read)
	isDelayed := isRead && read.MinVersion != 0
	message := GetMessage(request.GetKind())
	if class != ClassForeground || isDelayed || message.Service == ServiceNone {
		return CategoryUnmeasured
	}
	return message.category
}

// IsReadAhead reports whether request reads a later stripe of a blob. Such requests should reach the node's disk in order.
func IsReadAhead(request Request) bool {
	fetch, isFetch := request.(*FetchFragments)
	return isFetch && len(fetch.Addresses) > 0 && fetch.Addresses[0].Stripe > 0
}
