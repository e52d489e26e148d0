// Package prefetch asks the processor to load memory before it is used. It changes no result.
//
// An event loop visits each of its shards every few milliseconds, so their state is seldom cached. Code that
// follows pointers waits for one miss at a time, while prefetched misses overlap. See journal/cpu-per-commit.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

// maxSliceBytes bounds LoadSlice. The processor continues a longer sequential read by itself.
const maxSliceBytes = 1 << 10

// Region is a range of memory. It keeps that memory from being collected.
type Region struct {
	start     unsafe.Pointer
	sizeBytes uintptr
}

// MakeRegion returns the memory of *object.
func MakeRegion[T any](object *T) Region {
	return Region{unsafe.Pointer(object), unsafe.Sizeof(*object)}
}

// MakeDynamicRegion is MakeRegion for a pointer whose type cannot be named, or for the header of a map. Other values have no region.
func MakeDynamicRegion(value reflect.Value) Region {
	switch value.Kind() {
	case reflect.Pointer:
		return Region{value.UnsafePointer(), value.Type().Elem().Size()}
	case reflect.Map:
		return Region{value.UnsafePointer(), 1}
	default:
		return Region{}
	}
}

// LoadRegions prefetches regions.
func LoadRegions(regions []Region) {
	LoadSlice(regions)
	for _, region := range regions {
		loadLines(region.start, region.sizeBytes)
	}
}

// LoadObject prefetches *object, unless object is nil, and returns object.
func LoadObject[T any](object *T) *T {
	if object != nil {
		loadLines(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
	return object
}

// LoadAs prefetches the memory of a T at the address of first. That need not be a T.
func LoadAs[T, F any](first *F) {
	loadLines(unsafe.Pointer(first), unsafe.Sizeof(*(*T)(nil)))
}

// LoadSlice prefetches the leading elements.
func LoadSlice[T any](elements []T) {
	if len(elements) > 0 {
		loadLines(unsafe.Pointer(&elements[0]), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceBytes))
	}
}

// LoadAhead serves a loop over objects that is at index, and whose index changes by step.
func LoadAhead[T any](objects []*T, index, step int) {
	const distance = 4
	if index += distance * step; index >= 0 && index < len(objects) {
		LoadObject(objects[index])
	}
}
