# Latency between machines

**Question.** [Twelve machines](peak-on-twelve-machines.md) carry the peak with a quarter of their time idle, but a commit call takes 48 ms, and the rate is not sustained.
How much of that is the network, the log's sync, the scheduler and admission? What do 6 and 24 machines sustain? One machine has no real links or steal time, so it cannot answer that.
