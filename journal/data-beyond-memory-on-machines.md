# Data beyond memory on separate machines

**Question.** Do machines whose data is four times their memory sustain Zipf 0.99 transfers of 1 KB rows, through a reboot and a rebuild, at half of the rate that their disks' operations allow?
On one machine the nodes share a page cache, and their disks are emulated.
