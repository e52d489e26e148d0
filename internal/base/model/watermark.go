package model

// Watermark is the position of a committed entry in one history of a shard.
type Watermark struct {
	Shard   ShardID `json:"shard"`
	History uint64  `json:"history"`
	Term    uint64  `json:"term"`
	Index   uint64  `json:"index"`
}
