# Draws docs/figures/NAME.svg from each NAME.csv, which scripts/measure-cycles.sh writes.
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
plot [1.5:10000][0.5:5000] "lifetime-by-length.csv" using 1:4 linetype 2 title "maximum", \
	"" using 1:3 linetype 1 title "p50", \
	2000 linecolor "gray30" linewidth 2 dashtype 2 title "2 s"
