# A cancel printed a payroll's results under the wrong lines

**The key's folder now saves a payroll's lines, and `cancel` prints those, or an empty cell where it does not know.**

**How it showed.** An independent tester (a model) cancelled a payroll that was half paid. A line that read `never` was paid in the CSV file, so paying those lines again would have paid one person twice.

**Cause.** `send` has the CSV file, and prints its lines. `cancel` has only the saved run, and numbered the rows from 1.

**Fix.** The lines are saved with the run's label, as stretches. A file of `--once` keeps its format, so on another machine, and for runs of `d595354a`, the column is empty. Adding 1 for the header would still have been wrong after a title or a blank line.

Test: `a_cancel_prints_a_payrolls_results_under_the_lines_of_its_file`.
