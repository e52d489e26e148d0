package wire

import "github.com/edgechase/edgechase/internal/base/codec"

// LateLoopNotice says that an event loop of the sender cannot answer now, although its process runs.
type LateLoopNotice struct{}

// Kind implements Message.
func (*LateLoopNotice) Kind() Kind { return KindLateLoopNotice }

// Code implements codec.Value.
func (*LateLoopNotice) Code(*codec.Codec) {}
