# Showing that nothing is lost

The checks of the new recovery were run again, and three false statuses and refusals were traced to their causes.

## Old transfers after a jump
