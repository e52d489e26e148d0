# Compares the cycle lifetimes in each command's windows with those in the baseline windows; see measure-commands.sh.
# The inputs are windows.csv, and the rows of "verify --lifetimes" by descending lifetime.
# One stall delays many cycles, so the confidence interval resamples whole windows.

BEGIN { resample_count = 1000 }

NR == FNR {
	if (!($1 in window_counts)) names[++name_count] = $1
	windows[$1, ++window_counts[$1]] = ++last_window
	window_names[last_window] = $1
	start_times[last_window] = $2
	failure_counts[$1] += $3 != 0
	elapsed_seconds[$1] += $4
	cpu_seconds[$1] += $5 + $6
	next
}

$2 <= 6 && (window = find_window($1)) {
	name = window_names[window]
	lifetimes[name, ++cycle_counts[name]] = $3
	cycle_windows[name, cycle_counts[name]] = window
	window_cycle_counts[window]++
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

# compute_quantile uses each window of name once, or if is_resampled, as many drawn with replacement.
function compute_quantile(name, quantile, is_resampled,    draw, window, weights, remaining_count, rank) {
	for (draw = 1; draw <= window_counts[name]; draw++) {
		window = windows[name, is_resampled ? 1 + int(rand() * window_counts[name]) : draw]
		weights[window]++
		remaining_count += (1 - quantile) * window_cycle_counts[window]
	}
	while (remaining_count > 0) remaining_count -= weights[cycle_windows[name, ++rank]]
	return lifetimes[name, rank]
}

function compute_change_percent(name, quantile, is_resampled) {
	return 100 * compute_quantile(name, quantile, is_resampled) / compute_quantile("baseline", quantile, is_resampled) - 100
}

# format_interval returns the 90% confidence interval of the change in p99.
function format_interval(name,    count, change, rank, sorted) {
	for (count = 1; count <= resample_count; count++) {
		change = compute_change_percent(name, 0.99, 1)
		for (rank = count; rank > 1 && sorted[rank - 1] > change; rank--) sorted[rank] = sorted[rank - 1]
		sorted[rank] = change
	}
	return sprintf("%+.0f to %+.0f", sorted[resample_count / 20], sorted[resample_count * 19 / 20])
}

END {
	print "command          runs failed   ms CPU ms  cycles p99 ms  p50 %  p90 %  p99 % (90% interval)"
	for (name_index = 1; name_index <= name_count; name_index++) {
		name = names[name_index]
		printf "%-16s %4d %6d %4d %6d %7d %6.1f %+6.1f %+6.1f %+6.1f (%s)\n", name, window_counts[name], failure_counts[name],
			1000 * elapsed_seconds[name] / window_counts[name], 1000 * cpu_seconds[name] / window_counts[name],
			cycle_counts[name], compute_quantile(name, 0.99), compute_change_percent(name, 0.5),
			compute_change_percent(name, 0.9), compute_change_percent(name, 0.99), format_interval(name)
	}
}
