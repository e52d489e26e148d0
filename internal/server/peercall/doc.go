// Package peercall makes remote procedure calls over the peer links, which reach
// any node without a new connection. It keeps them off the event loops.
//
// # Format
//
// An admin API request with the header Edgechase-Node: ID is forwarded to that node on lane 0. Such a frame starts with
// eight bytes 0xFF instead of a clock, and never reaches an event loop.
//
// By field:
//   - Kind. Bytes: 1. Meaning: 1 is a request, 2 an acknowledgment that its handler has run for 50 ms, and 3 the
//     response.
//   - Call ID. Bytes: 8. Meaning: chosen by the caller.
//   - Payload. Bytes: the rest. Meaning: an HTTP/1 request or response. Nothing is repeated after a loss.
package peercall
