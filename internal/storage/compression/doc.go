// Package compression encodes the frames of the Raft log and of value files. A frame is a format byte and a block of that format.
//
// # Frames
//
// A frame is a format (1 byte) and a block: 0 for none, 1 for S2, 2 for Zstandard, and 3 for MinLZ. Nodes write S2 only
// above 8 MiB, and Zstandard is in the data of earlier releases.
//
// # Cost and effect
//
// Log batches and value files are compressed with MinLZ. Data that does not shrink is stored as it is. Values below 128
// bytes are compressed only in the log. Compression takes 1 to 2 µs per KB, and about five times that on a processor
// without AVX2 or NEON.
//
// JSON rows of 1 KB with random identifiers shrink to 49% in the log, and to 55% in value files.
package compression
