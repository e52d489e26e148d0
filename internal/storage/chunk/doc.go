// Package chunk is the format in which a replica's rows and records are exported.
//
// A chunk is a version byte, length-prefixed key and value pairs, and a CRC-32C of all
// preceding bytes. A key starts with its key space. Keys ascend strictly over a whole export.
//
// # Format, version 2
//
// A replica is copied in chunks of about 1 MiB: the version (1 byte), pairs, and a checksum of all preceding bytes (4).
// A pair is a key and a value, each preceded by its length as a varint. Keys ascend strictly over the whole snapshot.
//
// Key and value:
//   - f; file number and offset (8 each, big-endian); varints: the file's length and the uncompressed size of its
//     values: whole blocks of that value file
//   - r, row key: the row's stored form: its value, or a pointer with the sender's file number
//   - s, record key: the record
package chunk
