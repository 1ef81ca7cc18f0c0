# Run `gnuplot plots.gnuplot` in this directory.
set terminal svg size 720,340 font "sans-serif,12" background "white"
set datafile separator ","
set grid
set key top left
set yrange [0:]
set ylabel "p99, ms"

set output "load.svg"
set xlabel "offered operations per second"
set xrange [0:52000]
plot "load.csv" skip 1 using 1:3 with linespoints linewidth 2 title "save", "" skip 1 using 1:2 with linespoints linewidth 2 title "open", \
  "" skip 1 using 1:4 with linespoints dashtype 2 title "one plain TCP round trip"

set output "faults.svg"
set xlabel "seconds into the fault schedule, in windows of 10 s"
set xrange [-40:300]
set logscale y
set yrange [10:2000]
set key top right
do for [event in "0 100 200"] { set arrow from event+0, graph 0 to event+0, graph 1 nohead dashtype 2 }
set label "faults begin" at 3, 13
set label "a machine is lost" at 103, 13
set label "a disk is emptied" at 203, 13
plot "faults.csv" skip 1 using ($1+5):3 with linespoints linewidth 2 title "save", "" skip 1 using ($1+5):2 with linespoints linewidth 2 title "open"
