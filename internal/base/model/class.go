package model

// Class identifies a kind of transaction for flow control: it is a hash of the name that the client gave.
// Each class has its own admission limiter and commit queue.
type Class uint16

// NoClass is the class of everything without one.
const NoClass Class = 0
