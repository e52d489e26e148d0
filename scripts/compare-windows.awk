# Compares the cycle lifetimes in each command's windows with those in the baseline windows; see measure-commands.sh.
# The inputs are windows.csv, and the rows of "verify --lifetimes" by descending lifetime.
# One stall delays many cycles, so the confidence intervals resample whole windows.

BEGIN { resample_count = 400 }

NR == FNR {
	start_times[++last_window] = $2
	add_window($1)
	if ($4 > 0) add_window("all-commands")
	next
}

$2 <= 6 && (window = find_window($1)) {
	lifetimes[++last_cycle] = $3
	cycle_windows[last_cycle] = window
	cycle_counts[window]++
}

function add_window(name) {
	windows[name, ++window_counts[name]] = last_window
	failure_counts[name] += $3 != 0
	elapsed_seconds[name] += $4
	cpu_seconds[name] += $5 + $6
}

# find_window returns the window that contains time, or 0.
function find_window(time,    low, high, middle) {
	low = 0
	for (high = last_window; low < high;) {
		middle = int((low + high + 1) / 2)
		if (start_times[middle] <= time) low = middle; else high = middle - 1
	}
	return time < start_times[low] + window_seconds * 1e6 ? low : 0
}

# add_weights divides a weight of 1 among the windows of name, or if is_resampled, among as many drawn with replacement.
function add_weights(weights, name, is_resampled,    draw, count) {
	count = window_counts[name]
	for (draw = 1; draw <= count; draw++) weights[windows[name, is_resampled ? 1 + int(rand() * count) : draw]] += 1 / count
}

function compute_quantile(weights, quantile,    window, remaining_weight, rank) {
	for (window = 1; window <= last_window; window++) remaining_weight += (1 - quantile) * weights[window] * cycle_counts[window]
	while (remaining_weight > 0) remaining_weight -= weights[cycle_windows[++rank]]
	return lifetimes[rank]
}

# compute_change_percent compares the baseline with a run in which share of the windows are those of name.
function compute_change_percent(name, share, quantile, is_resampled,    baseline, weights, window) {
	add_weights(baseline, "baseline", is_resampled)
	add_weights(weights, name, is_resampled)
	for (window = 1; window <= last_window; window++) weights[window] = share * weights[window] + (1 - share) * baseline[window]
	return 100 * compute_quantile(weights, quantile) / compute_quantile(baseline, quantile) - 100
}

# format_p99_change returns the change in p99 and its 90% confidence interval.
function format_p99_change(name, share,    count, change, rank, sorted) {
	for (count = 1; count <= resample_count; count++) {
		change = compute_change_percent(name, share, 0.99, 1)
		for (rank = count; rank > 1 && sorted[rank - 1] > change; rank--) sorted[rank] = sorted[rank - 1]
		sorted[rank] = change
	}
	return sprintf("%+6.1f (%+3.0f to %+3.0f)",
		compute_change_percent(name, share, 0.99), sorted[resample_count / 20], sorted[resample_count * 19 / 20])
}

function format_row(name,    count, weights) {
	count = window_counts[name]
	add_weights(weights, name)
	return sprintf("%-16s %4d %6d %4d %6d %6.1f %+6.1f %+6.1f %s %s", name, count, failure_counts[name],
		1000 * elapsed_seconds[name] / count, 1000 * cpu_seconds[name] / count, compute_quantile(weights, 0.99),
		compute_change_percent(name, 1, 0.5), compute_change_percent(name, 1, 0.9),
		format_p99_change(name, 1), format_p99_change(name, window_seconds / 2))
}

END {
	print "command          runs failed   ms CPU ms p99 ms  p50 %  p90 %  p99 %               p99 % if every 2 s"
	fflush()
	for (name in window_counts) print format_row(name) | "sort"
}
