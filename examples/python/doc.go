// Package python has only a test, which runs the Python example against real clusters.
// That test has the build tag "python", because it needs "./generate" first.
package python
