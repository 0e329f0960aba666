# Lookups that waited for headers held their turns

**Four lookups of old transfers stalled their address's other long requests for 5 s.** A lookup now holds its turn only while it
searches.

**How it showed.** A review of the code found it.

**Cause.** The turn was taken around the whole of `TransferIndex::find`, which may wait for headers.

**Fix.** `find_in_turns` takes one for each search. The second search may have to queue again.

**Test.** `a_node_that_jumps_past_a_change_of_the_set_finds_its_old_transfers_without_the_bulk_lane` takes the turn while the
headers are withheld.
