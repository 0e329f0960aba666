# Statements that follow each other

Successive statements must cover the chain with no gap and no overlap. Independent testers (models) broke that with skewed clocks, parallel runs, a refounding and a power cut.
Each single statement had true rows, so no proof was at fault: the ends were. The options below were weighed by *reasoning*, and only the chosen ones were built.

## Where a month begins

Timestamps need not rise, and nor does their median. So a chain may cross midnight many times, and every reader must pick the same crossing at every tip.

| Option | Why not, or what it costs |
|---|---|
| A bisection at fixed heights, such as powers of two | The first plan. A probe above the tip must be guessed late. If it later turns out early, the cut jumps |
| Save each cut in the file of anchors | It helps only that file's owner, and not the other clients |
| Go back until the median is an hour before midnight | Nothing limits how far back a leader may date a block, so six liars among eleven would end the search |
| Make timestamps rise | A new protocol |
| **The first crossing: go back until 8,192 blocks have none** | Chosen. Eight pages of headers for each end |

No final block is more than an hour ahead of its voters' clocks, and 8,192 blocks take longer than that even at two a second. Two readers can therefore differ only if, after a crossing,
no eleven blocks in a row had six stamps past midnight for over an hour. That takes most leaders' clocks being set back. Where the median rises steadily, the cut is that of earlier builds.

A block has a time only once its five later neighbours exist. The earlier search used fewer at the tip, which was a second way for a cut to move.

## A month that is not over

Failing would end the statement of the month so far, which people use. A remark alone would not help a job at midnight. So the machine's own clock says which is meant:
from a minute before the month's end, the command waits for the chain, and fails rather than give a part.

## The bookmark

An anchor is a proof, which every run can save. A bookmark says what was printed. The file has `printed_to` only where the two differ, so files of earlier builds read as before, and earlier builds read the new ones.

The lock is on the file itself, and is taken again if the file was replaced meanwhile. A lock file beside it would be one more file for users to keep and mount.

Across a refounding, the first plan was an error for any bookmark of another chain. But a walk to block 1 gives the account's opening balance and nonce. If those equal the old anchor's, no row lies between,
so an account that was quiet needs nobody's attention. Any other gets the error.
