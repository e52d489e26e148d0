// Package backup copies all rows of a cluster to and from files: a directory of checksummed row files, or JSON Lines.
// An archive is such a directory with a log of the later changes. Input is checked completely before the cluster is changed.
// docs/backup.md describes the JSON Lines of an export.
//
// # Format
//
// manifest.json has the format version, the time, and the row count and checksum of each rows-NNNNN.s2; restore ignores
// other fields. Such a file is an S2 stream of batches: a 4-byte little-endian size, then rows. Rows have no order. A
// row is the varint length and the bytes of its key, and then of its value. A checksum is the sum, modulo 2^64, of the
// XXH64 of each row in that encoding. It detects damage, not tampering. Files are not encrypted.
//
// The manifest of an archive has format version 2, which earlier releases refuse, and the field archive: the times, the
// feed's cursor, and the end of the files changes-NNNNNNNN.log. It is replaced after they are synced, and later bytes
// are ignored. Such a file has up to about 64 MiB: the 8-byte checksum at the end of its predecessor, and then frames.
// Integers are little-endian, and times are Unix nanoseconds.
//
// By frame field:
//   - Checksum. Bytes: 8. Content: XXH64 of the rest of the frame, with the previous checksum as its seed.
//   - Resolved time. Bytes: 8. Content: all changes up to this time are in this frame or before it.
//   - Size. Bytes: 4. Content: of the payload. 2^32-1 ends a file that has a successor.
//   - Payload. Content: an S2 block of rows. Each value is an 8-byte commit time, and then 0 for a deletion, 1 and the
//     new value, or 2 and an 8-byte delta.
package backup
