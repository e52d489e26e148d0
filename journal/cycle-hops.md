# Fewer sequential messages per cycle

## Problem

On 7 machines with a 4.8 ms round trip, the median short cycle of `gollard` lasted 28.5 ms: detect 6.1, decide 14.6, release 5.5.
A fence takes four hops and a sync (request, append, acknowledgment, reply), and began only once the candidate had reached the resolver.
