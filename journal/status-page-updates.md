# Keeping the status page current

The page reloaded itself with a `meta` refresh. That replaced what the viewer was reading, stopped once the URL had a fragment,
and then stayed green through an outage.

A script now replaces only the health, trends and nodes, and turns the header red when its own request fails. Lists change only
on request. Pausing them on hover or selection was rejected, because a viewer who just reads does neither.

| Question | Choice | Rejected |
|---|---|---|
| Where do trends come from? | Each node keeps 120 samples of six numbers, matched by age. | Sampling in the browser, which is empty when an incident first brings a viewer. Matching by wall clock, which one wrong clock breaks. |
| How is a long history searched? | Scan for 750 ms, then link to the rest. | An index by label and key, which every deadlock would pay for, and which finds no substrings. |

The browser test makes real draining, recovering, paused and killed nodes. The disk and damage states come from a proxy that edits
a real node's report.
