package wire

import "time"

// MaxIDLead is how far the Timestamp in a client's transaction ID may be ahead of the clock of a shard that records it.
// A shard reads the disk for every ID below the highest that it has archived.
const MaxIDLead = time.Minute
