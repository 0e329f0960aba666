# A status mixed the height before a jump with the fill after it

For the moment in which a jump was being written, the status gave the old height with a `fill` of 0. That reads as lost
state, and the checker's `keeps-state` once said so. The store now says which height its saved share is true of.

**How it showed.** The audit of `59d6e77` saw one such status in a fault run.

**The cause.** A jump lowers the saved share before its frame is written, since a power cut may keep that frame. It
moves the head only afterwards. The status read the two apart, and allowed only for the later gap between the store's
head and the node's, and only for a jump over several blocks. It also read the share first, so it could give the new
height with the old `complete`.

**The fix.** The store notes the height and root of a jump under the same lock under which it lowers the share.
`Store::saved_at` returns them together, and the status takes its height, `fill` and `complete` from that one call.

**The cost.** The status names the new height while its frame is still being written. That height is final.

**The test** is `what_a_jump_leaves_saved_is_never_told_of_the_height_before_it`, which asks at every call of the disk
during a jump. It fails with the planted bug `fill-after-a-jump-at-the-height-before`.
