# The peak on twelve machines

**Question.** With the balancer, admission credits and the cheaper commit, do 12 machines of 8 cores sustain `gollard` at 120,000 a second, with 1 KB rows and 10 million loaded? If not, what limits them?
One 32-core machine cannot answer that: its nodes share one disk, have no real links, and all run at the same speed.
