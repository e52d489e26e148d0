# Adds the JSON summaries of the parts of one load, and prints the percentage of each stream that was late in each window.
#
# Usage: jq -s -f scripts/sum-parts.jq PART.json...

def add_arrays: transpose | map(add);

{
	transactions: map(.transactions) | add,
	committed: map(.committed) | add,
	sustained_parts: "\(map(select(.sustained.is_sustained)) | length) of \(length)",
	growing_backlogs: [.[].sustained.reasons[] | select(contains("backlog"))],
	late_percent: [.[].sustained.windows | to_entries[]] | group_by(.key) | map({
		key: .[0].key,
		value: [(map(.value.late) | add_arrays), (map(.value.arrivals) | add_arrays)] | transpose
			| map(1000 * .[0] / ([.[1], 1] | max) | ceil / 10)
	}) | from_entries
}
