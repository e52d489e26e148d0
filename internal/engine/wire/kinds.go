package wire

import "fmt"

// Kind identifies a message type. Its range selects the receiver.
type Kind uint8

// The first kind for each receiver. Packages health, balancer and replication define the kinds of their ranges.
const (
	firstShardKind       Kind = 1
	FirstCoordinatorKind      = firstShardKind + maxFeatureCount*kindsPerFeature
	FirstRouterKind           = FirstCoordinatorKind + maxFeatureCount*kindsPerFeature
	FirstHealthKind      Kind = 184
	FirstBalancerKind    Kind = 196
	FirstReplicationKind Kind = 200
	// HeartbeatKind is that of Raft heartbeats and their responses, which a node may repeat for a late event loop.
	HeartbeatKind Kind = 254
	// UrgentReplicationKind is the only urgent kind of package replication.
	UrgentReplicationKind Kind = 255
)

const (
	maxFeatureCount = 12
	kindsPerFeature = 7
)

// The offset of each feature's kinds, from firstShardKind and from FirstCoordinatorKind. The feature's file declares them.
const (
	lockKinds Kind = iota * kindsPerFeature
	detectionKinds
	commitKinds
	livenessKinds
	claimKinds
	intentKinds
	snapshotKinds
	admissionKinds
	routingKinds
	promiseKinds
)

// IsBalancer reports whether package balancer defines the messages of this kind.
func (k Kind) IsBalancer() bool { return k >= FirstBalancerKind && k < FirstReplicationKind }

// IsHealth reports whether package health or balancer defines the messages of this kind. They are no part of a node's work.
func (k Kind) IsHealth() bool { return k >= FirstHealthKind && k < FirstReplicationKind }

// KindCount is the size of a table that is indexed by Kind.
const KindCount = 256

// MessagePointer is a Message whose underlying type is T.
type MessagePointer[T any] interface {
	*T
	Message
}

var constructors [KindCount]func() Message

func registerMessage[T any, M MessagePointer[T]]() {
	kind := M(new(T)).Kind()
	if constructors[kind] != nil {
		panic(fmt.Sprintf("%T and %T both have kind %d", constructors[kind](), new(T), kind))
	}
	constructors[kind] = func() Message { return M(new(T)) }
}

// NewMessage returns an empty message of kind, or nil if this package defines none.
func NewMessage(kind Kind) Message {
	if constructors[kind] == nil {
		return nil
	}
	return constructors[kind]()
}
