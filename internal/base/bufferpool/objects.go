package bufferpool

const (
	maxFreeObjects = 1024
	// quarantineLength objects wait before each reuse if isPoisoning is set, so that a stale reference finds one that is free.
	quarantineLength = 64
)

// Objects is one goroutine's pool of values of type T. The zero value is empty.
type Objects[T any] struct{ free []*T }

// Allocate returns a new object, or a released one with its content.
func (p *Objects[T]) Allocate() (object *T) {
	switch lastIndex := len(p.free) - 1; {
	case lastIndex < 0 || isPoisoning && lastIndex < quarantineLength:
		return new(T)
	case isPoisoning:
		object, p.free = p.free[0], p.free[1:]
	default:
		object, p.free[lastIndex], p.free = p.free[lastIndex], nil, p.free[:lastIndex]
	}
	return object
}

// Release requires that no other reference to object is used again. In tests, it passes object to poison, which must make such a use fail.
func (p *Objects[T]) Release(object *T, poison func(*T)) {
	if isPoisoning {
		poison(object)
	}
	if len(p.free) < maxFreeObjects {
		p.free = append(p.free, object)
	}
}
