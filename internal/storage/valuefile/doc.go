// Package valuefile keeps large row values outside the LSM tree, whose compactions then copy only pointers.
//
// A file is a sequence of checksummed, compressed blocks of keys and values. It only grows, and
// its owner records the durable length, so whatever a crash leaves after that length is ignored.
//
// # Format
//
// Structure and fields (bytes):
//   - List: varints: the count; for each file its number, its durable length and the uncompressed size of its values.
//     Bytes after that length are ignored.
//   - Sweep: varints: 1 if it looks up keys; its next file and offset; the size of the files at its start; the live
//     bytes before it; the counts of victims, measured files and key bytes; each victim's number; each measured file's
//     number and live bytes. Then its next key.
//   - File: blocks, without a header or padding
//   - Block: CRC-32C of the following fields (4), length of the frame (4), a frame of pairs of row key and value. The
//     checksum starts from the file number times 0x9e3779b1, plus the block's offset.
//   - Pointer: the marker f7 1c 8e d3 5a c0 29 b6, 1 (1); varints: file number, block offset, value size
//   - Small value that starts with the marker: the marker, 0 (1), the value
package valuefile
