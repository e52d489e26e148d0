# Draws docs/figures/NAME.svg from each NAME.csv.
#
# Usage, from the root of the checkout: gnuplot scripts/plot-figures.gnuplot
cd "docs/figures"
set terminal svg size 680,360 font "sans-serif,13" background "white"
set datafile separator comma
set datafile missing "NA"
set key top left Left reverse autotitle columnhead
set grid linecolor "gray80"
set border 3
set tics nomirror
set pointsize 0.8
set style data linespoints
set for [series = 1:4] linetype series linewidth 2 pointtype 3 + 2 * series linecolor rgb word("#0072b2 #d55e00 #009e73 #cc79a7", series)

set output "lifetime-by-load.svg"
set xlabel "Offered load (thousand transactions/s)"
set ylabel "Lifetime of 2-6 member cycles (ms)"
plot [0:130][0:] "lifetime-by-load.csv" using ($1 / 1000):3:4:5 with yerrorlines linetype 2 title "p99, with the range of six runs at peak", \
	"" using ($1 / 1000):2 linetype 1 title "p50", \
	25 linecolor "gray30" dashtype 2 title "p99 target at 120,000/s"

set output "throughput-by-machines.svg"
set xlabel "Server machines of 8 cores"
set ylabel "Committed (thousand transactions/s)"
set key bottom right
plot [2:10][0:280] "throughput-by-machines.csv" using 1:($3 == 1 ? NaN : $2 * $4 / 1e5) with points linetype 1 title "no refusals", \
	"" using 1:($3 == 1 ? $2 * $4 / 1e5 : NaN) with points linetype 2 title "some attempts refused", \
	"" using 1:($2 * $4 / 1e5):(sprintf("p99 %d ms", $5)) with labels offset 0,1 font ",11" notitle

set output "messages-by-depth.svg"
set xlabel "Chain depth"
set ylabel "Detector messages per wait"
set key above
set logscale x
set xtics (100, 300, 1000)
plot [80:1250][0:18] for [column_index = 2:5] "messages-by-depth.csv" using 1:column_index, \
	16 linecolor "gray30" linewidth 2 dashtype 2 title "target"

set output "lifetime-by-length.svg"
set xlabel "Members of the cycle"
set ylabel "Lifetime (ms)"
set key inside bottom right vertical
set logscale y
set xtics autofreq
plot [1.5:10000][0.5:5000] "lifetime-by-length.csv" using 1:5 linetype 2 dashtype 3 pointtype 6 title "peak, maximum", \
	"" using 1:4 linetype 2 title "peak, p50", \
	"" using 1:3 linetype 1 dashtype 3 pointtype 4 title "idle, maximum", \
	"" using 1:2 linetype 1 title "idle, p50", \
	2000 linecolor "gray30" linewidth 2 dashtype 2 title "2 s"
