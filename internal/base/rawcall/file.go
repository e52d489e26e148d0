package rawcall

// File is an open file of the operating system.
type File interface {
	Fd() uintptr
	SyncData() error
}
